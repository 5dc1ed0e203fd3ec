package io.hotshard.testkit.history;

/**
 * Names one list. Every list is empty at first.
 *
 * @param lendable whether transactions of other partitions can access the list
 */
public record ListKey(boolean lendable, long partitionId, long key) {
    @Override
    public String toString() {
        return (lendable ? "lendable:" : "home:") + partitionId + "/" + key;
    }
}
