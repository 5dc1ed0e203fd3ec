package io.hotshard.storage.checkpoint;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.storage.files.FileAppender;
import io.hotshard.storage.files.FileDigest;
import io.hotshard.storage.files.SharedFile;
import io.hotshard.storage.rows.RowStore;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Copies rows to a file in short steps, between which the rows may change. Shard thread only.
 *
 * <p>One block is filled while the other is written and synced, so the disk's own speed paces the copy.
 */
final class RowCopier implements RowStore.RunVisitor {
    /** The cost of visiting a row, in the unit of the cost of copying one byte. */
    private static final int ROW_OVERHEAD_BYTES = 24;

    private final RowStore rows;
    private final @Nullable ChangedRows changes;
    private final boolean copiesDeletions;
    private final ByteWriter changedValue = new ByteWriter();
    private final SharedFile file;
    private final FileAppender appender;
    private final CopySizes sizes;
    /** The blocks that no disk task uses. The first is being filled. */
    private final ArrayDeque<RowBlock> idleBlocks = new ArrayDeque<>(List.of(new RowBlock(), new RowBlock()));

    private long nextPartitionHash = Long.MIN_VALUE;
    private int nextTableId;
    private long nextFirstKey = Long.MIN_VALUE;
    private long nextSecondKey = Long.MIN_VALUE;
    private int remainingStepBytes;
    private boolean isScanComplete;
    private long nextBlockIndex;
    private long copiedBytes;
    private long writtenBytes;
    private @Nullable FileDigest digest;

    /** With changes, it copies only the rows that they have selected. */
    RowCopier(RowStore rows, @Nullable ChangedRows changes, boolean copiesDeletions, SharedFile file, CopySizes sizes) {
        this.rows = rows;
        this.changes = changes;
        this.copiesDeletions = copiesDeletions;
        this.file = file;
        this.appender = new FileAppender(file.getName());
        this.sizes = sizes;
    }

    boolean canCopy() {
        return !isScanComplete && !idleBlocks.isEmpty();
    }

    /** Requires {@link #canCopy}. */
    void copyNextRows() {
        remainingStepBytes = sizes.stepBytes();
        // stopIfStepEnded clears the flag if it stops before the last row.
        isScanComplete = true;
        if (changes == null) {
            rows.scanRuns(nextPartitionHash, nextTableId, nextFirstKey, nextSecondKey, sizes.stepBytes(), this);
        } else {
            changes.scanKeys(nextPartitionHash, nextTableId, nextFirstKey, nextSecondKey, this::copyChangedRow);
        }
        if (isScanComplete || idleBlocks.getFirst().getSizeBytes() >= sizes.blockBytes() - sizes.stepBytes()) {
            submitBlock(idleBlocks.removeFirst(), nextBlockIndex++, isScanComplete);
        }
    }

    boolean isScanComplete() {
        return isScanComplete;
    }

    /** Returns the cost of the copy so far, in bytes. */
    long getCopiedBytes() {
        return copiedBytes;
    }

    long getWrittenBytes() {
        return writtenBytes;
    }

    /** Returns the digest of the file, or null until all of it is synced. */
    @Nullable
    FileDigest getDigest() {
        return digest;
    }

    @Override
    public boolean visitRow(long partitionHash, int tableId, long firstKey, long secondKey, byte[] value, int length) {
        return copyValue(partitionHash, tableId, firstKey, secondKey, value, length, false);
    }

    @Override
    public boolean visitRun(long partitionHash, int tableId, long firstKey, long secondKey, byte[] run, int length) {
        return copyValue(partitionHash, tableId, firstKey, secondKey, run, length, true);
    }

    private boolean copyChangedRow(
            long partitionHash, int tableId, long firstKey, long secondKey, byte[] keyValue, int length) {
        if (stopIfStepEnded(partitionHash, tableId, firstKey, secondKey)) {
            return false;
        }
        if (Objects.requireNonNull(changes).isSelected(keyValue, length)) {
            changedValue.clear();
            boolean isDeleted = rows.get(partitionHash, tableId, firstKey, secondKey, changedValue) == RowStore.ABSENT;
            if (!isDeleted || copiesDeletions) {
                return copyValue(
                        partitionHash,
                        tableId,
                        firstKey,
                        secondKey,
                        changedValue.getArray(),
                        changedValue.getLength(),
                        isDeleted);
            }
        }
        remainingStepBytes -= ROW_OVERHEAD_BYTES;
        return true;
    }

    /** If the step has ended, makes the given key the first of the next step, and returns true. */
    private boolean stopIfStepEnded(long partitionHash, int tableId, long firstKey, long secondKey) {
        if (remainingStepBytes > 0) {
            return false;
        }
        nextPartitionHash = partitionHash;
        nextTableId = tableId;
        nextFirstKey = firstKey;
        nextSecondKey = secondKey;
        isScanComplete = false;
        return true;
    }

    private boolean copyValue(
            long partitionHash, int tableId, long firstKey, long secondKey, byte[] value, int length, boolean isRun) {
        if (stopIfStepEnded(partitionHash, tableId, firstKey, secondKey)) {
            return false;
        }
        idleBlocks.getFirst().addRow(partitionHash, tableId, firstKey, secondKey, value, length, isRun);
        remainingStepBytes -= ROW_OVERHEAD_BYTES + length;
        copiedBytes += ROW_OVERHEAD_BYTES + length;
        return true;
    }

    private void submitBlock(RowBlock block, long blockIndex, boolean isLast) {
        file.submitWrite(
                files -> {
                    block.appendTo(files, appender, blockIndex);
                    return appender.getDigest();
                },
                writtenDigest -> {
                    writtenBytes = writtenDigest.sizeBytes();
                    block.clear();
                    idleBlocks.addLast(block);
                    if (isLast) {
                        digest = writtenDigest;
                    }
                });
    }
}
