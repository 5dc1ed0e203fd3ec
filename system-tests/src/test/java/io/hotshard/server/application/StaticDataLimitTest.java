package io.hotshard.server.application;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.protocol.json.RecordJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Functions that accumulate data in static fields. */
final class StaticDataLimitTest {
    private static final long MAX_GROWTH_BYTES = 1 << 20;
    private static final CounterJar JAR = CounterJar.BASE
            .replaceCode("public enum Color", """
                    static final long[] PRICES = new long[1 << 20];
                    static final Map<Long, byte[]> IMAGES = new HashMap<>();
                    static final Set<Long> IDS = java.util.concurrent.ConcurrentHashMap.newKeySet();
                    static class History { final List<String> lines = new ArrayList<>(); }
                    static final History HISTORY = new History();
                    static String text = "";
                    public enum Color""")
            .addFunction("readPrice", "if (PRICES[0] != 0) throw new IllegalStateException();");

    @TempDir
    private Path directory;

    private LoadedApplication application;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "for (long key = 0; key < 1000; key++) IMAGES.put(key, new byte[2000]);",
                "for (long key = 0; key < 50_000; key++) IDS.add(key);",
                "for (long key = 0; key < 1000; key++) HISTORY.lines.add(\"x\".repeat(2000));",
                "text += \"x\".repeat(2_000_000);"
            })
    void failsOnlyTheFunctionThatUsesTheGrownField(String statements) throws IOException {
        loadAndGrow(statements);
        enforceLimit(false);
        assertEquals(Result.ok(), executeFunction("grow"));

        enforceLimit(true);

        ResourceLimitError error = assertThrows(ResourceLimitError.class, () -> executeFunction("grow"));
        assertTrue(error.getMessage().startsWith("static field Counters."), error.getMessage());
        assertEquals(Result.ok(), executeFunction("readPrice"));
    }

    @Test
    void countsSharedObjectOnce() throws IOException {
        loadAndGrow("byte[] image = new byte[100_000]; for (long key = 0; key < 1000; key++) IMAGES.put(key, image);");

        enforceLimit(true);

        assertEquals(Result.ok(), executeFunction("grow"));
    }

    @Test
    void loadsMethodThatHasNoRoomForTheChecks() throws IOException {
        loadAndGrow("IMAGES.size();".repeat(7000));

        assertEquals(Result.ok(), executeFunction("grow"));
    }

    private void loadAndGrow(String statements) throws IOException {
        application = LoadedApplication.loadJar(
                Files.readAllBytes(JAR.addFunction("grow", statements).buildJar(directory)), 0);
        executeFunction("grow");
    }

    private void enforceLimit(boolean isHeapFull) {
        var loader =
                (ApplicationClassLoader) application.application().getClass().getClassLoader();
        StaticDataLimit.enforceLimit(loader.getStaticFields(), MAX_GROWTH_BYTES, () -> isHeapFull);
    }

    private Result<?> executeFunction(String name) {
        return executeBody(application.catalog().findFunction(name));
    }

    private static <A extends Record> Result<?> executeBody(TransactionFunction<A, ?> function) {
        return function.getBody().execute(null, RecordJson.parseRecord(function.getArgumentType(), "{\"id\": 1}"));
    }
}
