package io.hotshard.testkit;

import io.hotshard.api.Catalog;
import io.hotshard.cluster.controller.DeploymentPolicy;
import io.hotshard.cluster.deployment.ApplicationDescriptor;
import io.hotshard.cluster.deployment.ApplicationHistory;
import io.hotshard.cluster.deployment.Blob;
import io.hotshard.cluster.deployment.Deployment;
import io.hotshard.cluster.deployment.DeploymentAgent;
import io.hotshard.cluster.deployment.DeploymentAgent.DurableState;
import io.hotshard.cluster.deployment.DeploymentHost;
import io.hotshard.cluster.deployment.IncompatibleApplicationException;
import io.hotshard.cluster.deployment.Release;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.cluster.directory.SettingRecord;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.storage.disk.FileSystem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Drives the {@link DeploymentAgent} of one process as a server does. */
final class SimulatedDeploymentHost implements DeploymentHost {
    private static final String FILE_PREFIX = "application-";

    /** The content of a node's application directory. An empty file on the agent's disk names its index. */
    record StoredFiles(DurableState state, Map<String, byte[]> partsByDigest) {}

    private final SimulatedDeploys deploys;
    private final SimulatedNode node;
    private final SimulatedProcess process;
    private final RandomGenerator random;
    private final Map<String, byte[]> partsByDigest = new HashMap<>();
    private final Map<Release, SimulatedJar> loadedJars = new HashMap<>();
    private DurableState state = DurableState.EMPTY;
    private DeploymentAgent agent;
    private Runnable settingDelivery = () -> {};
    private boolean isStepScheduled;

    /** The process of node has just started, and has opened no replica. */
    SimulatedDeploymentHost(
            SimulatedDeploys deploys, SimulatedNode node, boolean isFirstStart, RandomGenerator random) {
        this.deploys = deploys;
        this.node = node;
        this.process = node.getProcess();
        this.random = random;
        readFiles();
        agent = createAgent(isFirstStart);
        process.getRuntime().updateCatalog(deploys.getCatalog(-1), () -> {});
        process.getRuntime().addSettingListener(Deployment.SETTING_NAME, (setting, onApplied) -> {
            settingDelivery = () -> receiveSetting(setting, onApplied);
            settingDelivery.run();
        });
        runStep();
    }

    SimulatedNode getNode() {
        return node;
    }

    boolean isRunning() {
        return node.isRunningProcess(process);
    }

    DeploymentAgent.State getState() {
        return agent.getState();
    }

    ApplicationHistory getActivatedHistory() {
        return state.activatedHistory();
    }

    long getCatalogVersion() {
        return process.getRuntime().getCatalog().getVersion();
    }

    byte @Nullable [] findPart(String digest) {
        return partsByDigest.get(digest);
    }

    void storePart(byte[] part) {
        if (partsByDigest.put(Blob.computeDigest(part), part) == null) {
            writeFiles();
        }
    }

    @Override
    public byte[] readPart(String digest) throws IOException {
        byte[] part = findPart(digest);
        if (part == null) {
            part = deploys.fetchPart(digest);
            storePart(part);
        }
        return part;
    }

    @Override
    public void uploadPart(byte[] part) throws IOException {
        storePart(part);
        deploys.uploadPart(part);
    }

    @Override
    public ApplicationHistory loadRelease(Release release) throws IOException {
        ApplicationHistory history = release.readHistory(this::readPart);
        if (!loadedJars.containsKey(release)) {
            loadedJars.put(release, SimulatedJar.readJar(release, this::readPart));
        }
        return history;
    }

    @Override
    public void runDeployment(Deployment deployment, Runnable onRunning) throws IOException {
        for (Release release : List.of(deployment.frontEnds(), deployment.engines())) {
            deploys.getChecker()
                    .checkRunningJar(node, release.version(), Objects.requireNonNull(loadedJars.get(release)));
        }
        Release engines = deployment.engines();
        ApplicationHistory history = loadRelease(engines);
        Catalog catalog = deploys.getCatalog(engines.version());
        process.getRuntime()
                .updateCatalog(
                        catalog.withRelease(
                                engines.applicationId(),
                                history.computeLineage(engines.version()),
                                history.schemas(),
                                catalog.getLegacyResults()),
                        onRunning);
    }

    @Override
    public @Nullable String findConfiguredJarProblem() {
        return null;
    }

    @Override
    public void reportOutdatedApplication() {
        process.getRuntime().updateCatalog(deploys.getCatalog(-1), () -> {});
    }

    @Override
    public void storeState(DurableState newState) {
        if (!newState.equals(state)) {
            state = newState;
            writeFiles();
        }
    }

    @Override
    public boolean isVersion3Active() {
        return process.getRuntime().getClusterVersion() >= ClusterVersions.V3;
    }

    @Override
    public boolean isDirectoryVoter() {
        return node.getState()
                .getShard(DirectoryShard.SHARD_ID)
                .getDataNodeIds()
                .contains(node.getNodeId());
    }

    @Override
    public void submitDeployment(Deployment deployment) {
        process.getRuntime().submitCommand(DeploymentPolicy.createCommand(deployment), (_, _) -> {});
    }

    /** Each node proposes its own jar, as after an earlier release that recorded none. */
    @Override
    public Deployment convertLegacySetting() throws IOException {
        ApplicationDescriptor application =
                deploys.getConfiguredJar(node.getNodeId()).describeApplication(this::uploadPart);
        return Deployment.createRunning(
                1, Deployment.createInitial(application, this::uploadPart).engines(), null);
    }

    @Override
    public String toString() {
        return node + " is " + getState() + " with catalogVersion=" + getCatalogVersion();
    }

    private DeploymentAgent createAgent(boolean isFirstStart) {
        try {
            ApplicationDescriptor configured =
                    deploys.getConfiguredJar(node.getNodeId()).describeApplication(this::storePart);
            Deployment initial = deploys.isUpgraded()
                    ? null
                    : Deployment.createInitial(SimulatedJar.INITIAL.describeApplication(_ -> {}), this::storePart);
            return new DeploymentAgent(this, configured, initial, state, isFirstStart);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void receiveSetting(SettingRecord setting, Runnable onApplied) {
        try {
            agent.receiveSetting(setting, onApplied);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        scheduleStep(1);
    }

    private void runStep() {
        isStepScheduled = false;
        try {
            if (!agent.runStep()) {
                scheduleStep(100);
            }
        } catch (IOException _) {
            scheduleStep(100);
        } catch (IncompatibleApplicationException _) {
            process.scheduleAction(EventQueue.drawDurationNs(random, 100, 2000), this::restartAfterRefusal);
        }
    }

    /** The refused agent has run nothing, so a new one in this process is equivalent to one in a new process. */
    private void restartAfterRefusal() {
        deploys.correctConfiguredJar(node.getNodeId());
        agent = createAgent(false);
        settingDelivery.run();
        scheduleStep(1);
    }

    private void scheduleStep(int minDelayMs) {
        if (!isStepScheduled) {
            isStepScheduled = true;
            process.scheduleAction(EventQueue.drawDurationNs(random, minDelayMs, 500), this::runStep);
        }
    }

    private void readFiles() {
        try {
            node.getAgent().getFileSystem().listFiles().stream()
                    .filter(name -> name.startsWith(FILE_PREFIX))
                    .map(name -> Integer.valueOf(name.substring(FILE_PREFIX.length())))
                    .max(Integer::compare)
                    .map(deploys::getStoredFiles)
                    .ifPresent(stored -> {
                        state = stored.state();
                        partsByDigest.putAll(stored.partsByDigest());
                    });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void writeFiles() {
        FileSystem files = node.getAgent().getFileSystem();
        try {
            files.createFile(FILE_PREFIX + deploys.addStoredFiles(new StoredFiles(state, Map.copyOf(partsByDigest))))
                    .close();
            files.syncDirectory();
        } catch (IOException _) {
            // An injected crash follows, after which the node has its earlier files.
        }
    }
}
