package io.hotshard.server.deploy;

import static io.hotshard.server.application.CounterJar.BASE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.hotshard.api.Catalog;
import io.hotshard.api.schema.Schema;
import io.hotshard.api.schema.SchemaComparison;
import io.hotshard.server.application.CounterJar;
import io.hotshard.ticketing.TicketingApplication;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SchemaComparisonTest {
    @TempDir
    private static Path directory;

    private static Schema base;
    private static Schema extended;

    @BeforeAll
    static void describeSchemas() throws IOException {
        base = describeJar(BASE);
        extended = describeJar(BASE.appendField("long", "limit", "0")
                .insertCode("arguments", ", @Nullable String note")
                .insertCode("rejections", ", TOO_HIGH")
                .addFunction("reset", ""));
    }

    @Test
    void acceptsAdditionsAndTheirRollback() {
        assertEquals(List.of(), SchemaComparison.findProblems(List.of(base), base, extended, false));
        assertEquals(List.of(), SchemaComparison.findProblems(List.of(base, extended), extended, base, false));
    }

    /** A cluster of the first release stored no schema until its first deploy, so no node can make this check. */
    @Test
    void acceptsBundledApplicationAfterFirstRelease() throws IOException {
        Schema released;
        try (InputStream json = getClass().getResourceAsStream("/released-ticketing-schema.jsonl")) {
            released = new ObjectMapper().readValue(json, Schema.class);
        }
        Schema bundled = ApplicationCode.loadFile(null).application.catalog().getSchema();

        assertEquals(List.of(), SchemaComparison.findProblems(List.of(released), released, bundled, false));
    }

    @Test
    void requiresConfirmationOfRemovalsThatAreNoRollback() {
        assertProblem(
                "function reset is removed", SchemaComparison.findProblems(List.of(extended), extended, base, false));
        assertEquals(List.of(), SchemaComparison.findProblems(List.of(extended), extended, base, true));
    }

    @Test
    void refusesOtherFieldAtIndexOfRolledBackField() throws IOException {
        Schema candidate = describeJar(BASE.appendField("long", "version", "0"));
        assertProblem(
                "table counters field limit would be read as version",
                SchemaComparison.findProblems(List.of(base, extended), base, candidate, true));
    }

    @Test
    void acceptsRollbackPastEnumConstantAndReservesItsIndex() throws IOException {
        Schema withBlue = describeJar(BASE.insertCode("colors", ", BLUE"));
        List<Schema> history = List.of(base, withBlue);

        assertEquals(List.of(), SchemaComparison.findProblems(List.of(base), base, withBlue, false));
        assertEquals(List.of(), SchemaComparison.findProblems(history, withBlue, base, false));
        assertEquals(List.of(), SchemaComparison.findProblems(history, base, extended, false));
        assertProblem(
                "constant BLUE would be read as GREEN",
                SchemaComparison.findProblems(history, base, describeJar(BASE.insertCode("colors", ", GREEN")), true));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            , @Since(2) @Nullable String a, @Since(3) @Nullable String b | , @Since(3) @Nullable String c |
            , @Since(2) @Nullable String a                               | , @Nullable String c           | parts.a would be read as c; keep it, and give each new field @Since(3)
            , @Nullable String b, @Since(2) @Nullable String a           |                                | changes from [size] to [size, b]; keep its fields, and give each new field @Since(3)
            , @Since(2) @Nullable String a, @Since(3) long b             |                                | argument parts.b is new but not @Nullable
            , @Since(3) @Nullable String a                               |                                | parts.a changes from optional string since 2
            """)
    void acceptsOnlyLaterRevisionsInNestedRecords(String partFields, String argumentFields, String expectedText)
            throws IOException {
        CounterJar nested = BASE.insertCode("arguments", ", List<Part> parts")
                .replaceCode(
                        "public record Selection", "public record Part(long size /*part*/) {} public record Selection");
        Schema active = describeJar(nested.insertCode("part", ", @Since(2) @Nullable String a"));
        Schema candidate = describeJar(
                nested.insertCode("part", partFields).insertCode("arguments", Objects.toString(argumentFields, "")));

        List<String> problems =
                SchemaComparison.findProblems(List.of(describeJar(nested), active), active, candidate, false);

        if (expectedText == null) {
            assertEquals(List.of(), problems);
        } else {
            assertProblem(expectedText, problems);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            long count,               | double count,              | field count changes from long to double
            long count,               | @Key long count,           | the key of table counters
            { RED                     | { BLUE, RED                | constant RED would be read as BLUE
            { NEGATIVE                | { OTHER, NEGATIVE          | rejection NEGATIVE would be read as OTHER
            long homeId, long otherId | long otherId, long homeId  | argument homeId would be read as otherId
            /*arguments*/             | , int amount               | argument amount is new but not @Nullable
            defineLendable(1          | defineLendable(2           | the id of table counters changes from 1 to 2
            "counters"                | "totals"                   | the name of table id=1
            defineLendable            | define                     | lendable of table counters
            define("counter")         | define("total")            | the partition kind of table counters
            .reads(                   | .writes(                   | readOnly of function getCounter
            """)
    void refusesChangeAndNamesIt(String oldCode, String newCode, String expectedText) throws IOException {
        Schema candidate = describeJar(BASE.replaceCode(oldCode, newCode));
        assertProblem(expectedText, SchemaComparison.findProblems(List.of(base), base, candidate, true));
    }

    /** A cast to ToLongFunction gives the bytecode of a jar that was compiled against a released API. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Increment::otherId                    |                                                       | to argument otherId
            arguments -> 1                        |                                                       | to constant 1
            arguments -> (int) arguments.homeId() |                                                       | to computed
            Increment::homeId                     | homeId = Math.abs(homeId);                            | to computed
            arguments -> arguments.homeId()       | otherId = Math.abs(otherId);                          |
            Increment::homeId                     | if (homeId < 0) throw new IllegalArgumentException(); |
            """)
    void refusesOnlyChangedHomes(String selector, String constructorBody, String expectedText) throws IOException {
        for (String cast : List.of("", "(java.util.function.ToLongFunction<Increment>) ")) {
            Schema candidate = describeJar(BASE.replaceCode("Increment::homeId", cast + selector)
                    .replaceCode(
                            "/*arguments*/) {}",
                            ") { public Increment { " + Objects.toString(constructorBody, "") + " } }"));

            List<String> problems = SchemaComparison.findProblems(List.of(base), base, candidate, true);

            if (expectedText == null) {
                assertEquals(List.of(), problems);
            } else {
                assertProblem("function increment changes from argument homeId " + expectedText, problems);
                assertProblem(
                        "to argument homeId", SchemaComparison.findProblems(List.of(candidate), candidate, base, true));
            }
        }
    }

    @Test
    void acceptsRollbackToSchemaThatWasStoredWithoutHomes() {
        assertEquals(
                List.of(), SchemaComparison.findProblems(List.of(base.removeHomes(), extended), extended, base, false));
    }

    @Test
    void declaresEveryHomeOfTicketingExceptForBulkLoads() {
        Catalog ticketing = new Catalog(new TicketingApplication());
        ticketing.getFunctions().stream()
                .filter(function -> !function.isInternal())
                .forEach(function -> assertEquals(
                        function.isBulk(),
                        ticketing.findSignature(function.getId()).hasComputedHome(),
                        function.getName()));
    }

    @Test
    void needsNoSecondFingerprintForPurchases() {
        assertFalse(new Catalog(new TicketingApplication())
                .findSignature("purchaseSeats")
                .mayChangeArguments());
    }

    private static void assertProblem(String expectedText, List<String> problems) {
        assertTrue(problems.stream().anyMatch(problem -> problem.contains(expectedText)), problems.toString());
    }

    private static Schema describeJar(CounterJar jar) throws IOException {
        return jar.loadCatalog(directory).getSchema();
    }
}
