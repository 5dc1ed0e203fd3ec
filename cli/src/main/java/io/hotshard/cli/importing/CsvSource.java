package io.hotshard.cli.importing;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import io.hotshard.api.Table;
import io.hotshard.api.codec.ValueType.Kind;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Splits delimited text with a header into cells, and skips rows whose cells are all empty. */
public final class CsvSource implements RowSource {
    /** Replaces undecodable bytes, so that the error can name their cell. No decoder produces an unpaired surrogate. */
    static final String MALFORMED_INPUT_MARKER = "\uDC00";

    private static final int CHUNK_CHARS = 256 * 1024;
    private static final int MAX_HEADER_CHARS = 64 * 1024;
    private static final String DELIMITERS = ",;\t|";
    private static final String DECLARATION_PREFIX = "sep=";
    private static final int BYTE_ORDER_MARK = 0xFEFF;

    /**
     * An empty cell without quotes is null, except in PostgreSQL's text format.
     *
     * @param firstQuotedIndex -1 if no cell is quoted
     * @param nullMarkerIndex that of a cell which is {@link PostgresqlText#NULL_CELL} without quotes, or -1
     */
    record Row(long lineNumber, List<@Nullable String> cells, int firstQuotedIndex, int nullMarkerIndex) {}

    /** If isPadded, a space follows it in the header, so the spaces around unquoted cells are not data. */
    private record Delimiter(char character, boolean isPadded) {}

    private final QuoteReportingParser parser;
    private final Delimiter delimiter;
    private final boolean hasEscapes;
    /** Null if the format is declared. */
    private final @Nullable AmbiguityCheck ambiguityCheck;

    private final OpaqueIdCheck opaqueIdCheck;
    private final CsvColumns columns;
    /** Whether a blank cell is a valid partition ID, so that a row of them can be data. */
    private final boolean allowsBlankId;

    private @Nullable LineException deferredError;
    private int chunkChars;

    /** Reads the header. Throws {@link LineException} if it does not fit table. Without a format, the input is CSV if that is unambiguous. */
    public CsvSource(InputStream input, Charset encoding, Table<?> table, @Nullable FileFormat format)
            throws IOException {
        BufferedReader reader = new BufferedReader(new InputStreamReader(
                input,
                encoding.newDecoder()
                        .onMalformedInput(CodingErrorAction.REPLACE)
                        .onUnmappableCharacter(CodingErrorAction.REPLACE)
                        .replaceWith(MALFORMED_INPUT_MARKER)));
        reader.mark(1);
        if (reader.read() != BYTE_ORDER_MARK) {
            reader.reset();
        }
        boolean hasQuoting = format == null || format == FileFormat.CSV;
        delimiter = findDelimiter(reader, readDeclaredDelimiter(reader, hasQuoting ? ',' : '\t'));
        hasEscapes = format == FileFormat.POSTGRESQL;
        parser = QuoteReportingParser.createParser(reader, delimiter.isPadded());
        CsvSchema schema = CsvSchema.emptySchema().withColumnSeparator(delimiter.character());
        parser.setSchema(hasQuoting ? schema : schema.withoutQuoteChar());
        Row header = readRow(false);
        if (header == null) {
            throw new LineException(1, "the CSV input has no header");
        }
        columns = new CsvColumns(table, header, encoding, hasEscapes);
        ambiguityCheck = format == null ? new AmbiguityCheck(columns, header, delimiter.character()) : null;
        opaqueIdCheck = new OpaqueIdCheck(columns, header);
        Kind idKind = table.getKeyLayout().getComponents().getFirst().type().kind();
        allowsBlankId = idKind == Kind.STRING || idKind == Kind.BYTE_ARRAY;
    }

    /** Consumes a first line such as sep=; or "sep=;" that spreadsheets accept, without its line break, so that it counts as an empty row. */
    private static char readDeclaredDelimiter(BufferedReader reader, char defaultDelimiter) throws IOException {
        reader.mark(DECLARATION_PREFIX.length() + "\";\"".length());
        boolean isQuoted = reader.read() == '"';
        if (!isQuoted) {
            reader.reset();
        }
        StringBuilder prefix = new StringBuilder();
        while (prefix.length() < DECLARATION_PREFIX.length()) {
            prefix.append((char) reader.read());
        }
        int character = reader.read();
        if (DECLARATION_PREFIX.equalsIgnoreCase(prefix.toString())
                && DELIMITERS.indexOf(character) >= 0
                && (!isQuoted || reader.read() == '"')) {
            return (char) character;
        }
        reader.reset();
        return defaultDelimiter;
    }

    /** No column name contains a delimiter, so the first one in the header is the input's. */
    private static Delimiter findDelimiter(BufferedReader reader, char singleColumnDelimiter) throws IOException {
        reader.mark(MAX_HEADER_CHARS + 1);
        Delimiter delimiter = new Delimiter(singleColumnDelimiter, false);
        boolean hasName = false;
        for (int index = 0; index < MAX_HEADER_CHARS; index++) {
            int character = reader.read();
            if (DELIMITERS.indexOf(character) >= 0) {
                delimiter = new Delimiter((char) character, reader.read() == ' ');
                break;
            } else if (character < 0 || (hasName && (character == '\n' || character == '\r'))) {
                break;
            }
            hasName |= !Character.isWhitespace(character);
        }
        reader.reset();
        return delimiter;
    }

    @Override
    public @Nullable Chunk readChunk() throws IOException {
        List<Row> rows = new ArrayList<>();
        chunkChars = 0;
        try {
            while (deferredError == null && chunkChars < CHUNK_CHARS) {
                Row row = readRow(allowsBlankId);
                if (row == null) {
                    break;
                }
                if (ambiguityCheck != null) {
                    ambiguityCheck.checkRow(row);
                }
                opaqueIdCheck.checkRow(row);
                rows.add(row);
            }
        } catch (LineException e) {
            deferredError = e;
        }
        if (!rows.isEmpty()) {
            return consumer -> rows.forEach(row -> consumer.acceptRow(row.lineNumber(), columns.formatJson(row)));
        } else if (deferredError != null) {
            throw deferredError;
        }
        return null;
    }

    /** Skips rows of null cells, and unless keepsBlankRows also those of blank cells. */
    private @Nullable Row readRow(boolean keepsBlankRows) throws IOException {
        while (parser.nextToken() == JsonToken.START_ARRAY) {
            long lineNumber = parser.currentLocation().getLineNr();
            List<@Nullable String> cells = new ArrayList<>();
            // An empty line is the empty string of a table whose only column is its ID.
            boolean hasValue = hasEscapes && keepsBlankRows;
            int firstQuotedIndex = -1;
            int nullMarkerIndex = -1;
            try {
                for (JsonToken token = parser.nextToken();
                        token != null && token != JsonToken.END_ARRAY;
                        token = parser.nextToken()) {
                    String cell = token == JsonToken.VALUE_NULL ? null : parser.getText();
                    if (firstQuotedIndex < 0 && cell != null && parser.isCellQuoted()) {
                        firstQuotedIndex = cells.size();
                    }
                    if (PostgresqlText.NULL_CELL.equals(cell) && !parser.isCellQuoted()) {
                        nullMarkerIndex = cells.size();
                    }
                    cells.add(cell);
                    hasValue |= cell != null && (keepsBlankRows || !cell.isBlank());
                    chunkChars += cell == null ? 1 : cell.length() + 1;
                }
            } catch (JsonProcessingException e) {
                throw new LineException(lineNumber, cells.size(), "malformed CSV: " + e.getOriginalMessage());
            }
            if (hasValue) {
                return new Row(
                        lineNumber,
                        hasEscapes ? PostgresqlText.decodeCells(lineNumber, cells, delimiter.character()) : cells,
                        firstQuotedIndex,
                        nullMarkerIndex);
            }
        }
        return null;
    }
}
