import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.hotshard.api.Application;
import io.hotshard.api.RequestId;
import io.hotshard.api.TransactionFunction;
import io.hotshard.client.HotshardClient;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ServiceLoader;

/** Calls the release's functions, and collects its answers as expected.json. ReleasedCluster describes that file. */
abstract class CallRecorder {
    interface LaterCalls {
        void recordCalls() throws IOException;
    }

    final ReleaseCluster cluster;
    final ObjectNode expected = ReleaseCluster.MAPPER.createObjectNode();

    CallRecorder(ReleaseCluster cluster) {
        this.cluster = cluster;
    }

    /** Adds an HTTP call to a list of expected.json, and returns its response. */
    final ObjectNode recordCall(String listName, String function, String argumentsFormat, Object... values)
            throws IOException {
        ObjectNode call = cluster.callFunction(function, argumentsFormat, values);
        if (!listName.equals("retries")) {
            call.remove("requestId");
        }
        expected.withArrayProperty(listName).add(call);
        return call.withObjectProperty("response");
    }

    /** Adds a call of a Java client to javaRetries. Its declarations are from jarName, or ticketing's if that is null. */
    final void recordJavaCall(String jarName, String function, String argumentsFormat, Object... values)
            throws IOException {
        URL[] classPath = jarName == null
                ? new URL[0]
                : new URL[] {cluster.directory.resolve(jarName).toUri().toURL()};
        JsonNode arguments = ReleaseCluster.MAPPER.readTree(
                argumentsFormat.replace('\'', '"').formatted(values));
        RequestId requestId = RequestId.generate();
        try (URLClassLoader loader = new URLClassLoader(classPath)) {
            TransactionFunction<?, ?> declaration =
                    ServiceLoader.load(Application.class, loader).stream().toList().getLast().get().getFunctions().stream()
                            .filter(candidate -> candidate.getName().equals(function))
                            .findFirst()
                            .orElseThrow();
            expected.withArrayProperty("javaRetries")
                    .addObject()
                    .put("jarName", jarName)
                    .put("function", function)
                    .put("requestId", requestId.toString())
                    .put("result", callFunction(declaration, arguments, requestId))
                    .set("arguments", arguments);
        }
    }

    /** Takes a backup, kills the idle nodes and archives both. The release then continues with laterCalls, if any. */
    final void archiveIdleCluster(Path archive, LaterCalls laterCalls) throws Exception {
        cluster.runBackupCommand("backup", cluster.directory.resolve("backup"));
        cluster.killNodes();
        Files.deleteIfExists(archive);
        Fixture.runTool("jar", "--create", "--no-manifest", "--file", archive, "-C", cluster.directory, ".");
        if (laterCalls != null) {
            cluster.startNodes();
            laterCalls.recordCalls();
        }
        ReleaseCluster.MAPPER.writeValue(cluster.directory.resolve("expected.json").toFile(), expected);
        Fixture.runTool("jar", "--update", "--no-manifest", "--file", archive, "-C", cluster.directory, "expected.json");
    }

    private <A extends Record> String callFunction(
            TransactionFunction<A, ?> function, JsonNode arguments, RequestId requestId) throws IOException {
        try (HotshardClient client = HotshardClient.connect(cluster.file)) {
            return client.call(function, ReleaseCluster.MAPPER.treeToValue(arguments, function.getArgumentType()), requestId)
                    .toString();
        }
    }
}
