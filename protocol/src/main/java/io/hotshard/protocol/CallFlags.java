package io.hotshard.protocol;

/** The bits that modify one call of a {@link CallFrame}. */
public final class CallFlags {
    public static final int NONE = 0;
    /** If the request has no result, a cancellation is stored in place of an execution. */
    public static final int CANCEL = 1;
    /**
     * If the request has no result, the reply is UNKNOWN_FUNCTION, and nothing is stored. CANCEL takes precedence. With it,
     * {@link CallFrame#LEGACY_LOOKUP_FUNCTION_ID} finds the results of all releases.
     */
    public static final int LOOKUP = 1 << 1;
    /** No constructor has checked the arguments. If the shard's refuses them, the request ID stays unused. */
    public static final int TRANSCODED = 1 << 2;
    /** The call's partition is the one that the request's home record names. */
    public static final int FOLLOWS_HOME_RECORD = 1 << 3;
    /** The call has followed only one home record, so a second needs no key salt. Release 0.4.0 neither sets nor reads it. */
    public static final int MAY_FORWARD = 1 << 4;
    /** A {@link HomeLink} follows the arguments. Only {@link CallFrame} sets and sees it. */
    static final int HAS_HOME_LINK = 1 << 5;

    private CallFlags() {}
}
