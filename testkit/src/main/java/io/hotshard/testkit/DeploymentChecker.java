package io.hotshard.testkit;

import java.util.SortedMap;
import java.util.TreeMap;

/** Checks every version that any process lets its replicas or its front end run. A violation throws AssertionError. */
final class DeploymentChecker {
    private final SortedMap<Long, SimulatedJar> jarsByVersion = new TreeMap<>();

    void checkRunningJar(SimulatedNode node, long version, SimulatedJar jar) {
        jarsByVersion.putIfAbsent(version, jar);
        if (!jar.equals(jarsByVersion.get(version))
                || !jarsByVersion.values().stream().allMatch(jar::isCompatibleWith)) {
            throw new AssertionError(
                    node + " runs " + jar + " as version=" + version + " after jarsByVersion=" + jarsByVersion);
        }
    }

    int getDeployCount() {
        return jarsByVersion.size() - 1;
    }
}
