import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.hotshard.api.RequestId;
import io.hotshard.client.ClusterFile;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.NodeHttpClient;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Three server processes of the release. They use no TLS, whose certificates would expire. */
final class ReleaseCluster implements AutoCloseable {
    static final ObjectMapper MAPPER = new ObjectMapper();

    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    /** The smallest files, and the longest retention: 34 years. */
    private static final List<String> SETTINGS = List.of(
            "warmUpMs=0",
            "eventLoopCount=1",
            "controlPollIntervalMs=200",
            "logSegmentBytes=65536",
            "minCheckpointIntervalBytes=65536",
            "resultMemoryBytes=1048576",
            "resultRetentionMs=" + (1L << 40));

    static final String RELEASE = System.getProperty("release");

    /** The first release has no backups, and keeps scheduled calls that failed in a table of their own. */
    static final boolean IS_FIRST_RELEASE = RELEASE.equals("b3c411d");

    final Path directory;
    final ClusterFile file;
    final AdminClient admin;

    private final String launcher;
    private final NodeHttpClient http;
    private final List<Process> processes = new ArrayList<>();
    private final AtomicLong requestCount = new AtomicLong();

    ReleaseCluster(String launcher, int basePort, Path directory, String... initOptions) throws Exception {
        this.launcher = launcher;
        this.directory = directory;
        List<String> command = new ArrayList<>(List.of(launcher, "init", "--directory=" + directory));
        command.add("--hosts=127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d".formatted(basePort, basePort + 2, basePort + 4));
        Stream.concat(SETTINGS.stream().map("--set="::concat), Stream.of(initOptions))
                .forEach(command::add);
        if (RELEASE.equals("bff32d59")) {
            command.add("--set=faultInjection=1");
        }
        runCommand(command);
        file = ClusterFile.readFile(directory.resolve("cluster.json"));
        admin = new AdminClient(file);
        http = new NodeHttpClient(file, file.token(), TIMEOUT);
    }

    void startNodes() throws IOException {
        startProcesses();
        admin.waitUntilHealthy(TIMEOUT);
    }

    /** Starts nodes whose shard 1 lacks history, and repeats recover until the other shards have reported that. */
    void startAndRecover() throws Exception {
        startProcesses();
        ProcessBuilder recover = new ProcessBuilder(
                        launcher, "recover", "--cluster=" + directory.resolve("cluster.json"), "--shard=1", "--accept-data-loss")
                .inheritIO();
        long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
        while (recover.start().waitFor() != 0) {
            if (System.nanoTime() - deadlineNs > 0) {
                throw new IOException(recover.command() + " failed");
            }
        }
        admin.waitUntilHealthy(TIMEOUT);
    }

    private void startProcesses() throws IOException {
        for (ClusterFile.Node node : file.nodes()) {
            processes.add(new ProcessBuilder(launcher, "server", "--config=" + directory.resolve("node-" + node.id()))
                    .inheritIO()
                    .start());
        }
    }

    void runBackupCommand(String commandName, Path backupDirectory) throws Exception {
        runCommand(List.of(
                launcher,
                commandName,
                "--cluster=" + directory.resolve("cluster.json"),
                "--directory=" + backupDirectory));
    }

    /** Returns the standard output of a command that takes the cluster file. */
    String readOutput(String... arguments) throws Exception {
        Process process = startCommand(arguments);
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.waitFor() != 0) {
            throw new IOException(List.of(arguments) + " failed");
        }
        return output;
    }

    Process startCommand(String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(launcher));
        command.addAll(List.of(arguments));
        command.add("--cluster=" + directory.resolve("cluster.json"));
        return new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    }

    /** Returns a cursor from which a whole snapshot of table follows. */
    String readSnapshotCursor(String table) throws IOException {
        String body = "{\"tables\": [\"" + table + "\"], \"snapshotCursorOnly\": true}";
        byte[] response = new NodeHttpClient(file, file.adminToken(), TIMEOUT)
                .sendPostOnce(file.getNode(0), "/v1/admin/changes", Map.of(), body)
                .requireOk()
                .body();
        return MAPPER.readTree(response).required("cursor").asText();
    }

    /** Makes the nodes start at cluster version 1, as those of an earlier release do until an upgrade is finalized. */
    void removeInitialVersion() throws IOException {
        for (ClusterFile.Node node : file.nodes()) {
            Path configFile = directory.resolve("node-" + node.id() + "/node.json");
            ObjectNode config = (ObjectNode) MAPPER.readTree(configFile.toFile());
            config.withObjectProperty("cluster").remove("initialVersion");
            MAPPER.writeValue(configFile.toFile(), config);
        }
    }

    void signalNode(int nodeId, String signalName) throws Exception {
        runCommand(List.of("bash", "-c", "kill -" + signalName + " " + processes.get(nodeId).pid()));
    }

    void waitForExits(int nodeCount) throws Exception {
        long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
        while (processes.stream().filter(process -> !process.isAlive()).count() < nodeCount) {
            if (System.nanoTime() - deadlineNs > 0) {
                throw new IOException("fewer than nodeCount=" + nodeCount + " nodes have exited");
            }
            Thread.sleep(100);
        }
    }

    void killNodes() {
        processes.forEach(Process::destroyForcibly);
        processes.forEach(process -> process.onExit().join());
        processes.clear();
    }

    /** Returns the call with its response. argumentsFormat is JSON with single quotes. */
    ObjectNode callFunction(String function, String argumentsFormat, Object... values) throws IOException {
        String arguments = argumentsFormat.replace('\'', '"').formatted(values);
        // Unlike random bits, a counter is compressible.
        String requestId = RequestId.create(System.currentTimeMillis(), () -> requestCount.addAndGet(4))
                .toString();
        byte[] response = http.sendPostOnce(
                        file.getNode(0), "/v1/functions/" + function, Map.of("Idempotency-Key", requestId), arguments)
                .requireOk()
                .body();
        ObjectNode call = MAPPER.createObjectNode().put("function", function).put("requestId", requestId);
        call.set("arguments", MAPPER.readTree(arguments));
        return call.set("response", MAPPER.readTree(response));
    }

    /** Repeats the request while it times out, as large ones do on a slow disk. */
    void callWithRetries(String function, String argumentsFormat, Object... values) throws IOException {
        String arguments = argumentsFormat.replace('\'', '"').formatted(values);
        Map<String, String> headers = Map.of("Idempotency-Key", RequestId.generate().toString());
        NodeHttpClient.Response response;
        do {
            response = http.sendPostOnce(file.getNode(0), "/v1/functions/" + function, headers, arguments);
        } while (response.statusCode() == HttpURLConnection.HTTP_GATEWAY_TIMEOUT);
        response.requireOk();
    }

    @Override
    public void close() {
        killNodes();
    }

    static void runCommand(List<String> command) throws Exception {
        if (new ProcessBuilder(command).inheritIO().start().waitFor() != 0) {
            throw new IOException(command + " failed");
        }
    }
}
