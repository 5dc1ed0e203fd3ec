package io.hotshard.api.schema;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compiles a constructor for each pair of an expression and a statement, and compares its analysis with its execution. */
final class ArrayFlowAnalysisTest {
    private static final String HELPERS = """
            import java.nio.ByteBuffer;
            import java.nio.charset.StandardCharsets;
            import java.util.*;
            import java.util.function.*;

            public class Shapes {
                static byte[] shared;
                record Holder(byte[] bytes) {}
                static class Visitor { void visit(byte[] bytes) {} }
                static class Writer extends Visitor { void visit(byte[] bytes) { bytes[0] = 0; } }
                static class Base { static void clearInherited(byte[] bytes) { bytes[0] = 0; } }
                static class Derived extends Base {}
                static int getIndex() { return 3; }
                static byte[] getFirst(long number, byte[] first, byte[] second) { return first; }
                static byte[] copyBytes(byte[] bytes) { return bytes.clone(); }
                static void clearFirst(byte[] first, double number, byte[] second) { first[0] = second[1]; }
                static void clearFrom(byte[] bytes, int index) { if (index < 4) { clearFrom(bytes, index + 1); bytes[index] = 0; } }
                static byte[] swapBytes(byte[] first, byte[] second, int count) { return count == 0 ? first : swapBytes(second, first, count - 1); }
                static byte[] shareBytes(byte[] bytes) { shared = bytes; return shared; }
            """;

    /** Each evaluates to address, and the analysis can follow it. */
    private static final List<String> ALIASES = List.of(
            "address",
            "(alias = address)",
            "(id > 0 ? address : new byte[4])",
            "(id < 0 ? null : address)",
            "((byte[]) (Object) address)",
            "((Object) address instanceof byte[] matched ? matched : null)",
            "Objects.requireNonNull(address, \"address\")",
            "Objects.requireNonNullElse(null, address)",
            "getFirst(id, address, null)",
            "(switch ((int) id) { case 1 -> address; default -> new byte[4]; })");

    /** Each evaluates to address by a route that the analysis does not follow. */
    private static final List<String> ESCAPES = List.of(
            "shareBytes(address)",
            "swapBytes(new byte[4], address, 3)",
            "new Holder(address).bytes()",
            "new byte[][] {address}[0]",
            "List.of(address).get(0)",
            "ByteBuffer.wrap(address).array()",
            "((Supplier<byte[]>) Optional.of(address)::get).get()");

    private static final List<String> COPIES = List.of(
            "address.clone()",
            "Arrays.copyOf(address, 4)",
            "Arrays.copyOfRange(address, 0, getIndex() + 1)",
            "copyBytes(address)",
            "getFirst(id, new byte[4], address)");

    private static final List<String> WRITES = List.of(
            "@[3] = 0;",
            "@[getIndex()] = 0;",
            "@[new int[] {1}[0]]++;",
            "Arrays.fill(@, getIndex(), 4, (byte) 0);",
            "Arrays.sort(@);",
            "System.arraycopy(new byte[4], 0, @, 0, 4);",
            "ByteBuffer.wrap(@).putInt(0);",
            "ByteBuffer.allocate(4).get(@);",
            "clearFirst(@, 1.5, new byte[4]);",
            "clearFrom(@, 0);",
            "Derived.clearInherited(@);",
            "Visitor visitor = new Writer(); visitor.visit(@);",
            "byte[] captured = @; Runnable task = () -> captured[0] = 0; task.run();",
            "byte[] last = new byte[4]; for (int index = 0; index < 2; index++) { last[0] = 0; last = @; }",
            "byte[] last = null; try { last = @; throw new Error(); } catch (Error e) { last[0] = 0; }");

    private static final List<String> READS = List.of(
            "Objects.requireNonNull(@);",
            "if (@ == null) throw new Error();",
            "if (@.length != 4) throw new Error(\"length=\" + address.length);",
            "if (@[getIndex()] < 0) throw new Error(Arrays.toString(address));",
            "for (byte element : @) { if (element < 0) throw new Error(); }",
            "Arrays.equals(@, new byte[4]);",
            "new String(@, 0, getIndex(), StandardCharsets.UTF_8).trim();",
            "new java.math.BigInteger(1, @);",
            "HexFormat.of().formatHex(@);",
            "ByteBuffer.wrap(@).getInt();",
            "System.arraycopy(@, 0, new byte[4], 0, 4);",
            "clearFirst(new byte[4], 1.5, @);");

    @TempDir
    private Path directory;

    @Test
    void reportsEachConstructorThatChangesItsArray() throws Exception {
        List<String> expressions =
                Stream.concat(ALIASES.stream(), ESCAPES.stream()).toList();
        assertEffects(combineCode(expressions, WRITES), true);
    }

    @Test
    void acceptsConstructorsThatReadTheirArray() throws Exception {
        assertEffects(combineCode(ALIASES, READS), false);
    }

    @Test
    void acceptsConstructorsThatChangeACopy() throws Exception {
        assertEffects(combineCode(COPIES, WRITES), false);
    }

    @Test
    @SuppressWarnings({"UnusedMethod", "ArrayRecordComponent"}) // The constructors are only analyzed.
    void followsArraysThroughRecordsAndLists() {
        record Key(String name, byte[] bytes) {}
        record Reading(Key key, List<byte[]> parts) {
            Reading {
                assertNotEquals(key.name().length(), key.bytes()[0] + parts.size());
                for (byte[] part : parts) {
                    assertNotEquals(0, part.length);
                }
            }
        }
        record Writing(Key key, List<byte[]> parts) {
            Writing {
                for (byte[] part : parts) {
                    part[0] = 0;
                }
            }
        }
        record WritingField(Key key) {
            WritingField(Key key) {
                this.key = key;
                clearKey();
            }

            void clearKey() {
                key.bytes()[0] = 0;
            }
        }
        List<Class<?>> types = List.of(Reading.class, Writing.class, WritingField.class);

        assertEquals(
                List.of(false, true, true),
                types.stream().map(ConstructorAnalysis::mayChangeValues).toList());
        assertEquals(
                List.of(false, false, true),
                types.stream()
                        .map(type -> ConstructorAnalysis.mayChangeArray(type, List.of("key", "bytes")))
                        .toList());
    }

    @Test
    @SuppressWarnings("ArrayRecordComponent")
    void reportsChangeByRecordThatImplementsJdkInterface() {
        record Counter(byte[] bytes) implements Iterator<Byte> {
            @Override
            public boolean hasNext() {
                return true;
            }

            @Override
            public Byte next() {
                return bytes[0]++;
            }
        }
        record Advancing(Counter counter) {
            Advancing {
                Iterator<Byte> iterator = counter;
                iterator.next();
            }
        }

        assertEquals(1, new Advancing(new Counter(new byte[1])).counter().bytes()[0]);
        assertTrue(ConstructorAnalysis.mayChangeArray(Advancing.class, List.of("counter", "bytes")));
    }

    private static List<String> combineCode(List<String> expressions, List<String> statements) {
        return expressions.stream()
                .flatMap(expression ->
                        statements.stream().map(statement -> statement.replace("@", "(" + expression + ")")))
                .toList();
    }

    private void assertEffects(List<String> bodies, boolean expectsChange) throws Exception {
        List<String> misjudgedBodies = new ArrayList<>();
        try (URLClassLoader loader = compileRecords(bodies)) {
            for (int index = 0; index < bodies.size(); index++) {
                Class<?> type = loader.loadClass("Shapes$Shape" + index);
                byte[] original = {4, 3, 2, 1};
                byte[] address = original.clone();
                type.getConstructor(long.class, byte[].class).newInstance(1L, address);

                assertEquals(expectsChange, !Arrays.equals(original, address), bodies.get(index));
                if (ConstructorAnalysis.mayChangeArray(type, List.of("address")) != expectsChange
                        || ConstructorAnalysis.mayChangeValues(type) != expectsChange) {
                    misjudgedBodies.add(bodies.get(index));
                }
            }
        }
        assertEquals(List.of(), misjudgedBodies);
    }

    private URLClassLoader compileRecords(List<String> bodies) throws IOException {
        StringBuilder source = new StringBuilder(HELPERS);
        for (int index = 0; index < bodies.size(); index++) {
            source.append("public record Shape%d(long id, byte[] address) { public Shape%d { byte[] alias; %s } }\n"
                    .formatted(index, index, bodies.get(index)));
        }
        Path file = Files.writeString(directory.resolve("Shapes.java"), source.append('}'));
        assertEquals(0, ToolProvider.getSystemJavaCompiler().run(null, null, null, "-proc:none", file.toString()));
        return new URLClassLoader(new URL[] {directory.toUri().toURL()});
    }
}
