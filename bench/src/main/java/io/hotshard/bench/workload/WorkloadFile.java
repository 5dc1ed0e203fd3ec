package io.hotshard.bench.workload;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.hotshard.client.core.ClientOptions;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/** The JSON of a workload, which options can edit before it is validated. Errors are IllegalArgumentException. */
public final class WorkloadFile {
    public static final List<String> BUILT_IN_NAMES = List.of(
            "onsale",
            "churn",
            "double-churn",
            "tour",
            "sellout",
            "sales",
            "overload",
            "long-overload",
            "background",
            "transfers");

    /** Under "workload", the defaults of the root; under the name of an array, the defaults of its elements. */
    private static final ObjectNode DEFAULTS = readDefaults();

    private final String source;
    private final ObjectNode root;

    private WorkloadFile(String source, ObjectNode root) {
        this.source = source;
        this.root = root;
    }

    /** Reads a built-in workload by its name, or a file by its path. */
    public static WorkloadFile readWorkload(String nameOrPath) {
        ObjectNode root = BUILT_IN_NAMES.contains(nameOrPath) ? readResource(nameOrPath) : readFile(nameOrPath);
        root.putIfAbsent("name", root.textNode(nameOrPath));
        JsonNode background = root.path("background");
        if (background.isTextual() && List.of("standard", "uniform").contains(background.asText())) {
            root.set("background", readResource("standard-background"));
            if (background.asText().equals("uniform")) {
                root.withObject("/background/events").put("skew", 0);
            }
        }
        fillWorkloadDefaults(root);
        return new WorkloadFile(nameOrPath, root);
    }

    public static WorkloadFile copyOf(Workload workload) {
        return new WorkloadFile(workload.name(), Json.MAPPER.valueToTree(workload));
    }

    /** Replaces the value of a dotted key, such as hot.calls.0.weight. */
    public WorkloadFile setValue(String key, Object value) {
        int separatorIndex = key.lastIndexOf('.');
        String parentPointer =
                separatorIndex < 0 ? "" : "/" + key.substring(0, separatorIndex).replace('.', '/');
        if (!(root.at(parentPointer) instanceof ObjectNode parent)) {
            throw new IllegalArgumentException("workload " + source + ": unknown key " + key);
        }
        parent.set(key.substring(separatorIndex + 1), Json.MAPPER.valueToTree(value));
        return this;
    }

    /** Scales the phases so that they last durationSeconds in total, apart from rounding. */
    public WorkloadFile setDuration(int durationSeconds) {
        Ranges.requireRange("duration", durationSeconds, 1, Integer.MAX_VALUE);
        // fault.atSeconds may be valid only for the new duration.
        JsonNode fault = root.remove("fault");
        Workload workload = parseWorkload();
        if (fault != null) {
            root.set("fault", fault);
        }
        double scale = (double) durationSeconds / workload.getDurationSeconds();
        for (int index = 0; index < workload.phases().size(); index++) {
            long seconds = Math.round(workload.phases().get(index).durationSeconds() * scale);
            setValue("phases." + index + ".durationSeconds", Math.max(1, seconds));
        }
        return this;
    }

    public Workload parseWorkload() {
        fillWorkloadDefaults(root);
        try {
            return Json.MAPPER.treeToValue(root, Workload.class);
        } catch (JsonProcessingException exception) {
            throw new IllegalArgumentException("workload " + source + ": " + Json.describeError(exception), exception);
        }
    }

    /** Adds each key that workload lacks, with its default. */
    public static void fillWorkloadDefaults(JsonNode workload) {
        fillDefaults(workload, DEFAULTS.path("workload"));
    }

    private static void fillDefaults(JsonNode node, JsonNode defaults) {
        if (!(node instanceof ObjectNode object)) {
            return;
        }
        defaults.forEachEntry((key, value) -> object.putIfAbsent(key, value.deepCopy()));
        object.forEachEntry((key, value) -> {
            if (value.isArray()) {
                value.forEach(element -> fillDefaults(element, DEFAULTS.path(key)));
            } else {
                fillDefaults(value, defaults.path(key));
            }
        });
    }

    private static ObjectNode readDefaults() {
        ObjectNode defaults = readResource("defaults");
        defaults.withObject("/workload/client")
                .put("maxPendingCalls", ClientOptions.DEFAULT.maxPendingCalls())
                .put("maxCallsPerFrame", ClientOptions.DEFAULT.maxCallsPerFrame())
                .put("hotCallsUseHttp", false)
                .put("batchIntervalUs", ClientOptions.DEFAULT.batchInterval().toNanos() / 1_000);
        return defaults;
    }

    private static ObjectNode readFile(String path) {
        if (!Files.isRegularFile(Path.of(path))) {
            throw new IllegalArgumentException("workload " + path + " is neither a file nor one of " + BUILT_IN_NAMES);
        }
        try {
            if (Json.MAPPER.readTree(Path.of(path).toFile()) instanceof ObjectNode object) {
                return object;
            }
        } catch (IOException exception) {
            throw new IllegalArgumentException("workload " + path + ": " + exception.getMessage(), exception);
        }
        throw new IllegalArgumentException("workload " + path + " is not a JSON object");
    }

    private static ObjectNode readResource(String name) {
        try (InputStream input = Objects.requireNonNull(WorkloadFile.class.getResourceAsStream(name + ".json"), name)) {
            return Json.MAPPER.readValue(input, ObjectNode.class);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
