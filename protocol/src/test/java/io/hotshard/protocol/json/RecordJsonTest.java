package io.hotshard.protocol.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.hotshard.api.Empty;
import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.OpaqueId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.schema.FunctionSignature;
import io.hotshard.api.schema.Schema;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecordJsonTest {
    enum Color {
        RED,
        GREEN
    }

    record Item(int count) {
        Item {
            if (count < 0) {
                throw new InvalidArgumentException("count=" + count + " is negative");
            }
        }
    }

    record Sample(
            long id,
            @Nullable Boolean flag,
            @Nullable Double ratio,
            @Nullable String text,
            @Nullable Color color,
            byte @Nullable [] bytes,
            int @Nullable [] ints,
            long @Nullable [] longs,
            @Nullable List<Item> items,
            @OpaqueId @Nullable Long token) {}

    record Account(String iban) {
        @Override
        public String iban() {
            return "****";
        }
    }

    enum Answer {
        OK
    }

    @Test
    void writesFieldsAndNotWhatAccessorsReturn() {
        assertEquals(
                "{\"iban\":\"DE89\"}",
                new String(RecordJson.formatRecord(new Account("DE89")), StandardCharsets.UTF_8));
    }

    @Test
    void keepsTheSignOfZeroOnlyInADouble() {
        Sample sample = RecordJson.parseRecord(Sample.class, "{\"id\":-0,\"ratio\":-0}");
        assertEquals(0, sample.id());
        assertEquals(Double.valueOf(-0.0), sample.ratio());
    }

    @Test
    void distinguishesRejectionNamedOkFromSuccess() {
        TransactionFunction<Empty, Empty> function = TransactionFunction.define("ask", Empty.class, Empty.class)
                .homeIn(PartitionKind.define("question"), empty -> 0)
                .rejectWith(Answer.class)
                .reads((context, empty) -> Result.ok());
        Result<Empty> rejection = Result.reject(Answer.OK);
        byte[] json = RecordJson.formatResult(describeFunction(function), new ByteReader(new byte[] {1}));
        assertEquals("{\"status\":\"REJECTED:OK\"}", new String(json, StandardCharsets.UTF_8));
        assertEquals(
                rejection,
                RecordJson.resultFromTree(
                        function, JsonNodeFactory.instance.objectNode().put("status", rejection.getStatus())));
    }

    @Test
    void roundTripsEveryComponentType() {
        String json = """
                {"id":-9223372036854775808,"flag":true,"ratio":0.5,"text":"Zürich\\n","color":"GREEN","bytes":"AP8=",\
                "ints":[1,-2],"longs":[9007199254740993],"items":[{"count":3}],"token":"00000000000000ff"}""";
        Sample sample = RecordJson.parseRecord(Sample.class, json);
        assertEquals(255L, sample.token());
        assertArrayEquals(new byte[] {0, -1}, sample.bytes());
        assertEquals(json, new String(RecordJson.formatRecord(sample), UTF_8));
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"id\":1}", """
            "id":-9,"flag":true,"ratio":"NaN","text":"Zürich","color":"GREEN","bytes":"AP8=","ints":[1,-2],\
            "longs":[9007199254740993],"items":[{"count":3},{"count":0}],"token":"00000000000000ff"}"""})
    void formatsBinaryResultOfEveryComponentType(String fields) {
        TransactionFunction<Sample, Sample> function = TransactionFunction.define("echo", Sample.class, Sample.class)
                .homeIn(PartitionKind.define("sample"), Sample::id)
                .reads((context, sample) -> Result.ok(sample));
        ByteWriter result = new ByteWriter();
        function.getResultCodec().encode(Result.ok(RecordJson.parseRecord(Sample.class, "{" + fields)), result);

        byte[] json = RecordJson.formatResult(describeFunction(function), new ByteReader(result.toByteArray()));

        assertEquals("{\"status\":\"OK\"," + fields, new String(json, UTF_8));
    }

    @Test
    void acceptsByteOrderMarkAndLongAsStringAndOmitsNulls() {
        Sample sample =
                RecordJson.parseRecord(Sample.class, "\uFEFF{\"id\": \"9223372036854775807\", \"text\": null}\n");
        assertEquals("{\"id\":9223372036854775807}", new String(RecordJson.formatRecord(sample), UTF_8));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "unknown", "255", "00000000000000FF", "+0000000000000ff"})
    void readsUnissuedOpaqueIdAsZero(String text) {
        assertEquals(
                0L,
                RecordJson.parseRecord(Sample.class, "{\"id\":1,\"token\":\"" + text + "\"}")
                        .token());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ``                                       | empty
            []                                       | must be an object
            null                                     | must be an object
            {}                                       | id is required but missing
            {"id":null}                              | id is required but null
            {"id":1,"other":2}                       | other is an unknown field
            {"id":1,"id":2}                          | Duplicate field 'id'
            {"id":1} {}                              | trailing content
            {"id":1} x                               | malformed JSON
            {"id":1,"ints":[1,}                      | malformed JSON at /ints
            {"id":1.5}                               | id must be a 64-bit integer
            {"id":1e3}                               | id must be a 64-bit integer
            {"id":9223372036854775808}               | id must be a 64-bit integer
            {"id":"9223372036854775808"}             | id must be a 64-bit integer
            {"id":"+1"}                              | id must be a 64-bit integer
            {"id":true}                              | id must be a 64-bit integer
            {"id":1,"flag":1}                        | flag must be true or false
            {"id":1,"ratio":1e999}                   | ratio must be a 64-bit floating-point number
            {"id":1,"text":5}                        | text must be a string
            {"id":1,"text":"\\ud800"}                | text contains an unpaired surrogate
            {"id":1,"color":"BLUE"}                  | color must be one of [RED, GREEN]
            {"id":1,"bytes":"%"}                     | bytes must be Base64
            {"id":1,"ints":1}                        | ints must be an array
            {"id":1,"ints":[1,2147483648]}           | ints[1] must be a 32-bit integer
            {"id":1,"longs":[null]}                  | longs[0] must be a 64-bit integer
            {"id":1,"items":[null]}                  | items[0] is required
            {"id":1,"items":[{"count":1},{}]}        | items[1].count is required
            {"id":1,"items":[{"count":-1}]}          | items[0]: count=-1 is negative
            {"id":1,"items":[{"count":1},[2]]}       | items[1] must be an object, not [2]
            {"id":1,"items":[{"count":{"a":1}}]}     | items[0].count must be a 32-bit integer, not {"a":1}
            {"id":1,"items":[{"size":1}]}            | items[0].size is an unknown field; the fields are [count]
            {"id":1,"text":null,"text":"a"}          | Duplicate field 'text'
            {"id":1,"ints":[1                        | malformed JSON at /ints
            {"id":1,"token":255}                     | token must be a string
            """)
    void namesCauseOfInvalidInput(String json, String expectedText) {
        assertErrorContains(json, expectedText);
    }

    @Test
    void acceptsSurrogatePair() {
        assertEquals(
                "\uD83C\uDFAB",
                RecordJson.parseRecord(Sample.class, "{\"id\":1,\"text\":\"\uD83C\uDFAB\"}")
                        .text());
    }

    @Test
    void abbreviatesQuotedTextBetweenCodePoints() {
        String prefix = "x".repeat(79);
        assertErrorContains("{\"" + prefix + "\uD83C\uDFAB\":1}", prefix + "...");
    }

    @Test
    void rejectsDeepNesting() {
        assertErrorContains("{\"ints\":" + "[".repeat(100_000), "nesting depth");
    }

    @Test
    void throwsOnlyInvalidArgumentExceptionForCorruptInput() {
        SplittableRandom random = new SplittableRandom(1);
        int failureCount = 0;
        for (int trial = 0; trial < 5_000; trial++) {
            byte[] json = "{\"id\":12,\"text\":\"é\",\"items\":[{\"count\":3}]}".getBytes(UTF_8);
            for (int i = random.nextInt(3); i >= 0; i--) {
                json[random.nextInt(json.length)] = (byte) (random.nextBoolean() ? 0 : random.nextInt());
            }
            try {
                RecordJson.parseRecord(Sample.class, json);
            } catch (InvalidArgumentException e) {
                failureCount++;
            }
        }
        assertTrue(failureCount > 4_000, "failureCount=" + failureCount);
    }

    @Test
    void convertsResultsInBothDirections() {
        TransactionFunction<Item, Item> function = TransactionFunction.define("echo", Item.class, Item.class)
                .homeIn(PartitionKind.define("item"), Item::count)
                .rejectWith(Color.class)
                .reads((context, item) -> Result.ok(item));
        Map<String, Result<Item>> resultsByJson = Map.of(
                "{\"status\":\"OK\",\"count\":2}",
                Result.ok(new Item(2)),
                "{\"status\":\"RED\"}",
                Result.reject(Color.RED));
        resultsByJson.forEach((json, result) -> {
            assertEquals(json, new String(RecordJson.formatResult(result), UTF_8));
            assertEquals(result, RecordJson.parseResult(function, json.getBytes(UTF_8)));
        });
        assertThrows(InvalidArgumentException.class, () -> RecordJson.parseResult(function, "{}".getBytes(UTF_8)));
    }

    private static void assertErrorContains(String json, String expectedText) {
        String message = assertThrows(InvalidArgumentException.class, () -> RecordJson.parseRecord(Sample.class, json))
                .getMessage();
        assertTrue(message.contains(expectedText), message);
    }

    private static FunctionSignature.Version describeFunction(TransactionFunction<?, ?> function) {
        Schema schema = Schema.describeDeclarations(List.of(), List.of(function), null);
        return FunctionSignature.mergeDeclarations(function, schema.functions())
                .versions()
                .get(0);
    }
}
