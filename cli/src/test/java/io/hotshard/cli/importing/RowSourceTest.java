package io.hotshard.cli.importing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Key;
import io.hotshard.api.OpaqueId;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Table;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.protocol.json.RecordJson;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

final class RowSourceTest {
    @SuppressWarnings("ArrayRecordComponent")
    record Ticket(
            @PartitionId long fanId,
            @Key String code,
            String name,
            @Nullable String note,
            @Nullable Boolean isPaid,
            @Nullable Double price,
            int @Nullable [] seats,
            byte @Nullable [] photo,
            @OpaqueId @Nullable Long orderId) {
        Ticket {
            if (fanId < 0) {
                throw new IllegalArgumentException("fanId=" + fanId + " is negative");
            }
        }
    }

    private static final Table<Ticket> TICKETS = Table.define(1, "tickets", PartitionKind.define("fan"), Ticket.class);
    private static final String HEADER = "fanId,code,name\n";
    private static final String JSON_LINE = "{\"fanId\":1,\"code\":\"a\",\"name\":\"b\"}";
    private static final List<String> EXPECTED_ROWS = List.of(
            "{\"fanId\":1,\"code\":\"007\",\"name\":\" Zoë, \\\"Z\\\"\\nB\",\"note\":\"\",\"isPaid\":true,\"price\":1500.0,"
                    + "\"seats\":[1,2],\"photo\":\"+/8=\"}",
            "{\"fanId\":2,\"code\":\"b\",\"name\":\"\",\"isPaid\":false,\"seats\":[]}");

    @Test
    void readsTheSameRowsFromPostgresqlAndSpreadsheets() throws IOException {
        String postgresql = """
                fan_id,code,name,note,is_paid,price,seats,photo
                1,007," Zoë, ""Z""
                B","",t,1500,"{1,2}",\\xfbff
                2,b,"",,f,,{},
                """;
        String spreadsheet = "\uFEFFCode;Fan ID;Name;Note;Is Paid;Price;Seats;Photo;\r\n"
                + "007; 1 ;\" Zoë, \"\"Z\"\"\nB\";\"\";TRUE;1.5E+03;[1,2];+/8=;\r\n;;;;;;;;\r\n\r\nb;+2;;;FALSE;;[];;";

        assertEquals(EXPECTED_ROWS, readRows(openCsv(postgresql.getBytes(UTF_8), UTF_8)));
        assertEquals(EXPECTED_ROWS, readRows(openCsv(postgresql.getBytes(ISO_8859_1), ISO_8859_1)));
        assertEquals(EXPECTED_ROWS, readRows(openCsv(spreadsheet.getBytes(UTF_8), UTF_8)));
        assertEquals(
                EXPECTED_ROWS, readRows(openCsv(spreadsheet.replace(';', '\t').getBytes(UTF_16), UTF_16)));
        String padded = "fanId, code, name, note, isPaid, seats\n2, b, \"\", , f, []";
        assertEquals(EXPECTED_ROWS.subList(1, 2), readRows(openCsv(padded.getBytes(UTF_8), UTF_8)));
        assertEquals(EXPECTED_ROWS, readRows(openJsonLines("\uFEFF" + String.join("\r\n \r\n", EXPECTED_ROWS))));
    }

    @Test
    void namesTheLineAndColumnOfInvalidCsv() {
        Map.ofEntries(
                        Map.entry("", "line 1: the CSV input has no header"),
                        Map.entry("fanId,cod,name", "line 1, column 2: the header has \"cod\""),
                        Map.entry("fanId,code,name,fan_id", "line 1, column 4: the header repeats fanId"),
                        Map.entry("\nfanId;code", "line 2: the header lacks the required fields [name]"),
                        Map.entry(HEADER + "1,a,\"b\nc\"\n\n1.2E+18,a,b", "line 5: fanId must be a 64-bit integer"),
                        Map.entry(HEADER + "1,,b", "line 2: code is required"),
                        Map.entry(HEADER + "1,a", "line 2, column 3: the row ends before name"),
                        Map.entry(HEADER + "1,a,b,c", "line 2, column 4: the header has no name"),
                        Map.entry(HEADER + "1,a,b\n1,\"a,b\n2,a,b\n", "line 3, column 2: malformed CSV"),
                        Map.entry(HEADER + "1,a,Zoë", "line 2, column 3: the text is not valid UTF-8"),
                        Map.entry(HEADER + "-1,a,b", "fanId=-1 is negative"),
                        Map.entry(HEADER + "1," + "a".repeat(256) + ",b", "has 256 bytes"),
                        Map.entry(HEADER + "1,a," + "b".repeat(70_000), "line 2: the row has"),
                        Map.entry("price;fanId;code;name\n1,5;1;a;b", "line 2: price must be"),
                        Map.entry("seats;fanId;code;name\n[1],\"price\":2;1;a;b", "line 2: seats must be an array"),
                        Map.entry("orderId," + HEADER + "17,1,a,b", "line 2: orderId must be an ID of 16"))
                .forEach((csv, expected) ->
                        assertError(expected, () -> readRows(openCsv(csv.getBytes(ISO_8859_1), UTF_8))));
    }

    @Test
    void readsQuotesAndBackslashesAsTheDeclaredFormatDoes() throws IOException {
        String text = "fanId\tcode\tname\n1\t\"a\"\tb\\n\n";

        assertEquals(List.of(formatRow("a", "b\\\\n")), readRows(openText(text, FileFormat.CSV)));
        assertEquals(List.of(formatRow("\\\"a\\\"", "b\\\\n")), readRows(openText(text, FileFormat.TSV)));
        assertEquals(List.of(formatRow("\\\"a\\\"", "b\\n")), readRows(openText(text, FileFormat.POSTGRESQL)));
        assertError("line 2: name is required", () -> readRows(openText(HEADER + "1,a,\\N", FileFormat.POSTGRESQL)));
        assertError(
                "line 2, column 3: a backslash", () -> readRows(openText(HEADER + "1,a,\\q", FileFormat.POSTGRESQL)));
    }

    @Test
    void refusesAmbiguousQuotesDespiteTrailingDelimiters() {
        for (String text : List.of(
                "fanId\tcode\tname\tnote\n2\ta\t\"The Dome\"\tc\t\n",
                "fanId\tcode\tname\tnote\t\n2\ta\t\"The Dome\"\tc\n")) {
            assertError("line 2, column 3: a leading quote", () -> readRows(openText(text, null)));
        }
    }

    @Test
    void refusesRowsWhoseValuesDependOnAnUndeclaredFormat() {
        String header = "fanId\tcode\tname\tnote\n1\ta\tb\tc\n";
        Map.of(
                        header + "2\ta\t\"The Dome\tc\n3\ta\tClub 12\"\tc\n", "line 3, column 3: a leading quote",
                        header + "2\ta\t\"The Dome\"\tc\n", "line 3, column 3: a leading quote",
                        header + "2\ta\tb\t\\N\n", "line 3, column 4: a backslash",
                        header + "2\ta\tb\\nc\td\n", "line 3, column 3: a backslash",
                        header + "2\ta\tb\t\n", "line 3, column 4: an empty cell",
                        header + "2\ta\tC:\\data\tc\n3\t\"a\tb\tc\n4\ta\"\tb\tc\n", "line 4, column 2: a leading quote",
                        HEADER + "1,a,\"The Dome\n2,a,Club 12\"\n", "line 2, column 3: a leading quote",
                        header + "2\ta\t\"The Dome\tc\n\n3\ta\tClub 12\"\tc\n", "line 3, column 3: a leading quote",
                        HEADER + "1,a,\"The Dome\n2,a,b\\,c\n3,a\\,b,Club 12\"\n", "line 2, column 3: a leading quote",
                        HEADER + "1,a,b\\,\n", "line 2, column 3: a backslash")
                .forEach((text, expected) -> assertError(expected, () -> readRows(openText(text, null))));
    }

    @Test
    void acceptsRowsOnceTheFileCanOnlyBeCsv() throws IOException {
        String text = "fanId\tcode\tname\n1\ta\t\"b\nc\"\n1\t\"a\"\t\\n\n1\ta\t\"\\N\"\n";

        assertEquals(
                List.of(formatRow("a", "b\\nc"), formatRow("a", "\\\\n"), formatRow("a", "\\\\N")),
                readRows(openText(text, null)));
    }

    @Test
    void refusesTheNullMarkerOfMysqlAlsoAfterQuotes() throws IOException {
        for (String text : List.of(
                HEADER + "1,a,\"b,c\"\n1,a,\\N\n",
                HEADER + "1,a,b\n1,\"a\",\\N\n",
                "\"fanId\",\"code\",\"name\"\n1,a,b\n1,a,\\N\n")) {
            assertError("line 3, column 3: \\N without quotes", () -> readRows(openText(text, null)));
            assertEquals(
                    formatRow("a", "\\\\N"),
                    readRows(openText(text, FileFormat.CSV)).getLast());
        }
    }

    @Test
    void readsTheNullMarkerAsTextInAFileWhoseNullsAreEmpty() throws IOException {
        assertEquals(
                formatRow("a", "\\\\N"),
                readRows(openText("fanId,code,name,note\n1,a,\"b,c,d\",\n1,a,\\N,\n", null))
                        .getLast());
    }

    @Test
    void refusesAmbiguousCellsBetweenVerticalBars() throws IOException {
        String text = "fanId|code|name\n1|a|\"The Dome\"\n";

        assertError("line 2, column 3: a leading quote", () -> readRows(openText(text, null)));
        assertError(
                "line 2, column 4: an empty cell", () -> readRows(openText("fanId|code|name|note\n1|a|b|\n", null)));
        assertEquals(List.of(formatRow("a", "\\\"The Dome\\\"")), readRows(openText(text, FileFormat.TSV)));
    }

    @Test
    void readsWrappedBase64() throws IOException {
        String firstLine = "A".repeat(76);

        assertEquals(
                List.of(JSON_LINE.replace("}", ",\"photo\":\"" + firstLine + "+/8=\"}")),
                readRows(openText("fanId,code,name,photo\n1,a,b,\"" + firstLine + "\r\n+/8=\"\n", null)));
    }

    @Test
    void readsPostgresqlArraysWithNonFiniteNumbers() throws IOException {
        record Series(@PartitionId long id, List<Double> values) {}
        Table<Series> table = Table.define(2, "series", PartitionKind.define("series"), Series.class);
        byte[] csv = "id,values\n1,\"{NaN,1,-Infinity}\"\n2,{}\n".getBytes(UTF_8);
        List<Series> rows = new ArrayList<>();

        new CsvSource(new ByteArrayInputStream(csv), UTF_8, table, null)
                .readChunk()
                .convertRows((_, json) -> rows.add(RecordJson.parseRow(Series.class, json)));

        assertEquals(
                List.of(new Series(1, List.of(Double.NaN, 1.0, Double.NEGATIVE_INFINITY)), new Series(2, List.of())),
                rows);
    }

    @Test
    void skipsTheDelimiterDeclarationOfSpreadsheets() throws IOException {
        String text = "\uFEFFsep=;\r\nfanId; code; name\r\n1; a; b\r\n";

        assertEquals(List.of(JSON_LINE), readRows(openText(text, null)));
        assertError("line 4: fanId must be", () -> readRows(openText(text + "x; a; b", null)));
        assertEquals(List.of(JSON_LINE), readRows(openText(text.replace("sep=;", "\"sep=;\""), null)));
    }

    @Test
    void refusesAnOpaqueIdThatCanBeDecimal() throws IOException {
        String header = "orderId," + HEADER;
        String ambiguousLine = "9007199254740993,1,a,b\n";
        String expectedRow = JSON_LINE.replace("}", ",\"orderId\":\"9007199254740993\"}");

        for (FileFormat format : List.of(FileFormat.CSV, FileFormat.TSV, FileFormat.POSTGRESQL)) {
            assertError(
                    "line 2, column 1: orderId=9007199254740993 can be decimal",
                    () -> readRows(openText(header + ambiguousLine, format)));
        }
        assertEquals(List.of(expectedRow), readRows(openText(header + "0x" + ambiguousLine, null)));
        assertEquals(
                expectedRow,
                readRows(openText(header + "0020000000000001,1,a,b\n" + ambiguousLine, null))
                        .getLast());
        assertEquals(List.of(expectedRow), readRows(openJsonLines(expectedRow)));
    }

    @Test
    void keepsARowWhoseStringIdIsBlank() throws IOException {
        record Word(@PartitionId String word) {}
        Table<Word> table = Table.define(2, "words", PartitionKind.define("word"), Word.class);
        byte[] csv = "word\n\"\"\n\n \n".getBytes(UTF_8);
        List<String> rows = new ArrayList<>();

        new CsvSource(new ByteArrayInputStream(csv), UTF_8, table, null)
                .readChunk()
                .convertRows((_, json) -> rows.add(new String(json, UTF_8)));

        assertEquals(List.of("{\"word\":\"\"}", "{\"word\":\" \"}"), rows);
    }

    @Test
    void keepsCommasInTheOnlyColumnOfTextFormats() throws IOException {
        record Word(@PartitionId String word) {}
        Table<Word> table = Table.define(2, "words", PartitionKind.define("word"), Word.class);
        List<String> rows = new ArrayList<>();

        for (FileFormat format : List.of(FileFormat.TSV, FileFormat.POSTGRESQL)) {
            new CsvSource(new ByteArrayInputStream("word\nSmith,\n".getBytes(UTF_8)), UTF_8, table, format)
                    .readChunk()
                    .convertRows((_, json) -> rows.add(new String(json, UTF_8)));
        }

        assertEquals(List.of("{\"word\":\"Smith,\"}", "{\"word\":\"Smith,\"}"), rows);
    }

    @Test
    void countsLinesAcrossChunks() {
        assertError(
                "line 100001: malformed JSON",
                () -> readRows(openJsonLines((JSON_LINE + "\n").repeat(100_000) + "{\"fanId\":")));
        assertError(
                "line 100002, column 2",
                () -> readRows(openCsv((HEADER + "1,a,b\r\n".repeat(100_000) + "1").getBytes(UTF_8), UTF_8)));
        assertError(
                "line 2: the line exceeds",
                () -> readRows(openJsonLines(JSON_LINE + "\n" + "[".repeat(JsonLinesSource.MAX_LINE_BYTES))));
    }

    @Test
    void readsALineThatExceedsAChunk() throws Exception {
        String longLine = "{" + " ".repeat(5 << 20) + JSON_LINE.substring(1);

        assertEquals(
                readRows(openJsonLines((JSON_LINE + "\n").repeat(100_002))),
                readRows(openJsonLines(JSON_LINE + "\n" + longLine + "\n" + (JSON_LINE + "\n").repeat(100_000))));
    }

    private static void assertError(String expectedText, Executable action) {
        String message = assertThrows(LineException.class, action, expectedText).getMessage();
        assertTrue(message.contains(expectedText), message);
    }

    private static RowSource openCsv(byte[] bytes, Charset encoding) throws IOException {
        return new CsvSource(new ByteArrayInputStream(bytes), encoding, TICKETS, null);
    }

    private static RowSource openText(String text, @Nullable FileFormat format) throws IOException {
        return new CsvSource(new ByteArrayInputStream(text.getBytes(UTF_8)), UTF_8, TICKETS, format);
    }

    private static String formatRow(String code, String name) {
        return "{\"fanId\":1,\"code\":\"%s\",\"name\":\"%s\"}".formatted(code, name);
    }

    private static RowSource openJsonLines(String text) {
        return new JsonLinesSource(new ByteArrayInputStream(text.getBytes(UTF_8)));
    }

    private static List<String> readRows(RowSource source) throws IOException {
        List<String> rows = new ArrayList<>();
        ByteWriter buffer = new ByteWriter();
        for (RowSource.Chunk chunk = source.readChunk(); chunk != null; chunk = source.readChunk()) {
            chunk.convertRows((lineNumber, json) -> {
                EncodedRow.encodeRow(TICKETS, lineNumber, json, buffer);
                rows.add(new String(RecordJson.formatRecord(RecordJson.parseRow(Ticket.class, json)), UTF_8));
            });
        }
        return rows;
    }
}
