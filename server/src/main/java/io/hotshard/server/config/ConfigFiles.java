package io.hotshard.server.config;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.hotshard.protocol.json.StrictJson;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads and writes configuration files. They hold secrets, so only their owner can read them. */
public final class ConfigFiles {
    private static final String ROOT_PROBLEM = "the file must hold one JSON object and nothing else";
    private static final ObjectMapper MAPPER = StrictJson.createMapperBuilder()
            .enable(SerializationFeature.INDENT_OUTPUT)
            .visibility(PropertyAccessor.FIELD, Visibility.ANY)
            .visibility(PropertyAccessor.GETTER, Visibility.NONE)
            .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
            .defaultPropertyInclusion(JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, null))
            .build();

    private ConfigFiles() {}

    /** Reads a record or an ObjectNode. A ConfigurationException names the file and the key. */
    public static <T> T readJson(Path file, Class<T> type) throws IOException {
        return parseJson(file, Files.readAllBytes(file), type);
    }

    /** file only names the source of json in errors. */
    static <T> T parseJson(Path file, byte[] json, Class<T> type) throws IOException {
        try {
            T value = MAPPER.readValue(json, type);
            if (value == null) {
                throw new ConfigurationException(file + ": " + ROOT_PROBLEM);
            }
            return value;
        } catch (JacksonException e) {
            throw new ConfigurationException(file + ": " + describeLocation(e) + describeProblem(e), e);
        }
    }

    static ObjectNode convertToTree(Record value) {
        return MAPPER.valueToTree(value);
    }

    public static void writeJson(Path file, Object value) throws IOException {
        writeText(file, MAPPER.writeValueAsString(value) + "\n");
    }

    public static void writeText(Path file, String text) throws IOException {
        writeBytes(file, text.getBytes(StandardCharsets.UTF_8));
    }

    /** Replaces file atomically and durably. */
    public static void writeBytes(Path file, byte[] content) throws IOException {
        Path directory = file.toAbsolutePath().resolveSibling(".");
        Path temporaryFile = Files.createTempFile(directory, "config", ".tmp");
        try {
            Files.write(temporaryFile, content);
            syncPath(temporaryFile);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
        syncPath(directory);
    }

    /** Creates directory durably, or accepts an existing one that is empty. */
    static void createEmptyDirectory(Path directory) throws IOException {
        PrivateFiles.createDirectories(directory);
        try (Stream<Path> entries = Files.list(directory)) {
            if (entries.anyMatch(entry -> !entry.endsWith(ClusterDirectoryLock.FILE_NAME))) {
                throw new ConfigurationException("directory " + directory + " is not empty; give a new or empty one");
            }
        }
    }

    /** Makes the content of a file, or the entries of a directory, durable. */
    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    private static String describeLocation(JacksonException error) {
        if (error instanceof JsonMappingException mapping && !mapping.getPath().isEmpty()) {
            return mapping.getPath().stream()
                    .map(step -> step.getFieldName() != null ? step.getFieldName() : String.valueOf(step.getIndex()))
                    .collect(Collectors.joining(".", "key ", ": "));
        }
        boolean located = error.getLocation() != null && !(error.getCause() instanceof ConfigurationException);
        return located ? "line " + error.getLocation().getLineNr() + ": " : "";
    }

    private static String describeProblem(JacksonException error) {
        if (error.getCause() instanceof ConfigurationException cause) {
            return String.valueOf(cause.getMessage());
        }
        if (error instanceof UnrecognizedPropertyException unknown) {
            return "unknown key; use one of " + unknown.getKnownPropertyIds();
        }
        if (error instanceof MismatchedInputException mismatch && mismatch.getTargetType() != null) {
            return mismatch.getPath().isEmpty() ? ROOT_PROBLEM : "must be " + describeType(mismatch.getTargetType());
        }
        // The parser's other messages quote the input, which can be a secret.
        return error.getOriginalMessage().startsWith("Duplicate field") ? error.getOriginalMessage() : "invalid JSON";
    }

    private static String describeType(Class<?> type) {
        if (type.isEnum()) {
            return "one of " + Arrays.toString(type.getEnumConstants());
        }
        if (type == int.class || type == long.class || type == Integer.class || type == Long.class) {
            return "an integer";
        }
        if (type.isRecord() || Map.class.isAssignableFrom(type)) {
            return "an object";
        }
        return List.class.isAssignableFrom(type)
                ? "an array"
                : "a " + type.getSimpleName().toLowerCase(Locale.ROOT);
    }
}
