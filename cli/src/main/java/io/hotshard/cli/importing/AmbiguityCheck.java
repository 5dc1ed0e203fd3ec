package io.hotshard.cli.importing;

import io.hotshard.api.codec.ValueType.Kind;
import io.hotshard.api.schema.ValueSchema;
import io.hotshard.cli.importing.CsvSource.Row;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the rows of a file without a declared format that have other values in CSV than in TSV or PostgreSQL's text format,
 * unless the rows so far have excluded that format. A file's name does not tell which of them it has.
 */
final class AmbiguityCheck {
    private static final Pattern LINE_BREAK = Pattern.compile("\r\n?|\n");

    private final CsvColumns columns;
    private final int columnCount;
    private final char delimiter;
    private boolean isKnownCsv;
    private boolean canBePostgresqlText = true;
    /** Whether a row has had an empty cell for an optional field, so that the file has no other text for null. */
    private boolean hasEmptyNulls;

    AmbiguityCheck(CsvColumns columns, Row header, char delimiter) {
        this.columns = columns;
        this.columnCount = header.cells().size();
        this.delimiter = delimiter;
        this.isKnownCsv = header.firstQuotedIndex() >= 0;
    }

    /** row was parsed as CSV. Throws {@link LineException}. */
    void checkRow(Row row) {
        if (!isKnownCsv && row.firstQuotedIndex() >= 0) {
            checkQuotes(row);
        } else if (!isKnownCsv && canBePostgresqlText) {
            checkEscapes(row);
        }
        for (int index = 0; !hasEmptyNulls && index < row.cells().size(); index++) {
            ValueSchema field = columns.findField(index);
            hasEmptyNulls = row.cells().get(index) == null && field != null && field.optional();
        }
        if (row.nullMarkerIndex() >= 0 && !hasEmptyNulls) {
            throw new LineException(
                    row.lineNumber(),
                    row.nullMarkerIndex(),
                    "\\N without quotes is text in CSV, but MySQL writes it for null; write null as an empty cell, or"
                            + " pass --format csv to store the text");
        }
    }

    /** Only tabs and vertical bars are commonly written without quoting, as COPY, psql -A and sqlite3 do. */
    private boolean isCommonlyUnquoted() {
        return delimiter == '\t' || delimiter == '|';
    }

    /** In any file, a stray quote can join rows. */
    private void checkQuotes(Row row) {
        String text = row.cells().stream()
                .map(cell -> Objects.requireNonNullElse(cell, ""))
                .collect(Collectors.joining(String.valueOf(delimiter)));
        List<String> lines = List.of(LINE_BREAK.split(text, -1));
        // In the other formats, each of the two quotes would be in a whole row. The lines between them can be empty.
        isKnownCsv = !isWholeRow(lines.getFirst()) || !isWholeRow(lines.getLast());
        if (!isKnownCsv && (isCommonlyUnquoted() || lines.size() > 1)) {
            throw createError(row, row.firstQuotedIndex(), "a leading quote is text in other formats than CSV");
        }
    }

    private boolean isWholeRow(String line) {
        List<@Nullable String> cells = Arrays.asList(line.split(Pattern.quote(String.valueOf(delimiter)), -1));
        return columns.fitsHeader(cells) || isValidPostgresqlText(cells);
    }

    private void checkEscapes(Row row) {
        int escapeIndex = -1;
        int emptyStringIndex = -1;
        for (int index = row.cells().size() - 1; index >= 0; index--) {
            String cell = row.cells().get(index);
            ValueSchema field = columns.findField(index);
            if (cell != null) {
                escapeIndex = cell.indexOf('\\') >= 0 ? index : escapeIndex;
            } else if (field != null && field.kind() != Kind.STRING) {
                canBePostgresqlText = false;
            } else if (field != null && field.optional() && isCommonlyUnquoted()) {
                emptyStringIndex = index;
            }
        }
        canBePostgresqlText &= escapeIndex < 0 || isValidPostgresqlText(row.cells());
        if (canBePostgresqlText && escapeIndex >= 0) {
            throw createError(row, escapeIndex, "a backslash starts an escape only in PostgreSQL's text format");
        } else if (canBePostgresqlText && emptyStringIndex >= 0) {
            throw createError(
                    row, emptyStringIndex, "an empty cell is null, but an empty string in PostgreSQL's text format");
        }
    }

    private boolean isValidPostgresqlText(List<@Nullable String> parts) {
        try {
            return PostgresqlText.decodeCells(0, parts, delimiter).size() == columnCount;
        } catch (LineException _) {
            return false;
        }
    }

    private static LineException createError(Row row, int columnIndex, String ambiguity) {
        return new LineException(
                row.lineNumber(),
                columnIndex,
                ambiguity
                        + "; pass --format csv for a file with quoting, as spreadsheets write it, --format postgresql for"
                        + " the default output of COPY, or --format tsv for a file without quoting or escapes");
    }
}
