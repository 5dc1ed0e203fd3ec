package io.hotshard.server.deploy;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.hotshard.protocol.legacy.LegacyVersion;
import io.hotshard.server.TestCluster;
import io.hotshard.server.legacy.LegacyVersions;
import java.io.IOException;
import java.util.List;

/** Reads the legacy versions of an upgraded cluster. */
public final class LegacyBoundProbe {
    private LegacyBoundProbe() {}

    public static List<LegacyVersion> waitForClosedVersions(TestCluster cluster) throws IOException {
        cluster.admin.waitForState(
                _ -> assertDoesNotThrow(() -> fetchVersions(cluster)).stream().allMatch(LegacyVersion::closed),
                TestCluster.TIMEOUT);
        return fetchVersions(cluster);
    }

    private static List<LegacyVersion> fetchVersions(TestCluster cluster) throws IOException {
        return LegacyVersions.readVersions(
                Deployer.fetchDeployment(cluster.admin), new ApplicationPeers(cluster.file)::fetchPart);
    }
}
