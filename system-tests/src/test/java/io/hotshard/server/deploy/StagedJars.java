package io.hotshard.server.deploy;

import io.hotshard.cluster.controller.DeploymentPolicy;
import io.hotshard.cluster.deployment.Deployment;
import io.hotshard.cluster.deployment.Release;
import io.hotshard.cluster.deployment.Release.Origin;
import io.hotshard.server.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Starts deploys that cannot complete. */
final class StagedJars {
    private StagedJars() {}

    /** Returns the parts of the release, its jar's first, which no node has. */
    static List<byte[]> stageJarWithoutUpload(TestCluster cluster, Path jarFile) throws IOException {
        List<byte[]> parts = new ArrayList<>();
        Deployment deployment = Deployer.fetchDeployment(cluster.admin);
        Release release = deployment
                .engines()
                .readHistory(new ApplicationPeers(cluster.file)::fetchPart)
                .createRelease(
                        deployment.getNextVersion(),
                        ApplicationCode.loadFile(jarFile).describeApplication(parts::add),
                        Origin.COMMAND,
                        parts::add);
        cluster.admin.runCommand(
                DeploymentPolicy.createCommand(deployment.stageRelease(release)), _ -> true, TestCluster.TIMEOUT);
        return parts;
    }
}
