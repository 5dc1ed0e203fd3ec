package io.hotshard.server.deploy;

import io.hotshard.api.schema.Schema;
import io.hotshard.client.ClusterFile;
import io.hotshard.cluster.deployment.Deployment;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.PausedFunctions;
import io.hotshard.engine.batch.CatalogFloor;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.SettingUpdater;
import io.hotshard.server.config.ConfigurationException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/** Pauses and resumes the functions of a running cluster. Each method returns the nodes that have yet to apply it. */
public record FunctionPauser(ClusterFile cluster, Duration shardTimeout) {
    public FunctionPauser(ClusterFile cluster) {
        this(cluster, ShardConfirmation.TIMEOUT);
    }

    /** Throws IOException, and leaves the pause in place, if a shard can still execute the function. */
    public List<Integer> pauseFunction(String name) throws IOException {
        requireFunction(name);
        return pauseFunctions(Set.of(name));
    }

    /** Like {@link #pauseFunction}, but also accepts the functions that a deploy has removed. */
    public List<Integer> pauseFunctions(Set<String> addedNames) throws IOException {
        AdminClient admin = new AdminClient(cluster);
        long stateVersion = updateNames(admin, names -> names.addAll(addedNames));
        List<Integer> shardIds = ShardConfirmation.createForPause(admin, fetchRevision(admin), stateVersion)
                .waitForShards(shardTimeout);
        if (!shardIds.isEmpty()) {
            throw new IOException(
                    "shards " + shardIds + " have not confirmed the pause, and can still execute function "
                            + String.join(", ", addedNames)
                            + ". The other shards refuse it, and these do when their nodes reach the directory;"
                            + " see 'hotshard status'");
        }
        return new SettingUpdater(admin).listPendingNodeIds(stateVersion);
    }

    /** A paused function can be resumed also after a deploy has removed it. */
    public List<Integer> resumeFunction(String name) throws IOException {
        AdminClient admin = new AdminClient(cluster);
        if (!PausedFunctions.readNames(admin.getClusterState()).contains(name)) {
            requireFunction(name);
        }
        waitForStagedRelease(admin);
        return new SettingUpdater(admin).listPendingNodeIds(updateNames(admin, names -> names.remove(name)));
    }

    /** A node that restarts while a release is staged cannot tell which functions must stay paused until that release runs. */
    private void waitForStagedRelease(AdminClient admin) throws IOException {
        Deployment deployment = Deployer.fetchDeployment(admin);
        long version = deployment.staged().version();
        if (deployment.engines().version() == version) {
            return;
        }
        try {
            admin.waitForState(
                    state -> {
                        Deployment current = Deployment.findInState(state);
                        return current != null && current.engines().version() >= version;
                    },
                    shardTimeout);
        } catch (IOException e) {
            throw new IOException(
                    "nothing was resumed, because version " + version + " is staged and the shards still run version "
                            + deployment.engines().version()
                            + "; repeat the command after that deploy or another has completed",
                    e);
        }
    }

    /**
     * Returns the version of a state that has the change. A shard serves only with the revision that it has logged, so the update
     * repeats up to any that the directory has lost.
     */
    private static long updateNames(AdminClient admin, Consumer<Set<String>> change) throws IOException {
        long loggedRevision = admin.surveyCluster().reportsByNodeId().values().stream()
                .flatMap(report -> report.shards().stream())
                .map(shard -> shard.engine().catalogFloor())
                .filter(Objects::nonNull)
                .mapToLong(CatalogFloor::pauseRevision)
                .max()
                .orElse(0);
        long stateVersion;
        do {
            stateVersion = new SettingUpdater(admin).applySetting(PausedFunctions.SETTING_NAME, state -> {
                Set<String> names = PausedFunctions.readNames(state);
                change.accept(names);
                return PausedFunctions.encodeNames(names, state, loggedRevision);
            });
        } while (fetchRevision(admin) < loggedRevision);
        return stateVersion;
    }

    private static long fetchRevision(AdminClient admin) throws IOException {
        ClusterState state = admin.waitForState(
                current -> current.findSetting(PausedFunctions.SETTING_NAME) != null, ShardConfirmation.TIMEOUT);
        return Objects.requireNonNull(state.findSetting(PausedFunctions.SETTING_NAME))
                .version();
    }

    private void requireFunction(String name) throws IOException {
        List<String> names = Deployer.fetchSchema(cluster).functions().stream()
                .map(Schema.FunctionSchema::name)
                .toList();
        if (!names.contains(name)) {
            throw new ConfigurationException("function '" + name + "' is not one of " + names);
        }
    }
}
