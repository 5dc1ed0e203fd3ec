package io.hotshard.server.deploy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.schema.Schema.FunctionSchema;
import io.hotshard.cluster.directory.FinalizedVersion;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.SettingUpdater;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.config.ConfigurationException;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Release 0.4.0 counts a constant String home as computed, so the functions that it can have run keep that rule. */
final class ConstantKeyHomeTest {
    @TempDir
    private Path directory;

    @AutoClose
    private TestCluster cluster;

    @Test
    void declaresOnlyTheHomesOfFunctionsThatFollowClusterVersion3() throws IOException {
        cluster = new TestCluster(
                directory.resolve("cluster"), 1, Transport.LOOPBACK, Map.of(), CounterJar.BASE.buildJar(directory));
        Path file = cluster.getNodeDirectory(0).getConfigFile();
        Files.writeString(file, Files.readString(file).replaceFirst("(?<=\"initialVersion\" : )[0-9]+", "2"));
        cluster.startAllNodes();
        CounterJar earlier = addFunction(CounterJar.BASE, "earlier", "invoices");
        deployJar(earlier);
        assertEquals("computed", fetchHomes().get("earlier"));

        new SettingUpdater(cluster.admin)
                .updateSetting(FinalizedVersion.SETTING_NAME, _ -> FinalizedVersion.encodeVersion(ClusterVersions.V3));
        deployJar(addFunction(earlier, "later", "invoices"));

        assertEquals("computed", fetchHomes().get("earlier"));
        assertEquals("constant key invoices", fetchHomes().get("later"));
        String message = assertThrows(
                        ConfigurationException.class, () -> deployJar(addFunction(earlier, "later", "receipts")))
                .getMessage();
        assertTrue(message.contains("the home partition of function later changes"), message);
        // Without allowRemovals, only a schema of the history can remove a function.
        deployJar(earlier);
    }

    private static CounterJar addFunction(CounterJar jar, String name, String key) {
        return jar.insertCode("functions", """
                , TransactionFunction.define("%s", Selection.class, Empty.class)
                        .homeInKey(KIND, selection -> "%s")
                        .writes((context, selection) -> Result.ok())""".formatted(name, key));
    }

    private void deployJar(CounterJar jar) throws IOException {
        new Deployer(cluster.file, _ -> {}).deployJar(Files.readAllBytes(jar.buildJar(directory)), false);
    }

    private Map<String, String> fetchHomes() throws IOException {
        return Deployer.fetchSchema(cluster.file).functions().stream()
                .collect(Collectors.toMap(FunctionSchema::name, FunctionSchema::home));
    }
}
