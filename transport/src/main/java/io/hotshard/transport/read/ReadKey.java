package io.hotshard.transport.read;

import io.hotshard.api.Priority;
import io.hotshard.protocol.Fingerprints;
import java.util.Arrays;
import java.util.Objects;

/**
 * Everything on which the reply to a read-only call depends, apart from the shard's state and the access rights. Callers
 * with different rights never share a {@link ReadMerger}.
 *
 * @param arguments must not change
 * @param flags the call's {@link io.hotshard.protocol.CallFlags}
 * @param history stands for the commits that the callers have seen, whose presence the leader checks
 */
public record ReadKey(
        int functionId, long partitionHash, byte[] arguments, int flags, Priority priority, Object history) {
    @Override
    public boolean equals(Object other) {
        return other instanceof ReadKey key
                && functionId == key.functionId
                && partitionHash == key.partitionHash
                && Arrays.equals(arguments, key.arguments)
                && flags == key.flags
                && priority == key.priority
                && Objects.equals(history, key.history);
    }

    @Override
    public int hashCode() {
        return Long.hashCode(
                partitionHash ^ Fingerprints.computeFingerprint(functionId, arguments, 0, arguments.length));
    }
}
