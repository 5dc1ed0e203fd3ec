package io.hotshard.cli.importing;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The escapes that PostgreSQL's COPY writes in its text format. */
final class PostgresqlText {
    static final String NULL_CELL = "\\N";
    private static final String ESCAPE_LETTERS = "\\bfnrtv";
    private static final String ESCAPED_CHARACTERS = "\\\b\f\n\r\t\u000B";

    private PostgresqlText() {}

    /**
     * Decodes a line that was split at each delimiter, also at the escaped ones. Throws {@link LineException} if COPY cannot have
     * written it.
     */
    static List<@Nullable String> decodeCells(long lineNumber, List<@Nullable String> parts, char delimiter) {
        List<@Nullable String> cells = new ArrayList<>();
        for (Iterator<@Nullable String> remainingParts = parts.iterator(); remainingParts.hasNext(); ) {
            String part = remainingParts.next();
            if (NULL_CELL.equals(part)) {
                cells.add(null);
                continue;
            }
            StringBuilder cell = new StringBuilder();
            for (int offset = 0; part != null && offset < part.length(); offset++) {
                int escapeIndex = offset + 1 < part.length() ? ESCAPE_LETTERS.indexOf(part.charAt(offset + 1)) : -1;
                if (part.charAt(offset) != '\\') {
                    cell.append(part.charAt(offset));
                } else if (escapeIndex >= 0) {
                    cell.append(ESCAPED_CHARACTERS.charAt(escapeIndex));
                    offset++;
                } else if (offset + 1 == part.length() && remainingParts.hasNext()) {
                    cell.append(delimiter);
                    part = remainingParts.next();
                    offset = -1;
                } else {
                    throw new LineException(
                            lineNumber, cells.size(), "a backslash starts no escape of PostgreSQL's text format");
                }
            }
            cells.add(cell.toString());
        }
        return cells;
    }
}
