package io.hotshard.server.deploy;

import io.hotshard.api.codec.UnsupportedFormatException;
import io.hotshard.api.schema.Schema;
import io.hotshard.client.ClusterFile;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.SettingRecord;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.application.LoadedApplication;
import io.hotshard.server.config.ConfigurationException;
import io.hotshard.server.deploy.Deployment.Release;
import io.hotshard.server.deploy.Deployment.SchemaHistory;
import io.hotshard.server.deploy.VersionHistory.Version;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Replaces the application of a running cluster. Each step is one change of the {@link Deployment}, which all live
 * nodes apply before the next. The cluster serves in every intermediate state, so an interrupted deploy can be
 * repeated.
 */
public final class Deployer {
    private static final Duration STEP_TIMEOUT = Duration.ofSeconds(60);
    private static final int MAX_CONFLICT_COUNT = 5;
    private static final Duration CONFLICT_DELAY = Duration.ofMillis(500);
    private static final Duration CLOSING_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration CLOSING_POLL_INTERVAL = Duration.ofMillis(100);

    @FunctionalInterface
    private interface Step {
        Deployment applyTo(Deployment current) throws IOException;
    }

    @FunctionalInterface
    private interface RetainedVersionsSource {
        RetainedVersions getVersions(Deployment current) throws IOException;
    }

    /** Throws if the deployment must not change. */
    @FunctionalInterface
    interface Precondition {
        void checkCluster() throws IOException;
    }

    private final AdminClient admin;
    private final ApplicationPeers nodes;
    private final Consumer<String> progress;
    private final Precondition precondition;

    public Deployer(ClusterFile cluster, Consumer<String> progress) {
        this(cluster, progress, () -> {});
    }

    /** Each change checks precondition after it has read the deployment, and fails if that has changed since. */
    Deployer(ClusterFile cluster, Consumer<String> progress, Precondition precondition) {
        this.precondition = precondition;
        this.admin = new AdminClient(cluster);
        this.nodes = new ApplicationPeers(cluster);
        this.progress = progress;
    }

    /** Returns the version of a deploy that is running or was interrupted, unless state has none or an unknown format. */
    public static OptionalLong findUnfinishedVersion(ClusterState state) {
        SettingRecord setting = state.findSetting(ApplicationHost.SETTING_NAME);
        try {
            Deployment deployment = setting == null ? Deployment.INITIAL : Deployment.decodeJson(setting.value());
            return deployment.staged().equals(deployment.frontEnds())
                    ? OptionalLong.empty()
                    : OptionalLong.of(deployment.staged().version());
        } catch (IOException | UnsupportedFormatException _) {
            return OptionalLong.empty();
        }
    }

    /** Deploys a jar that has all its libraries. */
    public long deployJar(byte[] jar, boolean allowRemovals) throws IOException {
        return deployJar(jar, allowRemovals, false);
    }

    /** Returns the new version. Throws ConfigurationException, having changed nothing, if the jar is refused. */
    public long deployJar(byte[] jar, boolean allowRemovals, boolean allowMissingClasses) throws IOException {
        if (!allowMissingClasses) {
            LoadedApplication.checkLibraries(jar);
        }
        ApplicationCode candidate = ApplicationCode.loadJar(jar);
        Schema schema = candidate.describeSchema();
        Deployment deployment = Deployment.fetchSetting(admin);
        VersionHistory versions = nodes.fetchVersionHistory();
        List<Schema> history = new ArrayList<>(nodes.fetchSchemaHistory(deployment, versions));
        Schema activeSchema = history.get(deployment.engines().schemaIndex());
        List<Version> runningVersions = listRunningVersions(deployment, versions);
        CompatibilityCheck check = new CompatibilityCheck(history, activeSchema, runningVersions, nodes::fetchPart);
        requireNoProblems(check.describeProblems(candidate, allowRemovals), deployment);
        if (!history.contains(schema)) {
            history.add(schema);
        }
        long version = switchRelease(
                deployment,
                uploadContent(jar),
                history,
                history.indexOf(schema),
                current -> RetainedVersions.readVersions(current, versions, nodes::fetchPart)
                        .openVersions(runningVersions));
        waitForClosedVersions();
        return version;
    }

    /**
     * Waits for {@link VersionCloser}, since a replaced version's quarantine refuses new requests until then. The deploy is
     * complete either way, and the nodes continue after the timeout.
     */
    private void waitForClosedVersions() {
        long deadlineNs = System.nanoTime() + CLOSING_TIMEOUT.toNanos();
        while (!hasClosedVersions()) {
            if (System.nanoTime() - deadlineNs > 0) {
                progress.accept("Not every shard has confirmed the new version yet. Until all have, a quarantine of the"
                        + " replaced constructors and selectors still applies.");
                return;
            }
            LockSupport.parkNanos(CLOSING_POLL_INTERVAL.toNanos());
        }
    }

    /** Returns whether the live nodes know that only the running version is open; false if they cannot be asked. */
    private boolean hasClosedVersions() {
        try {
            SettingRecord setting = admin.findSetting(ApplicationHost.SETTING_NAME);
            if (setting == null || !setting.applied()) {
                return false;
            }
            Deployment deployment = Deployment.decodeJson(setting.value());
            Version running = deployment.engines().toVersion();
            return RetainedVersions.readVersions(deployment, VersionHistory.EMPTY, nodes::fetchPart).entries().stream()
                    .allMatch(entry -> entry.closed() || entry.version().equals(running));
        } catch (IOException _) {
            return false;
        }
    }

    /** Deploys an uploaded jar without any check, and replaces both histories. The cluster must have no data. */
    void installJar(Blob jar, List<Schema> history, int schemaIndex, RetainedVersions retained) throws IOException {
        switchRelease(Deployment.fetchSetting(admin), jar, history, schemaIndex, _ -> retained);
    }

    /** Replaces the retained versions, and keeps the application. The cluster must have no data. */
    void installRetainedVersions(RetainedVersions retained) throws IOException {
        runStep(
                "Installing the earlier versions",
                Deployment.fetchSetting(admin),
                current -> current.replaceRetainedVersions(retained.writeBlob(nodes::uploadPart)));
    }

    private long switchRelease(
            Deployment deployment, Blob jar, List<Schema> history, int schemaIndex, RetainedVersionsSource retained)
            throws IOException {
        Blob newHistory = uploadContent(Deployment.MAPPER.writeValueAsBytes(new SchemaHistory(history)));
        Release release = new Release(deployment.staged().version() + 1, jar, schemaIndex);
        deployment =
                runStep("Staging version " + release.version(), deployment, current -> current.stageRelease(release));
        deployment = runStep(
                "Switching the shards",
                deployment,
                current -> current.switchEngines(
                        newHistory, retained.getVersions(current).writeBlob(nodes::uploadPart)));
        runStep("Switching the HTTP front ends", deployment, Deployment::switchFrontEnds);
        return release.version();
    }

    private static List<Version> listRunningVersions(Deployment deployment, VersionHistory versions)
            throws IOException {
        Set<Version> running = new LinkedHashSet<>();
        for (Release release : List.of(deployment.engines(), deployment.frontEnds())) {
            running.add(release.jar() == null ? versions.requireConfigured() : release.toVersion());
        }
        return List.copyOf(running);
    }

    private Blob uploadContent(byte[] content) throws IOException {
        return Blob.writeContent(content, nodes::uploadPart);
    }

    /** A concurrent deploy makes one of the two fail here. After a change by {@link VersionCloser}, the step repeats. */
    private Deployment runStep(String description, Deployment previous, Step step) throws IOException {
        progress.accept(description + "...");
        Deployment current = previous;
        for (int conflictCount = 0; ; conflictCount++) {
            precondition.checkCluster();
            Deployment next = step.applyTo(current);
            try {
                admin.runCommand(next.createCommand(), Deployer::isApplied, STEP_TIMEOUT);
                return next;
            } catch (IOException e) {
                // The controller's state reaches the nodes, which report it, a little later.
                LockSupport.parkNanos(CONFLICT_DELAY.toNanos());
                Deployment latest = Deployment.fetchSetting(admin);
                if (conflictCount == MAX_CONFLICT_COUNT
                        || latest.revision() == current.revision()
                        || latest.equals(next)
                        || !latest.listReleases().equals(previous.listReleases())) {
                    throw e;
                }
                current = latest;
            }
        }
    }

    private static boolean isApplied(ClusterState state) {
        SettingRecord setting = state.findSetting(ApplicationHost.SETTING_NAME);
        return setting != null && setting.applied();
    }

    private static void requireNoProblems(String problems, Deployment deployment) {
        if (problems.isEmpty()) {
            return;
        }
        StringBuilder message = new StringBuilder("the jar is incompatible with versions that this cluster has run:");
        message.append(problems);
        if (deployment.engines().jar() == null) {
            message.append("\nTo run an unrelated application, create a cluster for it: 'hotshard local start' and"
                    + " 'hotshard init' take --application JAR.");
        }
        throw new ConfigurationException(message.toString());
    }
}
