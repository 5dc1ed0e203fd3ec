package io.hotshard.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterFileTest {
    @TempDir
    Path directory;

    @Test
    void replacesFileWithOwnerOnlyCopy() throws IOException {
        List<ClusterFile.Node> nodes = List.of(
                new ClusterFile.Node(0, "host:7400", "http://host:7401", "data", "pid"),
                new ClusterFile.Node(1, "[::1]:7402", "http://[::1]:7403", null, null));
        ClusterFile cluster = new ClusterFile("secret", "admin-secret", "PEM", nodes);
        Path file = Files.writeString(directory.resolve("cluster.json"), "old");
        cluster.writeFile(file);
        assertEquals(cluster, ClusterFile.readFile(file));
        assertEquals("rw-------", PosixFilePermissions.toString(Files.getPosixFilePermissions(file)));
        assertFalse(cluster.toString().contains("secret"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"token": secret}                                                            | is not valid JSON at line: 1
            {"nodes": [{"id": 0, "address": "a:1", "httpUrl": "u"}]}                     | token must be
            {"token": "secret"}                                                          | nodes must be
            {"token": "secret", "nodes": [{"id": 0, "address": "a:1", "httpUrl": "https://a"}]} | caCertificate is required
            {"token": "secret", "version": 2}                                            | version=2
            {"token": "secret", "nodes": [{"id": "0"}]}                                  | nodes[0].id must be
            {"token": "secret", "nodes": [{"id": 0, "address": "a", "httpUrl": "u"}]}    | nodes[0].address 'a'
            {"token": "secret", "nodes": [{"id": 0, "address": "a:0", "httpUrl": "u"}]}  | nodes[0].address 'a:0'
            {"token": "secret", "nodes": {"a": {"id": 0, "address": "a:1", "httpUrl": "u"}}} | nodes must be an array
            {"token": "secret", "nodes": [{"id": 0, "address": "a:1", "httpUrl": "u"}]} {}   | one object
            {"token": "secret", "nodes": [{"id": 0, "id": 1, "address": "a:1", "httpUrl": "u"}]} | repeated key
            """)
    void namesFileAndKeyButNoTokenInError(String json, String expectedMessage) throws IOException {
        Path file = Files.writeString(directory.resolve("cluster.json"), json);
        String message = assertThrows(IOException.class, () -> ClusterFile.readFile(file))
                .getMessage();
        assertTrue(message.contains(file.toString()) && message.contains(expectedMessage), message);
        assertFalse(message.contains("secret"), message);
    }
}
