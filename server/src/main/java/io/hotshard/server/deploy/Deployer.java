package io.hotshard.server.deploy;

import io.hotshard.api.schema.Schema;
import io.hotshard.api.schema.SchemaComparison;
import io.hotshard.api.schema.SchemaLineage;
import io.hotshard.client.ClusterFile;
import io.hotshard.cluster.controller.DeploymentPolicy;
import io.hotshard.cluster.deployment.ApplicationDescriptor;
import io.hotshard.cluster.deployment.ApplicationHistory;
import io.hotshard.cluster.deployment.Blob;
import io.hotshard.cluster.deployment.Deployment;
import io.hotshard.cluster.deployment.Release;
import io.hotshard.cluster.deployment.Release.Origin;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.SettingRecord;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.application.LoadedApplication;
import io.hotshard.server.config.ConfigurationException;
import io.hotshard.server.legacy.LegacyVersions;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the application of a running cluster. It stages a release in the {@link Deployment}, and reports how the
 * controller completes the deploy.
 */
public final class Deployer {
    private static final Duration PHASE_TIMEOUT = Duration.ofSeconds(60);
    private static final int MAX_CONFLICT_COUNT = 5;
    private static final Duration CONFLICT_DELAY = Duration.ofMillis(500);

    /** Throws if the deployment must not change any more. */
    @FunctionalInterface
    interface Staging {
        Deployment stageIn(Deployment current) throws IOException;
    }

    /** The history of deployment includes shardLineage, unless the directory has lost a deploy. */
    record ClusterApplication(SchemaLineage shardLineage, Deployment deployment) {}

    /**
     * A deploy that has passed all checks, and has changed nothing yet.
     *
     * @param jar null for the bundled application
     * @param active the schema that runs
     */
    @SuppressWarnings("ArrayRecordComponent") // Plans are not compared.
    public record Plan(
            Deployment checked,
            long version,
            byte @Nullable [] jar,
            ApplicationDescriptor candidate,
            ApplicationHistory history,
            Schema active,
            boolean isRollback) {
        /** Returns one line for each table, function, field and constant that the deploy adds or removes. */
        public List<String> describeChanges() {
            return Stream.concat(
                            SchemaComparison.listDifferences(candidate.schema(), active).stream()
                                    .map(subject -> "adds " + subject),
                            SchemaComparison.listDifferences(active, candidate.schema()).stream()
                                    .map(subject -> "removes " + subject))
                    .toList();
        }
    }

    private final AdminClient admin;
    private final ApplicationPeers nodes;
    private final Consumer<String> progress;
    private final Duration shardTimeout;

    public Deployer(ClusterFile cluster, Consumer<String> progress) {
        this(cluster, progress, ShardConfirmation.TIMEOUT);
    }

    Deployer(ClusterFile cluster, Consumer<String> progress, Duration shardTimeout) {
        this.shardTimeout = shardTimeout;
        this.admin = new AdminClient(cluster);
        this.nodes = new ApplicationPeers(cluster);
        this.progress = progress;
    }

    /** Returns the deployment of the newest cluster state. A new or upgraded cluster stores it just after its start. */
    static Deployment fetchDeployment(AdminClient admin) throws IOException {
        ClusterState state = admin.waitForState(current -> Deployment.findInState(current) != null, PHASE_TIMEOUT);
        return Objects.requireNonNull(Deployment.findInState(state));
    }

    /** Waits for a starting cluster. It then reads the shards first, so that a concurrent deploy does not look like a lost one. */
    static ClusterApplication fetchApplication(AdminClient admin) throws IOException {
        fetchDeployment(admin);
        return new ClusterApplication(admin.fetchShardLineage(), fetchDeployment(admin));
    }

    /** Returns the schema that the shards run. */
    public static Schema fetchSchema(ClusterFile cluster) throws IOException {
        Release running = fetchDeployment(new AdminClient(cluster)).engines();
        return running.readHistory(new ApplicationPeers(cluster)::fetchPart)
                .schemas()
                .get(running.schemaIndex());
    }

    /** Deploys a jar that has all its libraries. */
    public long deployJar(byte[] jar, boolean allowRemovals) throws IOException {
        return deployJar(jar, allowRemovals, false);
    }

    /** Returns the new version. Throws ConfigurationException, having changed nothing, if the jar is refused. */
    public long deployJar(byte[] jar, boolean allowRemovals, boolean allowMissingClasses) throws IOException {
        return runPlan(planDeploy(jar, allowRemovals, allowMissingClasses));
    }

    /** Throws ConfigurationException if the jar is refused. */
    public Plan planDeploy(byte[] jar, boolean allowRemovals, boolean allowMissingClasses) throws IOException {
        if (!allowMissingClasses) {
            LoadedApplication.checkLibraries(jar);
        }
        ApplicationDescriptor candidate = ApplicationCode.loadJar(jar).describeApplication(_ -> {});
        return checkCandidate(fetchApplication(admin), jar, candidate, allowRemovals, false);
    }

    /** Plans the deploy of the application that ran before the last one was staged. */
    public Plan planRollback() throws IOException {
        ClusterApplication application = fetchApplication(admin);
        Release target = application.deployment().rollbackTarget();
        if (target == null) {
            throw new ConfigurationException(
                    "version " + application.deployment().staged().version()
                            + " is the first, comes from a rollback or a restore, or was deployed by a release before 0.4.0, which kept no previous jar, so there is no deploy to undo; deploy a jar instead");
        }
        byte[] jar = target.jar() == null ? null : target.jar().readContent(nodes::fetchPart);
        ApplicationDescriptor candidate = (jar == null ? ApplicationCode.loadFile(null) : ApplicationCode.loadJar(jar))
                .describeApplication(_ -> {});
        if (jar == null && !candidate.id().equals(target.applicationId())) {
            throw new ConfigurationException("version " + target.version()
                    + " is the bundled application of another release; deploy a jar instead");
        }
        return checkCandidate(application, jar, candidate, true, true);
    }

    private Plan checkCandidate(
            ClusterApplication application,
            byte @Nullable [] jar,
            ApplicationDescriptor loaded,
            boolean allowRemovals,
            boolean isRollback)
            throws IOException {
        Deployment deployment = application.deployment();
        SchemaLineage shardLineage = application.shardLineage();
        Release running = deployment.engines();
        ApplicationHistory history;
        Schema active;
        try {
            history = running.readHistory(nodes::fetchPart);
            active = history.schemas().get(running.schemaIndex());
        } catch (IOException _) {
            history = nodes.rebuildHistory(running, loaded);
            active = history.schemas().isEmpty()
                    ? loaded.schema()
                    : history.schemas().getLast();
        }
        // Only a new function with a constant String home depends on the cluster version.
        boolean isVersion3Active = !loaded.equals(loaded.replaceKeyConstants(List.of(), false))
                && admin.surveyCluster().reportsByNodeId().values().stream()
                        .anyMatch(ShardConfirmation::isVersion3Active);
        ApplicationDescriptor candidate = history.adaptApplication(loaded, shardLineage, isVersion3Active);
        requireNoProblems(history.describeProblems(active, candidate.schema(), allowRemovals), running);
        if (!history.includesSchemasOf(shardLineage)) {
            history = history.addLostSchemas(shardLineage, nodes.fetchActivatedHistories(), candidate.schema());
            candidate = history.adaptApplication(loaded, shardLineage, isVersion3Active);
            String problems = history.describeProblems(active, candidate.schema(), allowRemovals);
            if (!problems.isEmpty()) {
                throw new ConfigurationException(
                        "the jar is incompatible with a deploy that shards have run and the directory has lost:"
                                + problems);
            }
        }
        long version = Math.max(deployment.getNextVersion(), shardLineage.lastVersion() + 1);
        return new Plan(deployment, version, jar, candidate, history, active, isRollback);
    }

    /** Returns the new version, once no shard can run an earlier one. */
    public long runPlan(Plan plan) throws IOException {
        byte[] jar = plan.jar();
        if (jar != null) {
            Blob.writeContent(jar, nodes::uploadPart);
        }
        Release release =
                plan.history().createRelease(plan.version(), plan.candidate(), Origin.COMMAND, nodes::uploadPart);
        deployRelease(plan.checked(), release, current -> {
            Blob legacyVersions =
                    LegacyVersions.retainReplacedJar(current, release, nodes::fetchPart, nodes::uploadPart);
            return plan.isRollback()
                    ? current.stageRelease(release, legacyVersions)
                    : current.stageDeploy(release, legacyVersions);
        });
        return release.version();
    }

    /** Returns once all live nodes run release, and all shards have logged it. Fails if another deploy has begun since checked was read. */
    void deployRelease(Deployment checked, Release release, Staging staging) throws IOException {
        progress.accept("Staging version " + release.version() + "...");
        long stateVersion = stageRelease(checked, staging);
        waitForPhase(
                release, stateVersion, (deployment, _) -> deployment.engines().equals(release));
        progress.accept("Switching the shards...");
        waitForPhase(
                release, stateVersion, (deployment, _) -> deployment.frontEnds().equals(release));
        progress.accept("Switching the HTTP front ends...");
        waitForPhase(release, stateVersion, (_, setting) -> setting.applied());
        List<Integer> shardIds =
                ShardConfirmation.createForVersion(admin, release.version()).waitForShards(shardTimeout);
        if (!shardIds.isEmpty()) {
            throw new IOException("shards " + shardIds + " have not confirmed version " + release.version()
                    + ", and can still run the replaced code. The other shards run it, and these switch when their nodes"
                    + " reach the directory; see 'hotshard status'");
        }
    }

    /** Returns the version of the cluster state that has the release. Retries after a change that leaves its check valid. */
    private long stageRelease(Deployment checked, Staging staging) throws IOException {
        Deployment current = checked;
        for (int conflictCount = 0; ; conflictCount++) {
            Deployment next = staging.stageIn(current);
            try {
                return admin.submitCommand(DeploymentPolicy.createCommand(next));
            } catch (IOException e) {
                // The controller's state reaches the nodes, which report it, a little later.
                LockSupport.parkNanos(CONFLICT_DELAY.toNanos());
                ClusterState state = admin.getClusterState();
                Deployment latest = Objects.requireNonNullElse(Deployment.findInState(state), current);
                if (latest.staged().equals(next.staged())) {
                    return state.getVersion();
                }
                if (conflictCount == MAX_CONFLICT_COUNT || latest.revision() <= current.revision()) {
                    throw e;
                }
                if (!latest.staged().equals(checked.staged())
                        || !latest.engines().equals(checked.engines())) {
                    throw new IOException(
                            "the deploy of version " + latest.staged().version() + " came first; repeat the command",
                            e);
                }
                current = latest;
            }
        }
    }

    private void waitForPhase(Release release, long minStateVersion, BiPredicate<Deployment, SettingRecord> isReached)
            throws IOException {
        ClusterState state;
        try {
            state = admin.waitForState(
                    current -> current.getVersion() >= minStateVersion
                            && (isReplaced(release, current) || testDeployment(current, isReached)),
                    PHASE_TIMEOUT);
        } catch (IOException e) {
            throw new IOException(
                    "the deploy of version " + release.version() + " continues until all live nodes have"
                            + " loaded it, or another deploy replaces it; " + e.getMessage(),
                    e);
        }
        if (isReplaced(release, state)) {
            throw new IOException("another deploy has replaced version " + release.version());
        }
    }

    private static boolean isReplaced(Release release, ClusterState state) {
        return testDeployment(state, (deployment, _) -> !deployment.staged().equals(release));
    }

    private static boolean testDeployment(ClusterState state, BiPredicate<Deployment, SettingRecord> condition) {
        Deployment deployment = Deployment.findInState(state);
        return deployment != null
                && condition.test(deployment, Objects.requireNonNull(state.findSetting(Deployment.SETTING_NAME)));
    }

    private static void requireNoProblems(String problems, Release running) {
        if (problems.isEmpty()) {
            return;
        }
        StringBuilder message = new StringBuilder("the jar is incompatible with versions that this cluster has run:");
        message.append(problems);
        if (running.origin() == Origin.CONFIGURATION) {
            message.append("\nTo run an unrelated application, create a cluster for it: 'hotshard local start' and"
                    + " 'hotshard init' take --application JAR.");
        }
        throw new ConfigurationException(message.toString());
    }
}
