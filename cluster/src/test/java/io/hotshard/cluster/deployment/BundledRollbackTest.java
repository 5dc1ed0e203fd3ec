package io.hotshard.cluster.deployment;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.hotshard.api.schema.Schema;
import io.hotshard.cluster.deployment.DeploymentAgent.DurableState;
import io.hotshard.cluster.deployment.Release.Origin;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A command has rolled the cluster back to the bundled application, and then a later release is installed. */
final class BundledRollbackTest implements DeploymentHost {
    private static final Schema SCHEMA = new Schema(List.of(), List.of());
    private static final ApplicationDescriptor EARLIER = new ApplicationDescriptor("earlier", null, SCHEMA);
    private static final ApplicationDescriptor LATER = new ApplicationDescriptor("later", null, SCHEMA);

    private final Map<String, byte[]> partsByDigest = new HashMap<>();
    private @Nullable Deployment proposal;

    @Test
    void proposesOnlyLaterBundledApplication() throws Exception {
        Release rollback = ApplicationHistory.EMPTY.createRelease(2, EARLIER, Origin.COMMAND, this::uploadPart);

        Deployment upgraded = startAgent(Deployment.createRunning(7, rollback, null), LATER)
                .advancePhase()
                .advancePhase();

        assertEquals(LATER.id(), upgraded.engines().applicationId());
        assertNull(startAgent(upgraded, EARLIER));
        assertNull(startAgent(
                upgraded, new ApplicationDescriptor("jar", Blob.writeContent(new byte[1], this::uploadPart), SCHEMA)));
    }

    /** Returns what an emptied node proposes. */
    private @Nullable Deployment startAgent(Deployment current, ApplicationDescriptor configured) throws Exception {
        proposal = null;
        DeploymentAgent agent = new DeploymentAgent(
                this, configured, Deployment.createInitial(EARLIER, this::uploadPart), DurableState.EMPTY, false);
        agent.receiveDeployment(current);
        agent.runStep();
        return proposal;
    }

    @Override
    public byte[] readPart(String digest) {
        return partsByDigest.get(digest);
    }

    @Override
    public void uploadPart(byte[] part) {
        partsByDigest.put(Blob.computeDigest(part), part);
    }

    @Override
    public ApplicationHistory loadRelease(Release release) throws IOException {
        return release.readHistory(this::readPart);
    }

    @Override
    public void submitDeployment(Deployment deployment) {
        proposal = deployment;
    }

    @Override
    public void runDeployment(Deployment deployment, Runnable onRunning) {}

    @Override
    public @Nullable String findConfiguredJarProblem() {
        return null;
    }

    @Override
    public void reportOutdatedApplication() {}

    @Override
    public void storeState(DurableState state) {}

    @Override
    public boolean isVersion3Active() {
        return true;
    }

    @Override
    public boolean isDirectoryVoter() {
        return false;
    }

    @Override
    public Deployment convertLegacySetting() {
        throw new UnsupportedOperationException();
    }
}
