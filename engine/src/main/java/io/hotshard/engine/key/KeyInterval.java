package io.hotshard.engine.key;

/**
 * Keys of one table in one partition, from this key on. Each key component has its own bounds, so the intervals
 * (1000..2000, event 1) and (1000..2000, event 2) are disjoint. Reusable.
 */
public class KeyInterval extends KeyView {
    /** See {@link KeySpans}. */
    public int spans;

    public final KeyInterval setInterval(KeyView key, int newSpans) {
        setKey(key.partitionHash, key.tableId, key.firstKey, key.secondKey);
        spans = newSpans;
        return this;
    }

    public final boolean isSingleKey() {
        return spans == KeySpans.NONE;
    }

    public final boolean containsKey(KeyView key) {
        return isInTableOf(key) && containsComponents(key.firstKey, key.secondKey);
    }

    public final boolean containsComponents(long otherFirstKey, long otherSecondKey) {
        return KeySpans.containsValue(firstKey, KeySpans.getFirstSpan(spans), otherFirstKey)
                && KeySpans.containsValue(secondKey, KeySpans.getSecondSpan(spans), otherSecondKey);
    }

    public final boolean overlapsInterval(KeyInterval other) {
        return isInTableOf(other)
                && getMinFirstKey() <= other.getMaxFirstKey()
                && other.getMinFirstKey() <= getMaxFirstKey()
                && getMinSecondKey() <= other.getMaxSecondKey()
                && other.getMinSecondKey() <= getMaxSecondKey();
    }

    /** Grows this interval until it contains other, which must be in the same table. A descending span stays so. */
    public final void includeInterval(KeyInterval other) {
        long minFirstKey = Math.min(getMinFirstKey(), other.getMinFirstKey());
        long maxFirstKey = Math.max(getMaxFirstKey(), other.getMaxFirstKey());
        long minSecondKey = Math.min(getMinSecondKey(), other.getMinSecondKey());
        long maxSecondKey = Math.max(getMaxSecondKey(), other.getMaxSecondKey());
        int firstSpan = resizeSpan(KeySpans.getFirstSpan(spans), maxFirstKey - minFirstKey);
        int secondSpan = resizeSpan(KeySpans.getSecondSpan(spans), maxSecondKey - minSecondKey);
        firstKey = firstSpan < 0 ? maxFirstKey : minFirstKey;
        secondKey = secondSpan < 0 ? maxSecondKey : minSecondKey;
        spans = KeySpans.packSpans(firstSpan, secondSpan);
    }

    private static int resizeSpan(int span, long unsignedWidth) {
        int bitCount = Long.SIZE - Long.numberOfLeadingZeros(unsignedWidth);
        return span < 0 && bitCount != KeySpans.UNBOUNDED ? -bitCount : bitCount;
    }

    public final RowKey getMinKey() {
        return new RowKey(partitionHash, tableId, getMinFirstKey(), getMinSecondKey());
    }

    public final RowKey getMaxKey() {
        return new RowKey(partitionHash, tableId, getMaxFirstKey(), getMaxSecondKey());
    }

    public final long getMinFirstKey() {
        return KeySpans.computeMinValue(firstKey, KeySpans.getFirstSpan(spans));
    }

    public final long getMaxFirstKey() {
        return KeySpans.computeMaxValue(firstKey, KeySpans.getFirstSpan(spans));
    }

    public final long getMinSecondKey() {
        return KeySpans.computeMinValue(secondKey, KeySpans.getSecondSpan(spans));
    }

    public final long getMaxSecondKey() {
        return KeySpans.computeMaxValue(secondKey, KeySpans.getSecondSpan(spans));
    }
}
