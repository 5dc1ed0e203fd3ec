package io.hotshard.server.deploy;

import io.hotshard.client.ClusterFile;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.SettingRecord;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.application.LoadedApplication;
import io.hotshard.server.config.ConfigurationException;
import io.hotshard.server.deploy.Deployment.Release;
import io.hotshard.server.deploy.Deployment.SchemaHistory;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Replaces the application of a running cluster. Each step is one change of the {@link Deployment}, which all live
 * nodes apply before the next. The cluster serves in every intermediate state, so an interrupted deploy can be
 * repeated.
 */
public final class Deployer {
    private static final Duration STEP_TIMEOUT = Duration.ofSeconds(60);

    private final AdminClient admin;
    private final ApplicationPeers nodes;
    private final Consumer<String> progress;

    public Deployer(ClusterFile cluster, Consumer<String> progress) {
        this.admin = new AdminClient(cluster);
        this.nodes = new ApplicationPeers(cluster);
        this.progress = progress;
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
        Deployment deployment = fetchDeployment();
        List<Schema> history = new ArrayList<>(nodes.fetchSchemaHistory(deployment));
        Schema activeSchema = history.get(deployment.engines().schemaIndex());
        CompatibilityCheck check =
                new CompatibilityCheck(history, activeSchema, nodes.fetchVersionHistory(), nodes::fetchPart);
        requireNoProblems(check.describeProblems(candidate, allowRemovals), deployment);
        if (!history.contains(schema)) {
            history.add(schema);
        }
        return switchRelease(deployment, uploadContent(jar), history, history.indexOf(schema));
    }

    /** Deploys an uploaded jar without any check, and replaces the schema history. The cluster must have no data. */
    void installJar(Blob jar, List<Schema> history, int schemaIndex) throws IOException {
        switchRelease(fetchDeployment(), jar, history, schemaIndex);
    }

    private long switchRelease(Deployment deployment, Blob jar, List<Schema> history, int schemaIndex)
            throws IOException {
        Blob newHistory = uploadContent(Deployment.MAPPER.writeValueAsBytes(new SchemaHistory(history)));
        Release release = new Release(deployment.staged().version() + 1, jar, schemaIndex);
        deployment = runStep("Staging version " + release.version(), deployment.stageRelease(release));
        deployment = runStep("Switching the shards", deployment.switchEngines(newHistory));
        runStep("Switching the HTTP front ends", deployment.switchFrontEnds());
        return release.version();
    }

    private Deployment fetchDeployment() throws IOException {
        SettingRecord setting = admin.findSetting(ApplicationHost.SETTING_NAME);
        return setting == null ? Deployment.INITIAL : Deployment.decodeJson(setting.value());
    }

    private Blob uploadContent(byte[] content) throws IOException {
        return Blob.writeContent(content, nodes::uploadPart);
    }

    /** A deployment's revision is its setting's version, so a concurrent deploy makes one of the two fail here. */
    private Deployment runStep(String description, Deployment next) throws IOException {
        progress.accept(description + "...");
        admin.runCommand(
                new Command.PutSetting(ApplicationHost.SETTING_NAME, next.encodeJson(), next.revision() - 1),
                Deployer::isApplied,
                STEP_TIMEOUT);
        return next;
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
