package io.hotshard.cluster.agent;

import io.hotshard.cluster.agent.NodeFiles.ScheduledCallBound;
import io.hotshard.cluster.agent.NodeFiles.ShardPosition;
import io.hotshard.cluster.agent.NodeFiles.ShardPositions;
import io.hotshard.engine.history.WitnessReply;
import io.hotshard.engine.history.WitnessReport;
import io.hotshard.protocol.HistoryPosition;
import java.io.IOException;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The committed positions of the shards of which this node is a witness. A record that is lost or outdated can only hide
 * a loss, and never feigns one, so the file is written in the background.
 */
final class WitnessRecords {
    private static final long WRITE_INTERVAL_MS = 2_000;

    /** Limits the warnings of a full disk. */
    private static final long RETRY_INTERVAL_MS = 30_000;

    private final NodeFiles files;
    private final FileTasks tasks;
    private final IntPredicate isWitnessOfShard;
    private final NavigableMap<Integer, HistoryPosition> positionsByShardId = new TreeMap<>();
    private final NavigableMap<Integer, Long> lastScheduledCallIdsByShardId = new TreeMap<>();
    /** The shards of which this process has recorded a checked position, and has been a witness ever since. */
    private final Set<Integer> continuousShardIds = new HashSet<>();

    private boolean hasChanged;
    private long nextWriteMs = Long.MIN_VALUE;

    /** Blocks, to read the file. */
    WitnessRecords(NodeFiles files, FileTasks tasks, IntPredicate isWitnessOfShard) throws IOException {
        this.files = files;
        this.tasks = tasks;
        this.isWitnessOfShard = isWitnessOfShard;
        ShardPositions stored = files.readPositions();
        stored.positions().forEach(entry -> positionsByShardId.put(entry.shardId(), entry.position()));
        stored.scheduledCallBounds()
                .forEach(bound -> lastScheduledCallIdsByShardId.put(bound.shardId(), bound.lastScheduledCallId()));
    }

    /** Returns null if the report needs no reply. */
    @Nullable
    WitnessReply handleReport(WitnessReport report, long directoryVersion) {
        int shardId = report.shardId();
        HistoryPosition recorded = report.advanceRecord(positionsByShardId.getOrDefault(shardId, HistoryPosition.NONE));
        hasChanged |= !recorded.equals(positionsByShardId.put(shardId, recorded));
        boolean isRecorded = report.matchesRecord(recorded);
        if (isRecorded) {
            lastScheduledCallIdsByShardId.merge(shardId, report.lastScheduledCallId(), Math::max);
        }
        if (isRecorded && report.isChecked() && isWitnessOfShard.test(shardId)) {
            continuousShardIds.add(shardId);
        }
        return isRecorded && !report.needsReply()
                ? null
                : new WitnessReply(
                        shardId,
                        report.position(),
                        recorded,
                        continuousShardIds.contains(shardId),
                        directoryVersion,
                        lastScheduledCallIdsByShardId.getOrDefault(shardId, 0L));
    }

    /** Must follow each change of the cluster state, since a displaced witness receives no further positions. */
    void handleSelectionChange() {
        continuousShardIds.removeIf(shardId -> !isWitnessOfShard.test(shardId));
    }

    void writeChanges(long nowMs) {
        if (!hasChanged || nowMs < nextWriteMs) {
            return;
        }
        hasChanged = false;
        nextWriteMs = Long.MAX_VALUE;
        writeRecords(succeeded -> {
            hasChanged |= !succeeded;
            nextWriteMs = nowMs + (succeeded ? WRITE_INTERVAL_MS : RETRY_INTERVAL_MS);
        });
    }

    /** Writes at once, after any write that is in progress. */
    void writeRecords(Consumer<Boolean> onFinished) {
        ShardPositions positions = copyPositions();
        tasks.submitWork("store the positions of shards", () -> files.writePositions(positions), onFinished);
    }

    private ShardPositions copyPositions() {
        return new ShardPositions(
                positionsByShardId.entrySet().stream()
                        .map(entry -> new ShardPosition(entry.getKey(), entry.getValue()))
                        .toList(),
                lastScheduledCallIdsByShardId.entrySet().stream()
                        .map(entry -> new ScheduledCallBound(entry.getKey(), entry.getValue()))
                        .toList());
    }
}
