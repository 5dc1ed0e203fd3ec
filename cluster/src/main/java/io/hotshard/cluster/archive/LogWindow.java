package io.hotshard.cluster.archive;

import io.hotshard.cluster.archive.ArchiveView.ChainView;
import io.hotshard.cluster.archive.LogObject.ShardPart;
import io.hotshard.cluster.archive.StreamCatalog.Base;
import io.hotshard.cluster.archive.StreamCatalog.Chain;
import io.hotshard.engine.batch.BatchFormat;
import io.hotshard.engine.batch.RowStoreSink;
import io.hotshard.engine.history.StoredHistory;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.replication.Replica;
import io.hotshard.replication.Terms;
import io.hotshard.storage.log.LogEntry;
import io.hotshard.storage.rows.OffHeapRowStore;
import io.hotshard.storage.rows.RowStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The end of one shard's log in a cut: a checkpoint, and the entries after it that the cut still includes. */
final class LogWindow implements AutoCloseable {
    @FunctionalInterface
    interface HeaderReader {
        LogObject readHeader(ArchiveStream stream, long sequence) throws IOException;
    }

    /** The state after an entry, or after the checkpoint. batch is null for an entry without one. */
    private record Step(
            long sequence,
            long index,
            long logBytes,
            HistoryPosition position,
            @Nullable SystemBatch batch) {}

    private final ChainView view;
    private final HeaderReader headers;
    private final long firstSequence;
    private final List<Step> steps = new ArrayList<>();

    /** The rows at the window's longest, which tell where each earlier term has ended. */
    private final RowStore historyRows = new OffHeapRowStore();

    LogWindow(ChainView view, HeaderReader headers) {
        this.view = view;
        this.headers = headers;
        this.firstSequence = view.chain().bases().getFirst().logSequence();
    }

    Chain getChain() {
        return view.chain();
    }

    /** Includes the archived batches before timeMs. isLatest tells whether that is the last restorable time. */
    void loadEntriesBefore(long timeMs, boolean isLatest) throws IOException {
        BiPredicate<Long, Long> precedesCut = (index, batchTimeMs) ->
                TimeReversal.precedesCut(getChain().timeReversals(), index, batchTimeMs, timeMs, isLatest);
        long lowSequence = firstSequence;
        long highSequence = view.lastSequence();
        // The first probe is the last object, which ends the search for most cuts of the latest time.
        for (long probe = highSequence; lowSequence < highSequence; probe = (lowSequence + highSequence + 1) / 2) {
            LogObject object = readNearbyHeader(probe, lowSequence + 1, highSequence);
            ShardPart part = getPart(object);
            if (precedesCut.test(part.index(), part.batchTimeMs())) {
                lowSequence = object.header().sequence();
            } else {
                highSequence = object.header().sequence() - 1;
            }
        }
        loadSteps(
                readHeader(lowSequence).header().checkpointSequence(), Math.min(lowSequence + 1, view.lastSequence()));
        dropStepsFrom(findStep(
                1,
                (index, batch) ->
                        !precedesCut.test(index, batch.summary().getCounters().timeMs())));
        listSystemBatches().forEach(batch -> BatchFormat.applyBatch(batch, new RowStoreSink(historyRows)));
    }

    /** Ends the window before its first dependency that fails isIncluded. Returns whether the window has changed. */
    boolean dropUnmetDependencies(BiPredicate<Integer, HistoryPosition> isIncluded) throws IOException {
        int stepIndex = findStep(
                0,
                (_, batch) -> batch.dependenciesByShardId().entrySet().stream()
                        .anyMatch(dependency -> !isIncluded.test(dependency.getKey(), dependency.getValue())));
        if (stepIndex == steps.size()) {
            return false;
        }
        long checkpointSequence = steps.getFirst().sequence();
        if (stepIndex > 0) {
            dropStepsFrom(stepIndex);
        } else if (checkpointSequence > firstSequence) {
            loadSteps(readHeader(checkpointSequence - 1).header().checkpointSequence(), checkpointSequence);
        } else {
            throw createBaseError();
        }
        return true;
    }

    /** A position that a recovery has given up counts as included, as it does for the shards themselves. */
    boolean includesPosition(HistoryPosition other) {
        HistoryPosition position = steps.getLast().position();
        if (other.isInSameTerm(position)) {
            return other.lastId() <= position.lastId();
        }
        return Terms.getRecoveryEpoch(other.term()) < Terms.getRecoveryEpoch(position.term())
                || (other.term() < position.term() && StoredHistory.containsPosition(historyRows, other));
    }

    /** Returns the batches whose result is the system rows at the cut. */
    List<byte[]> listSystemBatches() {
        return steps.stream()
                .flatMap(step -> Stream.ofNullable(step.batch()))
                .map(SystemBatch::effects)
                .toList();
    }

    ArchiveReference.Shard createReference() throws IOException {
        Step last = steps.getLast();
        Base base = getChain().bases().reversed().stream()
                .filter(candidate -> candidate.index() <= last.index())
                .findFirst()
                .orElseThrow(this::createBaseError);
        return new ArchiveReference.Shard(
                getChain().shardId(),
                view.stream().sliceIndex(),
                getChain().chainId(),
                base.files(),
                base.index(),
                last.index(),
                base.logSequence(),
                last.sequence(),
                Math.max(0, last.logBytes() - base.logBytes()));
    }

    @Override
    public void close() {
        historyRows.close();
    }

    private void loadSteps(long checkpointSequence, long lastSequence) throws IOException {
        LogObject checkpoint = readHeader(checkpointSequence);
        ShardPart start = getPart(checkpoint);
        SystemBatch rows = SystemBatch.extractBatch(checkpoint.readSystemRows(start));
        steps.clear();
        steps.add(new Step(
                checkpointSequence,
                start.index(),
                start.logBytes(),
                rows.summary().getPosition(HistoryPosition.NONE),
                rows));
        for (long sequence = checkpointSequence + 1; sequence <= lastSequence; sequence++) {
            LogObject object = readHeader(sequence);
            for (LogEntry entry :
                    object.readEntries(getPart(object), steps.getLast().index())) {
                Step previous = steps.getLast();
                SystemBatch batch = Replica.isBatch(entry) ? SystemBatch.extractBatch(entry.payload()) : null;
                HistoryPosition position =
                        batch == null ? previous.position() : batch.summary().getPosition(previous.position());
                steps.add(new Step(
                        sequence, entry.index(), previous.logBytes() + entry.payload().length, position, batch));
            }
        }
    }

    /** Returns the index of the first step from startIndex on whose log index and batch meet condition, or the number of steps. */
    private int findStep(int startIndex, BiPredicate<Long, SystemBatch> condition) {
        for (int stepIndex = startIndex; stepIndex < steps.size(); stepIndex++) {
            SystemBatch batch = steps.get(stepIndex).batch();
            if (batch != null && condition.test(steps.get(stepIndex).index(), batch)) {
                return stepIndex;
            }
        }
        return steps.size();
    }

    private void dropStepsFrom(int stepIndex) {
        steps.subList(stepIndex, steps.size()).clear();
    }

    /**
     * Reads the header of sequence, or else another from minSequence through maxSequence. A cut needs few of the objects that
     * its search probes, so damage to those must not fail it.
     */
    private LogObject readNearbyHeader(long sequence, long minSequence, long maxSequence) throws IOException {
        Set<Long> candidates = new LinkedHashSet<>(List.of(sequence));
        for (long distance = 1; distance <= 2 * (maxSequence - minSequence); distance *= 2) {
            candidates.add(Math.min(sequence + distance, maxSequence));
            candidates.add(Math.max(sequence - distance, minSequence));
        }
        IOException firstFailure = null;
        for (long candidate : candidates) {
            try {
                return readHeader(candidate);
            } catch (IOException e) {
                firstFailure = Objects.requireNonNullElse(firstFailure, e);
            }
        }
        throw Objects.requireNonNull(firstFailure);
    }

    private LogObject readHeader(long sequence) throws IOException {
        return headers.readHeader(view.stream(), sequence);
    }

    private ShardPart getPart(LogObject object) throws IOException {
        return object.getPart(getChain().shardId(), getChain().chainId());
    }

    private IOException createBaseError() {
        return new IOException("no base of shardId=" + getChain().shardId()
                + " precedes a consistent cut at this time, because the shards' clocks disagreed; choose a later time");
    }
}
