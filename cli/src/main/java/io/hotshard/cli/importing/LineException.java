package io.hotshard.cli.importing;

/** The reason why a line of the input cannot be imported. */
public final class LineException extends IllegalArgumentException {
    LineException(long lineNumber, String reason) {
        super("line " + lineNumber + ": " + reason);
    }

    /** columnIndex is counted from 0, and reported from 1. */
    LineException(long lineNumber, int columnIndex, String reason) {
        super("line " + lineNumber + ", column " + (columnIndex + 1) + ": " + reason);
    }
}
