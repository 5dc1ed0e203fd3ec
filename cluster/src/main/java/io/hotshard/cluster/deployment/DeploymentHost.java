package io.hotshard.cluster.deployment;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** What a {@link DeploymentAgent} needs of the server or the simulator. Methods may block. */
public interface DeploymentHost {
    /** Returns a part from this node or another. */
    byte[] readPart(String digest) throws IOException;

    /** Stores a part on this node, and on at least one other unless there is none. */
    void uploadPart(byte[] part) throws IOException;

    /** Prepares release for {@link #runDeployment}, unless it has done so already, and returns its history. */
    ApplicationHistory loadRelease(Release release) throws IOException;

    /**
     * Switches the replicas and the front end to deployment, whose staged release may not be loaded, and then runs
     * onRunning on any thread.
     */
    void runDeployment(Deployment deployment, Runnable onRunning) throws IOException;

    /** Returns why deploy would refuse the configured jar whatever its schema, or null. */
    @Nullable
    String findConfiguredJarProblem() throws IOException;

    /** Returns the legacy versions with which current stages next. The default suits code that changes no byte[] home in place. */
    default @Nullable Blob retainReplacedJar(Deployment current, Release next) throws IOException {
        return current.legacyVersions();
    }

    /** Reports that the node lacks the version that the shards run. */
    void reportOutdatedApplication();

    /** Stores state for the next start. A failure costs only time at that start, so it is not reported. */
    void storeState(DeploymentAgent.DurableState state);

    boolean isDirectoryVoter();

    /** Returns false until the node knows that cluster version 3 is active. */
    boolean isVersion3Active();

    /** Asks the controller to replace the preceding revision with deployment. Does not wait, and can fail silently. */
    void submitDeployment(Deployment deployment);

    /** Returns the first deployment of a cluster that an earlier release has created. */
    Deployment convertLegacySetting() throws IOException, IncompatibleApplicationException;
}
