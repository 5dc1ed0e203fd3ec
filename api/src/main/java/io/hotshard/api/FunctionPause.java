package io.hotshard.api;

import java.util.Set;

/**
 * The functions that execute no call.
 *
 * @param revision grows with each pause and resume. A shard logs it, and then executes no catalog with a lower one.
 */
public record FunctionPause(long revision, Set<String> functionNames) {
    /** Below every shard's revision, so that a replica neither leads nor executes. */
    public static final long UNKNOWN_REVISION = -1;

    public static final FunctionPause NONE = new FunctionPause(0, Set.of());

    public FunctionPause {
        functionNames = Set.copyOf(functionNames);
    }
}
