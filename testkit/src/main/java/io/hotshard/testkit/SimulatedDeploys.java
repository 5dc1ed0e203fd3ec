package io.hotshard.testkit;

import io.hotshard.api.Catalog;
import io.hotshard.api.schema.Schema;
import io.hotshard.cluster.controller.DeploymentPolicy;
import io.hotshard.cluster.deployment.ApplicationDescriptor;
import io.hotshard.cluster.deployment.ApplicationHistory;
import io.hotshard.cluster.deployment.Blob;
import io.hotshard.cluster.deployment.Deployment;
import io.hotshard.cluster.deployment.DeploymentAgent;
import io.hotshard.cluster.deployment.Release;
import io.hotshard.cluster.deployment.Release.Origin;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.SettingRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * Gives every process a {@link DeploymentAgent}, and acts as an operator who replaces configured jars and deploys others,
 * compatible or not.
 */
final class SimulatedDeploys {
    private static final int REPAIR_INTERVAL_MS = 3000;
    private static final int TIMEOUT_MS = 60_000;

    private final SimulatedCluster cluster;
    private final EventQueue events;
    private final LongFunction<Catalog> catalogFactory;
    private final SplittableRandom random;
    private final boolean isUpgraded;
    private final DeploymentChecker checker = new DeploymentChecker();
    private final Map<Long, Catalog> catalogsByVersion = new HashMap<>();
    private final Map<Integer, SimulatedJar> configuredJarsByNodeId = new HashMap<>();
    private final List<SimulatedDeploymentHost> hosts = new ArrayList<>();
    private final List<SimulatedDeploymentHost.StoredFiles> storedFiles = new ArrayList<>();
    /** The operator's own copies. */
    private final Map<String, byte[]> archivedPartsByDigest = new HashMap<>();

    private boolean areFaultsEnabled;

    /** isUpgraded means that no configuration names the cluster's first application. */
    SimulatedDeploys(
            SimulatedCluster cluster,
            LongFunction<Catalog> catalogFactory,
            boolean isUpgraded,
            SplittableRandom random) {
        this.cluster = cluster;
        this.events = cluster.getEvents();
        this.catalogFactory = catalogFactory;
        this.isUpgraded = isUpgraded;
        this.random = random;
    }

    /** Replaces the jars of no, some or all nodes before their first start. */
    static SimulatedDeploys startWithRandomJars(SimulatedCluster cluster, Workload workload, SplittableRandom random) {
        SimulatedDeploys deploys = new SimulatedDeploys(
                cluster,
                version -> new Catalog(workload.getApplication(version), version, workload.getMonitor()),
                random.nextInt(4) == 0,
                random);
        double probability = random.nextInt(3) / 2.0;
        cluster.getNodes().stream()
                .filter(_ -> random.nextDouble() < probability)
                .forEach(node -> deploys.setConfiguredJar(node.getNodeId(), SimulatedJar.drawJar(random)));
        deploys.startAgents();
        return deploys;
    }

    /** Takes effect at the node's next start. */
    void setConfiguredJar(int nodeId, SimulatedJar jar) {
        events.trace("the configuration of node {} gets {}", nodeId, jar);
        configuredJarsByNodeId.put(nodeId, jar);
    }

    /** The cluster must not have run yet. With faults, any later start can find a first-start marker too. */
    void startAgents() {
        cluster.getNodes()
                .forEach(node -> startAgent(node, cluster.getInitialState().findNode(node.getNodeId()) != null));
        cluster.setStartListener(node -> startAgent(node, areFaultsEnabled && random.nextBoolean()));
    }

    void startActions() {
        areFaultsEnabled = true;
        scheduleNextAction();
        scheduleRepair(-1);
    }

    void stopActions() {
        areFaultsEnabled = false;
    }

    /** Runs until no deploy is in progress, and every node of the cluster has the directory's version. */
    void waitUntilDeployed() {
        events.runUntil(
                () -> {
                    ClusterState state = cluster.getLatestState();
                    SettingRecord setting = state.findSetting(Deployment.SETTING_NAME);
                    Deployment deployment = setting != null && setting.applied() ? Deployment.findInState(state) : null;
                    boolean isDeployed = deployment != null
                            && deployment.getPhase() == Deployment.Phase.RUNNING
                            && listMembers().stream()
                                    .allMatch(node ->
                                            node.getRuntime().getCatalog().getVersion()
                                                    == deployment.engines().version());
                    events.runFor(isDeployed ? 0 : 50);
                    return isDeployed;
                },
                TIMEOUT_MS,
                () -> "the nodes do not run " + Deployment.findInState(cluster.getLatestState()) + ": "
                        + listRunningHosts());
    }

    /** Does what the deploy command does with the state of node, unless jar is refused. */
    void deployJar(SimulatedNode node, SimulatedJar jar, Blob.PartWriter uploader) throws IOException {
        Deployment deployment = Deployment.findInState(node.getState());
        if (deployment == null) {
            return;
        }
        ApplicationHistory history = deployment.engines().readHistory(this::fetchPart);
        ApplicationDescriptor application = jar.describeApplication(uploader);
        Schema active = history.schemas().get(deployment.engines().schemaIndex());
        if (history.describeProblems(active, application.schema(), true).isEmpty()) {
            Release release = history.createRelease(deployment.getNextVersion(), application, Origin.COMMAND, uploader);
            events.trace("the operator deploys {} as version={}", jar, release.version());
            node.getRuntime()
                    .submitCommand(DeploymentPolicy.createCommand(deployment.stageRelease(release)), (_, _) -> {});
        }
    }

    /** Does what the deploy command does with a compatible jar if no node serves the running release's history. */
    void deployWithRebuiltHistory(SimulatedNode node, SimulatedJar jar) throws IOException {
        Deployment deployment = Objects.requireNonNull(Deployment.findInState(node.getState()));
        ApplicationDescriptor application = jar.describeApplication(this::uploadPart);
        ApplicationHistory history = ApplicationHistory.rebuildHistory(
                deployment.engines(),
                application,
                listRunningHosts().stream()
                        .map(SimulatedDeploymentHost::getActivatedHistory)
                        .toList(),
                cluster.getNodes().size());
        Release release =
                history.createRelease(deployment.getNextVersion(), application, Origin.COMMAND, this::uploadPart);
        node.getRuntime().submitCommand(DeploymentPolicy.createCommand(deployment.stageRelease(release)), (_, _) -> {});
    }

    /** Returns the jar that the shards should run. */
    SimulatedJar getRunningJar() {
        Deployment deployment = Objects.requireNonNull(Deployment.findInState(cluster.getLatestState()));
        try {
            return SimulatedJar.readJar(deployment.engines(), this::readArchivedPart);
        } catch (IOException _) {
            return SimulatedJar.INITIAL;
        }
    }

    /** Answers a node's exit with an incompatible jar. */
    void correctConfiguredJar(int nodeId) {
        setConfiguredJar(nodeId, getRunningJar());
    }

    SimulatedJar getConfiguredJar(int nodeId) {
        return configuredJarsByNodeId.getOrDefault(nodeId, SimulatedJar.INITIAL);
    }

    DeploymentAgent.State getAgentState(SimulatedNode node) {
        return listRunningHosts().stream()
                .filter(host -> host.getNode() == node)
                .findFirst()
                .orElseThrow()
                .getState();
    }

    boolean isUpgraded() {
        return isUpgraded;
    }

    DeploymentChecker getChecker() {
        return checker;
    }

    Catalog getCatalog(long version) {
        return catalogsByVersion.computeIfAbsent(version, catalogFactory::apply);
    }

    /** Returns the index of files. */
    int addStoredFiles(SimulatedDeploymentHost.StoredFiles files) {
        archivedPartsByDigest.putAll(files.partsByDigest());
        storedFiles.add(files);
        return storedFiles.size() - 1;
    }

    SimulatedDeploymentHost.StoredFiles getStoredFiles(int index) {
        return storedFiles.get(index);
    }

    byte[] fetchPart(String digest) throws IOException {
        return listReachableHosts().stream()
                .map(host -> host.findPart(digest))
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow(() -> new IOException("no node serves part " + digest));
    }

    void uploadPart(byte[] part) throws IOException {
        List<SimulatedDeploymentHost> receivers = listReachableHosts();
        if (receivers.isEmpty()) {
            throw new IOException("no node accepts the upload");
        }
        receivers.forEach(host -> host.storePart(part));
    }

    private void startAgent(SimulatedNode node, boolean isFirstStart) {
        hosts.add(new SimulatedDeploymentHost(this, node, isFirstStart, random.split()));
    }

    private void scheduleNextAction() {
        boolean usesCommand = random.nextInt(4) == 0;
        events.schedule(EventQueue.drawDurationNs(random, 20, 3000), () -> {
            List<SimulatedNode> nodes = listMembers();
            if (areFaultsEnabled) {
                if (!nodes.isEmpty()) {
                    changeApplication(nodes.get(random.nextInt(nodes.size())), usesCommand);
                }
                scheduleNextAction();
            }
        });
    }

    private void changeApplication(SimulatedNode node, boolean usesCommand) {
        SimulatedJar jar = SimulatedJar.drawJar(random);
        if (usesCommand) {
            // The nodes that have an upload can lose their disks.
            tryDeployJar(node, jar, random.nextInt(4) == 0 ? _ -> {} : this::uploadPart);
        } else {
            setConfiguredJar(node.getNodeId(), jar);
            node.crashProcess(random.nextBoolean());
            node.startProcess();
        }
    }

    /** Replaces a staged release of which no node has a part any more. */
    private void scheduleRepair(long lostVersion) {
        events.schedule(REPAIR_INTERVAL_MS * EventQueue.MS, () -> {
            Deployment deployment = Deployment.findInState(cluster.getLatestState());
            long version = deployment != null
                            && deployment.getPhase() == Deployment.Phase.STAGING
                            && isLost(deployment.staged())
                    ? deployment.staged().version()
                    : -1;
            if (version >= 0 && version == lostVersion) {
                listMembers().forEach(node -> tryDeployJar(node, getRunningJar(), this::uploadPart));
            }
            scheduleRepair(version);
        });
    }

    private boolean isLost(Release release) {
        return Stream.of(release.history(), Objects.requireNonNull(release.jar()))
                .flatMap(blob -> blob.partDigests().stream())
                .anyMatch(digest -> listRunningHosts().stream().allMatch(host -> host.findPart(digest) == null));
    }

    private void tryDeployJar(SimulatedNode node, SimulatedJar jar, Blob.PartWriter uploader) {
        try {
            deployJar(node, jar, uploader);
        } catch (IOException e) {
            events.trace("the deploy of {} fails: {}", jar, e.toString());
        }
    }

    private byte[] readArchivedPart(String digest) throws IOException {
        byte[] part = archivedPartsByDigest.get(digest);
        if (part == null) {
            throw new IOException("no node has ever stored part " + digest);
        }
        return part;
    }

    private List<SimulatedNode> listMembers() {
        return cluster.getLatestState().getNodes().stream()
                .filter(node -> !node.isRemoved())
                .map(node -> cluster.getNodes().get(node.nodeId()))
                .filter(SimulatedNode::isRunning)
                .toList();
    }

    private List<SimulatedDeploymentHost> listRunningHosts() {
        hosts.removeIf(host -> !host.isRunning());
        return hosts;
    }

    private List<SimulatedDeploymentHost> listReachableHosts() {
        double probability = areFaultsEnabled ? random.nextDouble() : 1;
        return listRunningHosts().stream()
                .filter(_ -> random.nextDouble() < probability)
                .toList();
    }
}
