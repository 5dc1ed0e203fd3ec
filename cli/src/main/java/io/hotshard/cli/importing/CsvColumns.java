package io.hotshard.cli.importing;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.hotshard.api.Table;
import io.hotshard.api.codec.Utf8;
import io.hotshard.api.codec.ValueType.Kind;
import io.hotshard.api.schema.ValueSchema;
import io.hotshard.cli.importing.CsvSource.Row;
import io.hotshard.protocol.LogText;
import io.hotshard.protocol.json.StrictJson;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Maps a CSV header to a table's fields, and rewrites rows as JSON. A cell that does not fit its field's type becomes a JSON
 * string, so both formats share one validation and its messages. Thread-safe.
 */
final class CsvColumns {
    private static final Pattern NAME_SEPARATORS = Pattern.compile("[\\s_-]");
    private static final Pattern DECIMAL = Pattern.compile("[-+]?([0-9]+\\.?[0-9]*|\\.[0-9]+)([eE][-+]?[0-9]+)?");
    private static final Pattern POSTGRESQL_BYTES = Pattern.compile("\\\\x(?:[0-9a-fA-F]{2})*+");
    private static final String HEXADECIMAL_PREFIX = "0x";
    private static final String NUMBER_LIST_SYMBOLS = "-+.eE, ";
    private static final JsonMapper MAPPER = StrictJson.createMapperBuilder().build();
    private static final int MAX_QUOTED_CHARS = 80;

    /** field is null for a column without a name, which must be empty. */
    private record Column(@Nullable ValueSchema field, boolean isKey) {}

    private final List<Column> columns = new ArrayList<>();
    private final Charset encoding;
    /** Whether a null cell is NULL, and cannot be an empty string. */
    private final boolean hasExplicitNulls;

    CsvColumns(Table<?> table, Row header, Charset encoding, boolean hasExplicitNulls) {
        this.hasExplicitNulls = hasExplicitNulls;
        this.encoding = encoding;
        List<ValueSchema> fields =
                ValueSchema.describeRecord(table.getRowType()).children();
        List<ValueSchema> missingFields = new ArrayList<>(fields);
        for (String name : header.cells()) {
            ValueSchema field = name == null || name.isBlank() ? null : findField(fields, name, header);
            if (field != null && !missingFields.remove(field)) {
                throw new LineException(header.lineNumber(), columns.size(), "the header repeats " + field.name());
            }
            boolean isKey = field != null
                    && table.getKeyLayout().getComponents().stream()
                            .anyMatch(key -> key.getName().equals(field.name()));
            columns.add(new Column(field, isKey));
        }
        missingFields.removeIf(ValueSchema::optional);
        if (!missingFields.isEmpty()) {
            throw new LineException(
                    header.lineNumber(), "the header lacks the required fields " + listNames(missingFields));
        }
    }

    /** PostgreSQL folds names to lower case, so fan_id, fanid and "Fan ID" all name fanId. */
    private ValueSchema findField(List<ValueSchema> fields, String name, Row header) {
        requireDecoded(name, header, columns.size());
        List<ValueSchema> matches =
                fields.stream().filter(field -> field.name().equals(name)).toList();
        if (matches.isEmpty()) {
            matches = fields.stream()
                    .filter(field -> foldName(field.name()).equals(foldName(name)))
                    .toList();
        }
        if (matches.size() != 1) {
            throw new LineException(
                    header.lineNumber(),
                    columns.size(),
                    "the header has " + quoteText(LogText.truncateText(name, MAX_QUOTED_CHARS))
                            + ", which is not one of the fields " + listNames(fields));
        }
        return matches.getFirst();
    }

    private static String foldName(String name) {
        return NAME_SEPARATORS.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
    }

    private static List<String> listNames(List<ValueSchema> fields) {
        return fields.stream().map(ValueSchema::name).toList();
    }

    /** Returns null if the header has no name at columnIndex. */
    @Nullable
    ValueSchema findField(int columnIndex) {
        return columnIndex < columns.size() ? columns.get(columnIndex).field() : null;
    }

    /** Returns whether cells have every named column, and no value beyond the header, as {@link #formatJson} requires. */
    boolean fitsHeader(List<@Nullable String> cells) {
        return IntStream.range(cells.size(), columns.size()).allMatch(index -> findField(index) == null)
                && cells.stream().skip(columns.size()).allMatch(cell -> cell == null || cell.isBlank());
    }

    byte[] formatJson(Row row) {
        StringBuilder json = new StringBuilder(256).append('{');
        for (int index = 0; index < Math.max(columns.size(), row.cells().size()); index++) {
            ValueSchema field = findField(index);
            String cell = index < row.cells().size() ? row.cells().get(index) : null;
            if (field == null) {
                if (cell != null && !cell.isBlank()) {
                    throw new LineException(row.lineNumber(), index, "the header has no name for this value");
                }
            } else if (index >= row.cells().size()) {
                throw new LineException(row.lineNumber(), index, "the row ends before " + field.name());
            } else {
                requireDecoded(cell, row, index);
                json.append(json.length() > 1 ? ",\"" : "\"")
                        .append(field.name())
                        .append("\":")
                        .append(formatCell(
                                field, hasExplicitNulls || columns.get(index).isKey(), cell));
            }
        }
        return json.append('}').toString().getBytes(StandardCharsets.UTF_8);
    }

    private void requireDecoded(@Nullable String cell, Row row, int columnIndex) {
        if (cell != null && !Utf8.canEncode(cell)) {
            throw new LineException(
                    row.lineNumber(),
                    columnIndex,
                    "the text is not valid " + encoding + "; name the file's encoding, as in --encoding windows-1252");
        }
    }

    private static String formatCell(ValueSchema field, boolean keepsNull, @Nullable String cell) {
        String text = cell == null ? "" : cell.strip();
        return switch (field.kind()) {
            // A spreadsheet writes an empty string as PostgreSQL writes NULL.
            case STRING -> cell != null ? quoteText(cell) : field.optional() || keepsNull ? "null" : "\"\"";
            case BYTE_ARRAY -> cell == null ? "null" : formatBytes(text);
            case BOOLEAN -> text.isEmpty() ? "null" : formatBoolean(text);
            case INT, LONG -> text.isEmpty() ? "null" : field.opaqueId() ? formatOpaqueId(text) : formatInteger(text);
            case DOUBLE -> text.isEmpty() ? "null" : formatDouble(text);
            case ENUM, UUID -> text.isEmpty() ? "null" : quoteText(text);
            case INT_ARRAY, LONG_ARRAY, LIST -> text.isEmpty() ? "null" : formatArray(field, text);
            case RECORD -> text.isEmpty() ? "null" : formatNestedJson(text);
        };
    }

    private static String formatBoolean(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "true", "t", "yes", "1" -> "true";
            case "false", "f", "no", "0" -> "false";
            default -> quoteText(text);
        };
    }

    /** The prefix is for the IDs that {@link OpaqueIdCheck} would refuse. */
    private static String formatOpaqueId(String text) {
        return quoteText(text.startsWith(HEXADECIMAL_PREFIX) ? text.substring(HEXADECIMAL_PREFIX.length()) : text);
    }

    private static String formatInteger(String text) {
        try {
            return Long.toString(Long.parseLong(text));
        } catch (NumberFormatException _) {
            return quoteText(text);
        }
    }

    private static String formatDouble(String text) {
        double value = DECIMAL.matcher(text).matches() ? Double.parseDouble(text) : Double.NaN;
        return Double.isFinite(value) ? Double.toString(value) : quoteText(text);
    }

    /** PostgreSQL and MySQL break Base64 into lines of 76 characters. */
    private static String formatBytes(String text) {
        return quoteText(
                POSTGRESQL_BYTES.matcher(text).matches()
                        ? Base64.getEncoder().encodeToString(HexFormat.of().parseHex(text, 2, text.length()))
                        : text.replace("\r", "").replace("\n", ""));
    }

    /** A list of numbers cannot set other fields, so it is not parsed twice. */
    private static String formatArray(ValueSchema field, String text) {
        if (isNumberList(text, '{', '}') || isNumberList(text, '[', ']')) {
            return "[" + text.substring(1, text.length() - 1) + "]";
        } else if (field.kind() == Kind.LIST
                && field.getElement().kind() == Kind.DOUBLE
                && text.startsWith("{")
                && text.endsWith("}")) {
            return Stream.of(text.substring(1, text.length() - 1).split(",", -1))
                    .map(element -> formatDouble(element.strip()))
                    .collect(Collectors.joining(",", "[", "]"));
        }
        return formatNestedJson(text);
    }

    private static boolean isNumberList(String text, char opening, char closing) {
        int lastIndex = text.length() - 1;
        for (int index = 1; index < lastIndex; index++) {
            char character = text.charAt(index);
            if ((character < '0' || character > '9') && NUMBER_LIST_SYMBOLS.indexOf(character) < 0) {
                return false;
            }
        }
        return text.charAt(0) == opening && text.charAt(lastIndex) == closing;
    }

    /** text must be exactly one JSON value, or it could set other fields. */
    private static String formatNestedJson(String text) {
        try {
            MAPPER.readTree(text);
            return text;
        } catch (JsonProcessingException _) {
            return quoteText(text);
        }
    }

    private static String quoteText(String text) {
        StringBuilder json = new StringBuilder(text.length() + 2).append('"');
        JsonStringEncoder.getInstance().quoteAsString(text, json);
        return json.append('"').toString();
    }
}
