package io.hotshard.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.metrics.PluginMetrics;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.ExactlyOnceSupport;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTaskContext;
import org.apache.kafka.connect.source.TransactionContext;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a task against a node that sends prepared streams. */
final class HotshardSourceTaskTest {
    private static final String DELETE = """
            {"type":"DELETE","table":"holds","key":{"id":1,"email":"é\\"@example.com"},"timeMs":5,"commitId":7}
            """;

    @TempDir
    private Path directory;

    private Map<String, Object> storedOffset = Map.of("cursor", "first");
    private final AtomicLong lastPosition = new AtomicLong();

    @Test
    void returnsOnlyWholePagesWhoseLastRecordAdvancesTheOffset() throws Exception {
        List<String> streams = List.of(
                DELETE + "{\"type\":\"CURSOR\",\"cursor\":\"second\"}\n" + DELETE + "{\"type\":\"CURSOR\",\"cur",
                DELETE + "{\"type\":\"ERROR\",\"error\":\"UNAVAILABLE\"}\n",
                DELETE + "{\"type\":\"ERROR\",\"error\":\"CURSOR_EXPIRED\"}\n");
        List<String> requests = new CopyOnWriteArrayList<>();
        HttpServer node = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/v1/admin/changes", exchange -> {
                    requests.add(new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8));
                    exchange.sendResponseHeaders(200, 0);
                    exchange.getResponseBody()
                            .write(streams.get(requests.size() - 1).getBytes(StandardCharsets.UTF_8));
                    exchange.close();
                });
        node.start();
        try {
            HotshardSourceTask task =
                    startTask("http://127.0.0.1:" + node.getAddress().getPort(), null);

            List<SourceRecord> records = task.poll();
            assertEquals(
                    List.of("shop.holds", "shop.cursors"),
                    records.stream().map(SourceRecord::topic).toList());
            assertEquals(
                    List.of("first", "second"),
                    records.stream()
                            .map(record -> record.sourceOffset().get("cursor"))
                            .toList());
            assertEquals(
                    "{\"id\":1,\"email\":\"é\\\"@example.com\"}",
                    records.getFirst().key());
            assertNull(records.getFirst().value());
            assertNull(records.getFirst().valueSchema(), "JsonConverter would wrap the null value in an envelope");
            assertEquals(List.of(), task.poll());
            assertEquals(List.of(), task.poll());
            assertTrue(assertThrows(ConnectException.class, task::poll)
                    .getMessage()
                    .startsWith("CURSOR_EXPIRED"));
            assertTrue(
                    requests.getFirst().contains("first") && requests.getLast().contains("second"),
                    requests.toString());
            task.stop();
        } finally {
            node.stop(0);
        }
    }

    @Test
    void omitsOverwrittenValuesFromALargeCommit() throws Exception {
        String put =
                "{\"type\":\"PUT\",\"table\":\"holds\",\"key\":{\"id\":%d},\"row\":{\"text\":\"%s\"},\"timeMs\":5,\"commitId\":7}\n";
        String stream = put.formatted(0, "x".repeat(8 << 20)) + put.formatted(1, "old") + put.formatted(2, "other")
                + put.formatted(1, "new") + "{\"type\":\"CURSOR\",\"cursor\":\"second\"}\n";
        HttpServer node = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/v1/admin/changes", exchange -> {
                    exchange.sendResponseHeaders(200, 0);
                    exchange.getResponseBody().write(stream.getBytes(StandardCharsets.UTF_8));
                    exchange.close();
                });
        node.start();
        try {
            HotshardSourceTask task =
                    startTask("http://127.0.0.1:" + node.getAddress().getPort(), null);
            List<SourceRecord> records = task.poll().stream()
                    .filter(record -> record.topic().equals("shop.holds"))
                    .toList();
            task.stop();

            assertEquals(
                    List.of("{\"id\":0}", "{\"id\":2}", "{\"id\":1}"),
                    records.stream().map(SourceRecord::key).toList());
            assertTrue(records.getLast().value().toString().contains("new"));
        } finally {
            node.stop(0);
        }
    }

    @Test
    void deliversNoRowUntilTheFirstOffsetIsStored() throws Exception {
        storedOffset = null;
        HttpServer node =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    String request = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
                    String changes = request.contains("snapshotCursorOnly") ? "" : DELETE;
                    exchange.sendResponseHeaders(200, 0);
                    exchange.getResponseBody()
                            .write((changes + "{\"type\":\"CURSOR\",\"cursor\":\"first\"}\n")
                                    .getBytes(StandardCharsets.UTF_8));
                    exchange.close();
                });
        node.start();
        try {
            HotshardSourceTask task =
                    startTask("http://127.0.0.1:" + node.getAddress().getPort(), null);

            assertEquals(
                    List.of("shop.cursors"),
                    task.poll().stream().map(SourceRecord::topic).toList());
            assertEquals(List.of(), task.poll());
            storedOffset = Map.of("cursor", "first");
            assertEquals(2, task.poll().size());
        } finally {
            node.stop(0);
        }
    }

    @Test
    void startsSnapshotAfterReturningToEarlierSliceCount() throws Exception {
        // Offsets of release 0.4.0, which has run with one slice and then with two.
        Map<Object, Map<String, Object>> offsetsByPartition = new HashMap<>();
        storeLegacyOffsets(offsetsByPartition, "0/1", "0/2", "1/2");

        assertFirstCursors(
                offsetsByPartition,
                "0/2 [resumed]",
                "1/2 [resumed]",
                "0/1 [snapshot]",
                "0/1 [resumed]",
                "1/2 [snapshot]",
                "0/2 [snapshot]",
                "1/2 [resumed]",
                "0/2 [resumed]");
    }

    @Test
    void resumesAfterARollbackAndAnotherUpgradeOfThePlugin() throws Exception {
        Map<Object, Map<String, Object>> offsetsByPartition = new HashMap<>();
        assertFirstCursors(offsetsByPartition, "0/1 [snapshot]", "0/3 [snapshot]", "1/3 [snapshot]", "2/3 [snapshot]");

        storeLegacyOffsets(offsetsByPartition, "0/3", "1/3", "2/3");

        assertFirstCursors(offsetsByPartition, "1/3 [resumed]", "0/3 [resumed]", "2/3 [resumed]", "0/1 [snapshot]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"0/2", "1/2"})
    void resumesAfterARollbackOfThePluginOfOneSlice(String slice) throws Exception {
        Map<Object, Map<String, Object>> offsetsByPartition = new HashMap<>();
        storeLegacyOffsets(offsetsByPartition, "0/2", "1/2");
        assertFirstCursors(offsetsByPartition, "0/1 [snapshot]", "0/2 [snapshot]", "0/2 [resumed]", "1/2 [snapshot]");

        storeLegacyOffsets(offsetsByPartition, slice);

        assertFirstCursors(offsetsByPartition, "0/2 [resumed]", "1/2 [resumed]", "1/2 [resumed]");
    }

    @Test
    void startsSnapshotForEarlierSliceCountAfterARollbackOfThePlugin() throws Exception {
        Map<Object, Map<String, Object>> offsetsByPartition = new HashMap<>();
        assertFirstCursors(offsetsByPartition, "0/2 [snapshot]", "1/2 [snapshot]", "0/1 [snapshot]");

        storeLegacyOffsets(offsetsByPartition, "0/1");

        assertFirstCursors(offsetsByPartition, "1/2 [snapshot]", "0/2 [snapshot]", "0/2 [resumed]", "1/2 [resumed]");
        offsetsByPartition.remove(Map.of("slice", "0/1"));
        assertFirstCursors(offsetsByPartition, "1/2 [resumed]", "0/2 [resumed]");
    }

    @Test
    void resumesAfterASecondRollbackOfThePluginOfOneSlice() throws Exception {
        Map<Object, Map<String, Object>> offsetsByPartition = new HashMap<>();
        assertFirstCursors(offsetsByPartition, "0/2 [snapshot]", "1/2 [snapshot]");
        storeLegacyOffsets(offsetsByPartition, "0/1");
        assertFirstCursors(offsetsByPartition, "0/2 [snapshot]", "1/2 [snapshot]");

        storeLegacyOffsets(offsetsByPartition, "0/2");

        assertFirstCursors(offsetsByPartition, "1/2 [resumed]", "0/2 [resumed]");
    }

    @Test
    void resumesASliceAfterAnUpgradeWithoutTheFirstSlice() throws Exception {
        Map<Object, Map<String, Object>> offsetsByPartition = new HashMap<>();
        storeLegacyOffsets(offsetsByPartition, "0/2", "1/2");

        assertFirstCursors(offsetsByPartition, "1/2 [resumed]", "1/2 [resumed]", "0/2 [resumed]");
    }

    @Test
    void sendsJsonAboveTheConnectorsSizeLimit() throws Exception {
        String put =
                "{\"type\":\"PUT\",\"table\":\"holds\",\"key\":{\"id\":1},\"row\":%s,\"timeMs\":5,\"commitId\":7}\n";
        String seat = "{\"isSold\":false,\"isAccessible\":false},";
        String fittingRow = "{\"seats\":[" + seat.repeat(27_000) + "{}]}";
        String largeRow = "{\"seats\":[" + seat.repeat(30_000) + "{}]}";
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        addResponse(
                node,
                "/v1/admin/changes",
                put.formatted(fittingRow) + put.formatted(largeRow) + "{\"type\":\"CURSOR\",\"cursor\":\"second\"}\n");
        node.start();
        try {
            HotshardSourceTask task = startTask(getUrl(node), null);
            List<SourceRecord> records = task.poll();
            task.stop();
            assertEquals(fittingRow, records.getFirst().value());
            assertEquals(largeRow, records.get(1).value());
        } finally {
            node.stop(0);
        }
    }

    private void storeLegacyOffsets(Map<Object, Map<String, Object>> offsetsByPartition, String... slices) {
        for (String slice : slices) {
            offsetsByPartition.put(Map.of("slice", slice), Map.of("cursor", createNextCursor(slice)));
        }
    }

    private String createNextCursor(String slice) {
        return SliceOffsetsTest.formatCursor(slice, lastPosition.incrementAndGet());
    }

    /** Each of expectedCursors starts with the slice whose task runs next. */
    private void assertFirstCursors(Map<Object, Map<String, Object>> offsetsByPartition, String... expectedCursors)
            throws Exception {
        Map<Object, String> labelsByCursor = new ConcurrentHashMap<>();
        HttpServer node =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    String request = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
                    String cursor = createNextCursor(
                            new ObjectMapper().readTree(request).path("slice").asText("0/1"));
                    labelsByCursor.put(cursor, request.contains("snapshotCursorOnly") ? "snapshot" : "resumed");
                    exchange.sendResponseHeaders(200, 0);
                    exchange.getResponseBody()
                            .write(("{\"type\":\"CURSOR\",\"cursor\":\"" + cursor + "\"}\n")
                                    .getBytes(StandardCharsets.UTF_8));
                    exchange.close();
                });
        node.start();
        try {
            writeClusterFile(List.of("http://127.0.0.1:" + node.getAddress().getPort()), null);
            List<String> firstCursors = new ArrayList<>();
            for (String expected : expectedCursors) {
                String slice = expected.substring(0, expected.indexOf(' '));
                firstCursors.add(slice + " "
                        + pollSliceOnce(slice, offsetsByPartition).stream()
                                .map(labelsByCursor::get)
                                .toList());
            }
            assertEquals(List.of(expectedCursors), firstCursors);
        } finally {
            node.stop(0);
        }
    }

    @Test
    void letsOtherSlicesStartWhileTheFirstIsUnavailable() throws Exception {
        HttpServer node =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    String request = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
                    String line = request.contains("0/2")
                            ? "{\"type\":\"ERROR\",\"error\":\"UNAVAILABLE\"}\n"
                            : "{\"type\":\"CURSOR\",\"cursor\":\"snapshot\"}\n";
                    exchange.sendResponseHeaders(200, 0);
                    exchange.getResponseBody().write(line.getBytes(StandardCharsets.UTF_8));
                    exchange.close();
                });
        node.start();
        try {
            writeClusterFile(List.of(getUrl(node)), null);
            Map<Object, Map<String, Object>> offsetsByPartition = new HashMap<>();

            assertEquals(List.of(), pollSliceOnce("0/2", offsetsByPartition));
            assertEquals(List.of("snapshot"), pollSliceOnce("1/2", offsetsByPartition));
        } finally {
            node.stop(0);
        }
    }

    @Test
    void failsOnlyIfTheWorkerDropsACursorRecord() throws Exception {
        HttpServer node = startNode();
        try {
            HotshardSourceTask task = startTask(getUrl(node), null);
            List<SourceRecord> records = task.poll();
            task.commitRecord(records.getFirst(), null);
            task.poll();
            task.commitRecord(records.getLast(), null);

            assertTrue(assertThrows(ConnectException.class, task::poll)
                    .getMessage()
                    .contains("shop.cursors"));
        } finally {
            node.stop(0);
        }
    }

    @Test
    void failsIfATransactionCommitsWithoutItsCursorRecord() throws Exception {
        HttpServer node = startNode();
        try {
            HotshardSourceTask task = startTask(getUrl(node), null);
            TransactionContext transactions = (TransactionContext) Proxy.newProxyInstance(
                    getClass().getClassLoader(),
                    new Class<?>[] {TransactionContext.class},
                    (proxy, method, arguments) -> null);
            task.initialize(new StoredCursorContext(partition -> storedOffset, transactions));
            task.commitRecord(
                    task.poll().getLast(), new RecordMetadata(new TopicPartition("shop.cursors", 0), 0, 0, 0, 0, 0));
            task.commit();
            assertEquals(List.of(), task.poll());
            assertEquals(2, task.poll().size());
            task.commit();

            assertThrows(ConnectException.class, task::poll);
        } finally {
            node.stop(0);
        }
    }

    /** Runs a task for one poll, stores its offsets in offsetsByPartition, and returns the records' values. */
    private List<Object> pollSliceOnce(String slice, Map<Object, Map<String, Object>> offsetsByPartition)
            throws InterruptedException {
        HotshardSourceTask task = new HotshardSourceTask();
        task.initialize(new StoredCursorContext(offsetsByPartition::get));
        Map<String, String> properties = new HashMap<>(createProperties(Integer.parseInt(slice.substring(2))));
        properties.put(ConnectorSettings.SLICE_INDEX, slice.substring(0, 1));
        task.start(properties);
        List<SourceRecord> records = task.poll();
        task.stop();
        records.forEach(record -> offsetsByPartition.put(record.sourcePartition(), Map.copyOf(record.sourceOffset())));
        return records.stream().map(SourceRecord::value).toList();
    }

    @Test
    void failsOnlyOnceMostNodesRefuseTheToken() throws Exception {
        HttpServer node =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    exchange.getRequestBody().readAllBytes();
                    exchange.sendResponseHeaders(200, 0);
                    exchange.getResponseBody()
                            .write("{\"type\":\"ERROR\",\"error\":\"UNAUTHENTICATED\"}\n"
                                    .getBytes(StandardCharsets.UTF_8));
                    exchange.close();
                });
        node.start();
        try {
            HotshardSourceTask task = startTask(
                    Collections.nCopies(
                            3, "http://127.0.0.1:" + node.getAddress().getPort()),
                    null);

            assertEquals(List.of(), task.poll());
            assertThrows(ConnectException.class, task::poll);
        } finally {
            node.stop(0);
        }
    }

    @Test
    void failsAtOnceIfAStartedStreamCannotDecodeAChange() throws Exception {
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        addResponse(node, "/v1/admin/changes", "{\"type\":\"ERROR\",\"error\":\"INVALID_ARGUMENT\"}\n");
        node.start();
        try {
            assertThrows(ConnectException.class, startTask(Collections.nCopies(3, getUrl(node)), null)::poll);
        } finally {
            node.stop(0);
        }
    }

    @Test
    void trustsOnlyTheAuthorityOfTheClusterFile() throws Exception {
        CertificateBuilder authorities =
                new CertificateBuilder().subject("CN=authority").setIsCertificateAuthority(true);
        X509Bundle authority = authorities.buildSelfSigned();
        X509Bundle identity = new CertificateBuilder()
                .subject("CN=node")
                .addSanIpAddress("127.0.0.1")
                .buildIssuedBy(authority);
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(identity.toKeyManagerFactory().getKeyManagers(), null, null);
        HttpsServer node =
                HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    exchange.getRequestBody().readAllBytes();
                    exchange.sendResponseHeaders(200, 0);
                    exchange.getResponseBody()
                            .write("{\"type\":\"CURSOR\",\"cursor\":\"second\"}\n".getBytes(StandardCharsets.UTF_8));
                    exchange.close();
                });
        node.setHttpsConfigurator(new HttpsConfigurator(tls));
        node.start();
        try {
            String url = "https://127.0.0.1:" + node.getAddress().getPort();

            assertEquals(
                    List.of(),
                    startTask(url, authorities.buildSelfSigned().getCertificatePEM())
                            .poll());
            assertEquals(1, startTask(url, authority.getCertificatePEM()).poll().size());
            assertThrows(
                    ConnectException.class,
                    () -> startTask(url.replace("https", "http"), authority.getCertificatePEM()));
        } finally {
            node.stop(0);
        }
    }

    @ParameterizedTest(name = "isReportedByCluster={0}")
    @ValueSource(booleans = {true, false})
    void continuesOnTheNodeThatHasReplacedTheListedOne(boolean isReportedByCluster) throws Exception {
        HttpServer oldNode = startNode();
        HttpServer newNode = startNode();
        try {
            if (isReportedByCluster) {
                addResponse(
                        oldNode,
                        "/v1/nodes",
                        "{\"version\":2,\"httpUrls\":[\"" + getUrl(oldNode) + "\",\"" + getUrl(newNode) + "\"]}");
            }
            HotshardSourceTask task = startTask(getUrl(oldNode), null);
            assertEquals(2, task.poll().size());
            oldNode.stop(0);
            if (!isReportedByCluster) {
                writeClusterFile(List.of(getUrl(newNode)), null);
            }

            assertEquals(List.of(), task.poll());
            assertEquals(2, task.poll().size());
        } finally {
            oldNode.stop(0);
            newNode.stop(0);
        }
    }

    @Test
    void refusesUnsafeSettings() {
        HotshardSourceConnector connector = new HotshardSourceConnector();

        assertEquals(ExactlyOnceSupport.UNSUPPORTED, connector.exactlyOnceSupport(Map.of()));
        assertEquals(
                ExactlyOnceSupport.UNSUPPORTED, connector.exactlyOnceSupport(Map.of("transaction.boundary", "poll")));
        assertTrue(assertThrows(ConfigException.class, () -> connector.start(createProperties(2)))
                .getMessage()
                .contains("tasks.max=1"));
    }

    private static HttpServer startNode() throws IOException {
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        addResponse(node, "/v1/admin/changes", DELETE + "{\"type\":\"CURSOR\",\"cursor\":\"second\"}\n");
        node.start();
        return node;
    }

    private static void addResponse(HttpServer node, String path, String body) {
        node.createContext(path, exchange -> {
            exchange.getRequestBody().readAllBytes();
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
            exchange.close();
        });
    }

    private static String getUrl(HttpServer node) {
        return "http://127.0.0.1:" + node.getAddress().getPort();
    }

    private Map<String, String> createProperties(int sliceCount) {
        return Map.of(
                "hotshard.cluster.file",
                directory.resolve("cluster.json").toString(),
                "hotshard.tables",
                "holds",
                "hotshard.slice.count",
                String.valueOf(sliceCount),
                "value.converter",
                "org.apache.kafka.connect.storage.StringConverter",
                "topic.prefix",
                "shop");
    }

    private HotshardSourceTask startTask(String nodeUrl, String caCertificate) throws IOException {
        return startTask(List.of(nodeUrl), caCertificate);
    }

    private void writeClusterFile(List<String> nodeUrls, String caCertificate) throws IOException {
        ObjectNode cluster =
                new ObjectMapper().createObjectNode().put("token", "secret").put("caCertificate", caCertificate);
        nodeUrls.forEach(url -> cluster.withArrayProperty("nodes").addObject().put("httpUrl", url));
        Files.writeString(directory.resolve("cluster.json"), cluster.toString());
    }

    private HotshardSourceTask startTask(List<String> nodeUrls, String caCertificate) throws IOException {
        writeClusterFile(nodeUrls, caCertificate);
        HotshardSourceTask task = new HotshardSourceTask();
        task.initialize(
                new StoredCursorContext(partition -> partition.equals(Map.of("slice", "0/1")) ? storedOffset : null));
        task.start(createProperties(1));
        return task;
    }

    private record StoredCursorContext(
            Function<Object, Map<String, Object>> offsetLookup, TransactionContext transactionContext)
            implements SourceTaskContext, OffsetStorageReader {
        StoredCursorContext(Function<Object, Map<String, Object>> offsetLookup) {
            this(offsetLookup, null);
        }

        @Override
        public OffsetStorageReader offsetStorageReader() {
            return this;
        }

        @Override
        public <T> Map<String, Object> offset(Map<String, T> partition) {
            return offsetLookup.apply(partition);
        }

        @Override
        public <T> Map<Map<String, T>, Map<String, Object>> offsets(Collection<Map<String, T>> partitions) {
            Map<Map<String, T>, Map<String, Object>> offsets = new HashMap<>();
            partitions.forEach(partition -> offsets.put(partition, offset(partition)));
            return offsets;
        }

        @Override
        public Map<String, String> configs() {
            throw new UnsupportedOperationException();
        }

        @Override
        public PluginMetrics pluginMetrics() {
            throw new UnsupportedOperationException();
        }
    }
}
