package io.hotshard.cli.importing;

import io.hotshard.api.schema.ValueSchema;
import io.hotshard.cli.importing.CsvSource.Row;
import java.util.BitSet;
import java.util.regex.Pattern;

/** Refuses an opaque ID that is also a decimal number, unless an earlier ID of its column can only be hexadecimal. */
final class OpaqueIdCheck {
    private static final Pattern DECIMAL_ID = Pattern.compile("[1-9][0-9]{15}");

    private final CsvColumns columns;
    private final BitSet undecidedIndexes = new BitSet();

    OpaqueIdCheck(CsvColumns columns, Row header) {
        this.columns = columns;
        for (int index = 0; index < header.cells().size(); index++) {
            ValueSchema field = columns.findField(index);
            undecidedIndexes.set(index, field != null && field.opaqueId());
        }
    }

    /** Throws {@link LineException}. */
    void checkRow(Row row) {
        for (int index = undecidedIndexes.nextSetBit(0);
                index >= 0 && index < row.cells().size();
                index = undecidedIndexes.nextSetBit(index + 1)) {
            String cell = row.cells().get(index);
            ValueSchema field = columns.findField(index);
            if (field == null || cell == null || cell.isBlank()) {
                continue;
            }
            if (DECIMAL_ID.matcher(cell.strip()).matches()) {
                throw new LineException(
                        row.lineNumber(),
                        index,
                        field.name() + "=" + cell.strip()
                                + " can be decimal, but an ID has 16 hexadecimal digits; convert the column, as"
                                + " lpad(to_hex(id), 16, '0') does in PostgreSQL, and prefix this ID with 0x if it is hexadecimal");
            }
            // Any other cell is hexadecimal, or ends the import at this row.
            undecidedIndexes.clear(index);
        }
    }
}
