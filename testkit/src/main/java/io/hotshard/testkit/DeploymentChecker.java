package io.hotshard.testkit;

import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** Checks every version that any process lets its replicas or its front end run. A violation throws AssertionError. */
final class DeploymentChecker {
    private final SortedMap<Long, SimulatedJar> initialJarsByVersion = new TreeMap<>();
    private final SortedMap<Long, SimulatedJar> restoredJarsByVersion = new TreeMap<>();
    private IntPredicate isRestoredNode = _ -> false;

    /** Checks the selected nodes, whose disks have lost all deploys, apart from the others. */
    void markRestoredNodes(IntPredicate nodeIdFilter) {
        isRestoredNode = nodeIdFilter;
    }

    void checkRunningJar(SimulatedNode node, long version, SimulatedJar jar) {
        SortedMap<Long, SimulatedJar> jarsByVersion =
                isRestoredNode.test(node.getNodeId()) ? restoredJarsByVersion : initialJarsByVersion;
        jarsByVersion.putIfAbsent(version, jar);
        if (!jar.equals(jarsByVersion.get(version))
                || !jarsByVersion.values().stream().allMatch(jar::isCompatibleWith)) {
            throw new AssertionError(
                    node + " runs " + jar + " as version=" + version + " after jarsByVersion=" + jarsByVersion);
        }
    }

    int getDeployCount() {
        return initialJarsByVersion.size() - 1;
    }
}
