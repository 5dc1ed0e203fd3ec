package io.hotshard.cluster.directory;

/**
 * A small value that the directory distributes to all nodes.
 *
 * @param version positive, and higher for each later value; a recovery or a new epoch of {@link Versions} can skip versions
 * @param applied whether all live nodes have applied this version
 */
public record SettingRecord(String name, long version, byte[] value, boolean applied) {
    public static final String TOKENS_NAME = "tokens";
    public static final int MAX_VALUE_BYTES = 32 * 1024;

    /** Lets every token of a list of MAX_VALUE_BYTES get a second secret. */
    private static final int MAX_TOKENS_BYTES = 50 * 1024;

    /** Keeps all settings within the argument size of one call. */
    public static final int MAX_TOTAL_BYTES = 6 * MAX_VALUE_BYTES;

    public static final int MAX_COUNT = 16;

    public static int getMaxValueBytes(String name) {
        return name.equals(TOKENS_NAME) ? MAX_TOKENS_BYTES : MAX_VALUE_BYTES;
    }
}
