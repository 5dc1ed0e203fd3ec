package io.hotshard.engine.execution;

import io.hotshard.engine.call.TransactionCall;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Withholds the {@link PartitionLock} from calls whose keys change although they hold it, as with a key from the system
 * clock. The calls of one function and home partition share a backoff, or each new one would lock the partition again.
 */
final class LockBackoffs {
    /** After this many key changes of holders, none of which has ended, the lock does not help them. */
    private static final int MAX_KEY_CHANGE_COUNT = 8;

    private static final long FIRST_BACKOFF_NS = 4 * PartitionLock.TIMEOUT_NS;
    /** Is below the default timeout of a call, since the lock may help the function's calls with other arguments. */
    private static final long LATER_BACKOFF_NS = 16 * PartitionLock.TIMEOUT_NS;

    private static final int MAX_ENTRY_COUNT = 1024;

    private record CallGroup(int functionId, long partitionHash) {
        CallGroup(TransactionCall call) {
            this(call.function.getId(), call.partitionHash);
        }
    }

    private static final class Backoff {
        long keyChangeCount;
        long endNs = Long.MIN_VALUE;
    }

    private final SequencedMap<CallGroup, Backoff> backoffsByGroup = new LinkedHashMap<>();

    boolean hasBackoff(TransactionCall call, long nowNs) {
        Backoff backoff = backoffsByGroup.get(new CallGroup(call));
        return backoff != null && nowNs < backoff.endNs;
    }

    void recordKeyChange(TransactionCall holder, long nowNs) {
        Backoff backoff = backoffsByGroup.computeIfAbsent(new CallGroup(holder), _ -> new Backoff());
        if (++backoff.keyChangeCount % MAX_KEY_CHANGE_COUNT == 0) {
            backoff.endNs =
                    nowNs + (backoff.keyChangeCount == MAX_KEY_CHANGE_COUNT ? FIRST_BACKOFF_NS : LATER_BACKOFF_NS);
        }
        if (backoffsByGroup.size() > MAX_ENTRY_COUNT) {
            backoffsByGroup.pollFirstEntry();
        }
    }

    /** Records that holder has ended. */
    void resetBackoff(TransactionCall holder) {
        backoffsByGroup.remove(new CallGroup(holder));
    }
}
