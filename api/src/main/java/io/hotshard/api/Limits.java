package io.hotshard.api;

/** Size limits of one call. A call that exceeds one ends with TOO_LARGE and changes nothing. */
public final class Limits {
    public static final int MAX_ARGUMENT_BYTES = 256 * 1024;
    public static final int MAX_RESULT_BYTES = 1024 * 1024;
    public static final int MAX_ROW_BYTES = 64 * 1024;
    /** A byte[] partition ID or key, or the UTF-8 of a String one. A longer one gives INVALID_ARGUMENT. */
    public static final int MAX_KEY_BYTES = 255;

    public static final int MAX_WRITE_SET_BYTES = 4 * 1024 * 1024;
    public static final int MAX_WRITE_SET_ROWS = 65_536;
    /** Rows of lendable tables that one call can access by key. */
    public static final int MAX_LENDABLE_ROWS = 64;
    /** Rows that the scans of one call can return in total. */
    public static final int MAX_SCANNED_ROWS = 100_000;

    private Limits() {}
}
