package io.hotshard.testkit.history;

import java.util.List;
import java.util.stream.LongStream;

/**
 * One step of a transaction. Each step observes its lists as they were before it.
 *
 * @param value the element of an APPEND, unique in a history; or the number of consecutive lists that a SCAN reads
 */
public record Operation(Kind kind, ListKey list, long value) {
    public enum Kind {
        READ,
        APPEND,
        SCAN
    }

    /** Returns the lists that this operation observes, in order. */
    public List<ListKey> listObservedKeys() {
        return LongStream.range(0, kind == Kind.SCAN ? value : 1)
                .mapToObj(offset -> new ListKey(list.lendable(), list.partitionId(), list.key() + offset))
                .toList();
    }
}
