package io.hotshard.server.deploy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.server.TestCluster;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.config.ConfigurationException;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class TableResolverTest {
    /** Ticketing has a table of this name too, with another ID and other fields. */
    private static final CounterJar APPLICATION = CounterJar.BASE.replaceCode("\"counters\"", "\"wallets\"");

    @Test
    void acceptsOnlyDeclarationsThatTheClusterHasRun(@TempDir Path directory) throws IOException {
        Path initialJar = APPLICATION.buildJar(directory);
        Path labelledJar = APPLICATION.appendField("String", "label", "\"\"").buildJar(directory);
        try (TestCluster cluster = new TestCluster(
                        directory.resolve("cluster"), 1, Transport.LOOPBACK, Map.of(), initialJar)
                .startAllNodes()) {
            assertEquals(3, countFields(cluster, null));
            assertRefusal(cluster, "wallets", labelledJar, "give --application");
            assertRefusal(cluster, "orders", null, "is not one of [wallets]");
            assertEquals(3, countFields(cluster, initialJar));

            new Deployer(cluster.file, _ -> {}).deployJar(Files.readAllBytes(labelledJar), false);
            assertEquals(4, countFields(cluster, null));
            assertEquals(3, countFields(cluster, initialJar));
        }
    }

    private static int countFields(TestCluster cluster, Path jarFile) throws IOException {
        return TableResolver.resolveTable(cluster.file, "wallets", jarFile)
                .getRowType()
                .getRecordComponents()
                .length;
    }

    private static void assertRefusal(TestCluster cluster, String tableName, Path jarFile, String expectedText) {
        ConfigurationException refusal = assertThrows(
                ConfigurationException.class, () -> TableResolver.resolveTable(cluster.file, tableName, jarFile));
        assertTrue(refusal.getMessage().contains(expectedText), refusal.getMessage());
    }
}
