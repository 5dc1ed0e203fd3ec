package io.hotshard.cli;

import io.hotshard.cluster.ShardStatus;
import io.hotshard.engine.history.AcceptedLoss;
import io.hotshard.engine.history.HistoryStatus;
import io.hotshard.engine.history.PeerRecovery;
import io.hotshard.server.admin.ClusterSurvey;
import java.io.PrintWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * The transactions that a recovered shard has lost and that other shards have acted on, according to one survey.
 *
 * @param previousEpoch the losses of the recoveries through this epoch are omitted
 */
record LossReport(ClusterSurvey survey, int shardId, long previousEpoch) {
    /** Returns whether the shard's leader has compared its history with all others, and they have listed their rows. */
    boolean isComplete() {
        return streamHistories(shardId)
                        .allMatch(history -> history.uncheckedShardIds().isEmpty())
                && streamLosses()
                        .allMatch(loss -> streamRecoveries(loss)
                                .anyMatch(recovery -> recovery.recoveryEpoch() >= loss.recoveryEpoch()));
    }

    void printLosses(PrintWriter output) {
        for (AcceptedLoss loss : streamLosses().toList()) {
            output.printf(
                    "  Its lost transactions with IDs %016x to %016x can be APPLIED ON SHARD %d ONLY, if they"
                            + " shared rows with it. Reconcile them.%n",
                    loss.firstId(), loss.lastId(), loss.peerShardId());
            printReturnedRows(loss, output);
        }
    }

    private void printReturnedRows(AcceptedLoss loss, PrintWriter output) {
        List<String> rowNames = streamRecoveries(loss)
                .flatMap(recovery -> recovery.selectRowNames(loss).stream())
                .distinct()
                .toList();
        if (!rowNames.isEmpty()) {
            output.printf(
                    "  They can have changed these rows of shard %d. Its leader knows only the last %d changes of its term.%n",
                    loss.peerShardId(), PeerRecovery.MAX_ROW_COUNT);
            rowNames.forEach(name -> output.println("    " + name));
        }
    }

    private Stream<AcceptedLoss> streamLosses() {
        return streamHistories(shardId)
                .flatMap(history -> history.acceptedLosses().stream())
                .filter(loss -> loss.recoveryEpoch() > previousEpoch);
    }

    private Stream<PeerRecovery> streamRecoveries(AcceptedLoss loss) {
        return streamHistories(loss.peerShardId())
                .flatMap(history -> history.peerRecoveries().stream())
                .filter(recovery -> recovery.peerShardId() == shardId);
    }

    private Stream<HistoryStatus> streamHistories(int reportedShardId) {
        return survey.reportsByNodeId().values().stream()
                .flatMap(report -> report.findShard(reportedShardId).stream())
                .map(ShardStatus::history);
    }
}
