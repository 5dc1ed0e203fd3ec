package io.hotshard.storage.rows;

/** A scan that passes a leaf or a page as one {@link RowRun}, unless the partition's inline row lies within it. */
final class RunScan extends RowScan {
    private final RowStore.RunVisitor runVisitor;
    private final int maxRunBytes;
    private final RowRun run = new RowRun();
    private final byte[] runBuffer = new byte[RowRun.MAX_BYTES];

    RunScan(int tableId, long firstKey, long secondKey, int maxRunBytes, RowStore.RunVisitor visitor) {
        super(tableId, firstKey, secondKey, TrieKey.MAX_TABLE_ID, visitor);
        this.maxRunBytes = maxRunBytes;
        this.runVisitor = visitor;
    }

    @Override
    boolean scanLeaf(long leaf, int offset) {
        int length = run.encodeLeaf(leaf, offset, runBuffer);
        return canVisitRun(length) ? visitRun(length) : super.scanLeaf(leaf, offset);
    }

    @Override
    boolean scanPage(long page, int firstDigit) {
        int length = run.encodePage(page, firstDigit, runBuffer);
        return canVisitRun(length) ? visitRun(length) : super.scanPage(page, firstDigit);
    }

    private boolean canVisitRun(int length) {
        return length != RowRun.NO_RUN
                && length <= maxRunBytes
                && isInlineRowDue(run.minKey) == isInlineRowDue(run.maxKey);
    }

    private boolean visitRun(int length) {
        TrieKey key = run.minKey;
        return visitInlineRowBefore(key)
                && runVisitor.visitRun(getPartitionHash(), key.tableId, key.firstKey, key.secondKey, runBuffer, length);
    }
}
