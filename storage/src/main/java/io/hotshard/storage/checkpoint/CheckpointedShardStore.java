package io.hotshard.storage.checkpoint;

import io.hotshard.api.codec.UnsupportedFormatException;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.files.FileAllocator;
import io.hotshard.storage.files.FileKind;
import io.hotshard.storage.files.ObsoleteFiles;
import io.hotshard.storage.files.SharedFile;
import io.hotshard.storage.log.LogPosition;
import io.hotshard.storage.results.ResultFile;
import io.hotshard.storage.results.ResultFileVerifier;
import io.hotshard.storage.results.ResultSelector;
import io.hotshard.storage.results.ResultStore;
import io.hotshard.storage.results.SpillingResultStore;
import io.hotshard.storage.rows.RowStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link ShardStore} whose checkpoint is a {@link Manifest}, files of {@link RowBlock}s, and result files that
 * successive checkpoints share.
 *
 * <p>All files are written, published and deleted on the BACKGROUND queue, so manifests become durable in the order of
 * their submission. The latest durable checkpoint holds a reference to its files until its successor is durable.
 */
public final class CheckpointedShardStore implements ShardStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointedShardStore.class);

    /** About a minute of verifications. */
    private static final int READ_ERRORS_PER_REPLAY = 60;

    private final Disk disk;
    private final FileAllocator allocator;
    private final CopySizes sizes;
    private final SpillingResultStore results;
    private final ResultFileVerifier verifier;
    private final ReplayInputVerifier replayInputVerifier;
    private final boolean wasDamaged;
    /** The files of a damaged checkpoint, which are kept until a new one is durable. */
    private final List<SharedFile> damagedFiles;

    private final ObsoleteFiles obsoleteFiles = new ObsoleteFiles();

    private RowStore rows;
    private @Nullable Checkpoint durableCheckpoint;
    private long durableCheckpointBytes;
    /** The row memory of the rows in the latest checkpoint. */
    private long checkpointRowBytes;

    /** The size of the rows file that is being published for the first time. */
    private long publishingBytes;

    private @Nullable CheckpointWriter writer;
    private boolean isPublishing;
    private boolean isLoadingRows;
    private @Nullable CheckpointSink sink;

    private CheckpointedShardStore(Disk disk, Recovery recovery, long resultMemoryBytes, long hashSeed) {
        this.disk = disk;
        this.allocator = new FileAllocator(disk, recovery.nextFileNumber());
        this.sizes = CopySizes.fromMemoryBudget(resultMemoryBytes);
        this.results = new SpillingResultStore(disk, allocator, resultMemoryBytes, hashSeed);
        this.verifier = new ResultFileVerifier(disk);
        this.replayInputVerifier = new ReplayInputVerifier(disk);
        this.wasDamaged = recovery.foundDamage();
        this.damagedFiles = new ArrayList<>(adoptFiles(disk, recovery.damagedFileNames()));
        this.rows = recovery.rows();
        Manifest manifest = recovery.manifest();
        if (manifest != null) {
            List<String> names = manifest.listFiles().stream()
                    .map(Manifest.FileEntry::fileName)
                    .toList();
            durableCheckpoint = Checkpoint.create(manifest, adoptFiles(disk, names));
            durableCheckpointBytes = durableCheckpoint.computeSizeBytes();
            checkpointRowBytes = rows.getUsedBytes();
            results.restoreSnapshot(durableCheckpoint.resultFiles());
            results.ignoreBatchesThrough(durableCheckpoint.resultsIndex());
        }
    }

    /**
     * Verifies and loads the latest checkpoint. It blocks, and submits no task.
     *
     * @param resultMemoryBytes the budget for results in memory, at least {@link SpillingResultStore#MIN_MEMORY_BYTES}
     * @param hashSeed a number that clients cannot predict; it may differ between replicas and between opens
     * @throws UnsupportedFormatException if an intact file has another version; no file has then been changed
     */
    public static CheckpointedShardStore open(
            Disk disk, long resultMemoryBytes, long hashSeed, DamageRecorder damageRecorder) throws IOException {
        Recovery recovery = Recovery.recover(disk.getFileSystem(), damageRecorder);
        try {
            return new CheckpointedShardStore(disk, recovery, resultMemoryBytes, hashSeed);
        } catch (RuntimeException failure) {
            recovery.rows().close();
            throw failure;
        }
    }

    /** Frees the space of a closed store's unfinished checkpoints and transfers, as {@link #open} would. Blocks. */
    public static void deleteUnfinishedFiles(Disk disk) throws IOException {
        Recovery.deleteUnfinishedFiles(disk.getFileSystem());
    }

    @Override
    public RowStore getRows() {
        return rows;
    }

    @Override
    public ResultStore getResults() {
        return results;
    }

    @Override
    public LogPosition getCheckpointPosition() {
        return durableCheckpoint == null ? LogPosition.ORIGIN : durableCheckpoint.startPosition();
    }

    @Override
    public LogPosition getCheckpointEndPosition() {
        return durableCheckpoint == null ? LogPosition.ORIGIN : durableCheckpoint.endPosition();
    }

    @Override
    public byte @Nullable [] findCheckpointMetadata() {
        return durableCheckpoint == null ? null : durableCheckpoint.metadata();
    }

    @Override
    public boolean wasDamaged() {
        return wasDamaged;
    }

    @Override
    public boolean isCheckpointInProgress() {
        return writer != null || isPublishing || sink != null;
    }

    @Override
    public boolean isReceivingCheckpoint() {
        return sink != null;
    }

    @Override
    public boolean isLoadingRows() {
        return isLoadingRows;
    }

    @Override
    public long getCopiedBytes() {
        return (writer == null ? 0 : writer.getCopiedBytes()) + (sink == null ? 0 : sink.getWrittenBytes());
    }

    @Override
    public StoreSizes getSizes() {
        long rowsFileBytes = durableCheckpoint == null ? 0 : durableCheckpoint.computeRowsFileBytes();
        // An increment leaves the rows that it replaces or deletes in the earlier files.
        boolean hasIncrements =
                durableCheckpoint != null && durableCheckpoint.rowsFiles().size() > 1;
        return new StoreSizes(
                rowsFileBytes,
                durableCheckpointBytes,
                durableCheckpoint == null ? 0 : durableCheckpoint.estimateManifestBytes(),
                Math.max(0, Math.max(checkpointRowBytes, hasIncrements ? rowsFileBytes : 0) - rows.getUsedBytes()),
                results.getUnwrittenBytes(),
                publishingBytes
                        + (writer == null ? 0 : writer.getWrittenBytes())
                        + (sink == null ? 0 : sink.getWrittenBytes()),
                obsoleteFiles.getDeletingBytes(),
                obsoleteFiles.getReferencedBytes());
    }

    @Override
    public void startCheckpoint(LogPosition appliedPosition, byte[] metadata) {
        startWriter(appliedPosition, appliedPosition, metadata, List.of(), null);
    }

    @Override
    public void startIncrementalCheckpoint(
            LogPosition startPosition, LogPosition appliedPosition, byte[] metadata, ChangedRows changes) {
        startWriter(
                startPosition,
                appliedPosition,
                metadata,
                durableCheckpoint == null ? List.of() : durableCheckpoint.rowsFiles(),
                changes);
    }

    private void startWriter(
            LogPosition startPosition,
            LogPosition appliedPosition,
            byte[] metadata,
            List<RowsFile> baseFiles,
            @Nullable ChangedRows changes) {
        if (isCheckpointInProgress()) {
            throw new IllegalStateException("a checkpoint is in progress at startPosition=" + startPosition);
        }
        if (appliedPosition.index() < getCheckpointEndPosition().index()) {
            throw new IllegalStateException("the rows are inconsistent at appliedPosition=" + appliedPosition
                    + ", before checkpointEndPosition=" + getCheckpointEndPosition());
        }
        SharedFile rowsFile = allocator.allocateFile(FileKind.ROWS);
        writer = new CheckpointWriter(
                startPosition,
                appliedPosition,
                metadata,
                rows,
                baseFiles,
                changes,
                rowsFile,
                results.captureSnapshot(),
                sizes);
    }

    @Override
    public boolean continueCheckpoint(LogPosition appliedPosition, long commitIndex) {
        if (writer == null) {
            return false;
        }
        boolean canProgress = writer.advance(appliedPosition, commitIndex);
        Checkpoint checkpoint = writer.pollCheckpoint();
        if (checkpoint != null && checkpoint.resultFiles().stream().anyMatch(this::isUnlistedFailedFile)) {
            // The log, which this checkpoint would replace, may hold the only intact copy of those results.
            checkpoint.releaseFiles();
            writer = null;
        } else if (checkpoint != null) {
            checkpointRowBytes = writer.getMaxRowBytes();
            publishingBytes = writer.getWrittenBytes();
            writer = null;
            publishCheckpoint(checkpoint);
        }
        return canProgress;
    }

    @Override
    public void cancelCheckpoint() {
        if (writer != null && !writer.isEndCommitted()) {
            discardWriter();
        }
    }

    @Override
    public void deleteExpiredResultFiles() {
        if (durableCheckpoint == null || isCheckpointInProgress()) {
            return;
        }
        Checkpoint unexpired = durableCheckpoint.withResultsFrom(results.getExpiryFloorMs());
        if (unexpired.resultFiles().size() < durableCheckpoint.resultFiles().size()) {
            unexpired.retainFiles();
            publishCheckpoint(unexpired);
        }
    }

    @Override
    public void purgeResults(List<ResultSelector> selectors, long maxDelayMs) {
        List<ResultFile> checkpointFiles =
                durableCheckpoint == null || writer != null ? List.of() : durableCheckpoint.resultFiles();
        results.purgeResults(selectors, maxDelayMs, checkpointFiles, this::replaceResultFiles);
    }

    /** During another checkpoint it has no effect, and a later step copies the files again. */
    private void replaceResultFiles(Map<ResultFile, ResultFile> copiesBySource) {
        if (durableCheckpoint != null
                && !isCheckpointInProgress()
                && durableCheckpoint.resultFiles().stream().anyMatch(copiesBySource::containsKey)) {
            Checkpoint purged = durableCheckpoint.withResultCopies(copiesBySource);
            purged.retainFiles();
            publishCheckpoint(purged);
        }
    }

    @Override
    public void discardCheckpoint(LogPosition position, byte[] metadata) {
        if (isCheckpointInProgress()) {
            return;
        }
        LOGGER.warn("Deleting the checkpoint in {}, because the next one does not fit beside it", disk.getFileSystem());
        // The deletions of the checkpoint's files follow on the same queue.
        Disk.Task<Boolean> deletion = files -> {
            MissingManifest.discardManifest(files);
            return true;
        };
        disk.submit(Disk.Queue.BACKGROUND, deletion, _ -> {});
        LogPosition endPosition =
                position.index() < getCheckpointEndPosition().index() ? getCheckpointEndPosition() : position;
        replaceDurableCheckpoint(
                new Checkpoint(position, endPosition, endPosition.index(), metadata, List.of(), List.of()));
    }

    @Override
    public boolean isCheckpointDiscarded() {
        return durableCheckpoint != null && durableCheckpoint.rowsFiles().isEmpty();
    }

    @Override
    public Source openSource(BooleanSupplier onReadError) {
        if (durableCheckpoint == null || isCheckpointDiscarded()) {
            throw new IllegalStateException("there is no durable checkpoint to send");
        }
        return new CheckpointSource(disk, durableCheckpoint, sizes.chunkBytes(), onReadError);
    }

    @Override
    public void verifyFailedResultFile() {
        verifier.verifyFailedFile(streamResultFiles());
    }

    @Override
    public boolean hasDamagedResultFile() {
        return streamResultFiles().anyMatch(ResultFile::isDamaged);
    }

    @Override
    public boolean hasWrongResultChecksum() {
        return streamResultFiles().anyMatch(ResultFile::hasWrongChecksum);
    }

    @Override
    public boolean hasUnlistedFailedFile() {
        return results.streamFiles().anyMatch(this::isUnlistedFailedFile);
    }

    @Override
    public boolean needsRepairByReplay(boolean includesReadErrors) {
        // An opening discards a checkpoint that lists a damaged file, and the log cannot replace that.
        if (isCheckpointInProgress()
                || isCheckpointDiscarded()
                || getListedResultFiles().stream().anyMatch(ResultFile::hasFailedRead)) {
            return false;
        }
        return hasWrongResultChecksum()
                || (includesReadErrors
                        && results.streamFiles()
                                        .mapToInt(ResultFile::getReadErrorCount)
                                        .sum()
                                >= READ_ERRORS_PER_REPLAY
                        && replayInputVerifier.pollVerification(durableCheckpoint));
    }

    private boolean isUnlistedFailedFile(ResultFile file) {
        return file.hasFailedRead() && !getListedResultFiles().contains(file);
    }

    private List<ResultFile> getListedResultFiles() {
        return durableCheckpoint == null ? List.of() : durableCheckpoint.resultFiles();
    }

    private Stream<ResultFile> streamResultFiles() {
        return Stream.concat(getListedResultFiles().stream(), results.streamFiles());
    }

    @Override
    public Sink openSink() {
        if (sink != null) {
            throw new IllegalStateException("another sink is open");
        }
        discardWriter();
        sink = new CheckpointSink(disk, allocator, rows.getUsedBytes(), new Installer());
        return sink;
    }

    @Override
    public void close() {
        if (sink != null) {
            sink.freeDecodedRows();
        }
        if (writer != null) {
            writer.freeMemory();
        }
        rows.close();
        results.close();
    }

    private void publishCheckpoint(Checkpoint checkpoint) {
        isPublishing = true;
        Disk.Task<Checkpoint> publication = files -> {
            checkpoint.createManifest().publish(files);
            return checkpoint;
        };
        disk.submit(Disk.Queue.BACKGROUND, publication, published -> {
            isPublishing = false;
            publishingBytes = 0;
            replaceDurableCheckpoint(published);
        });
    }

    private void replaceDurableCheckpoint(Checkpoint checkpoint) {
        if (durableCheckpoint != null) {
            durableCheckpoint.rowsFiles().stream()
                    .filter(file -> !checkpoint.rowsFiles().contains(file))
                    .forEach(file ->
                            obsoleteFiles.addFile(file.file(), file.digest().sizeBytes()));
            durableCheckpoint.releaseFiles();
        }
        durableCheckpoint = checkpoint;
        durableCheckpointBytes = checkpoint.computeSizeBytes();
        damagedFiles.forEach(SharedFile::release);
        damagedFiles.clear();
    }

    private void discardWriter() {
        if (writer != null) {
            if (writer.getWrittenBytes() > 0) {
                obsoleteFiles.addFile(writer.getRowsFile(), writer.getWrittenBytes());
            }
            writer.discardFiles();
            writer = null;
        }
    }

    private static List<SharedFile> adoptFiles(Disk disk, List<String> names) {
        return names.stream().map(name -> SharedFile.adoptFile(disk, name)).toList();
    }

    private final class Installer implements CheckpointSink.Owner {
        @Override
        public void installCheckpoint(Checkpoint checkpoint, RowStore receivedRows) {
            rows.close();
            rows = receivedRows;
            isLoadingRows = false;
            checkpointRowBytes = rows.getUsedBytes();
            results.restoreSnapshot(checkpoint.resultFiles());
            results.ignoreBatchesThrough(checkpoint.resultsIndex());
            replaceDurableCheckpoint(checkpoint);
        }

        @Override
        public void freeReplacedRows() {
            rows.close();
            isLoadingRows = true;
        }

        @Override
        public void onSinkClosed() {
            sink = null;
        }
    }
}
