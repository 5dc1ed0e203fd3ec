package io.hotshard.cluster.archive;

import io.hotshard.cluster.backup.BackupMessage;
import io.hotshard.cluster.backup.BackupMessage.CostRefusal;
import io.hotshard.cluster.backup.BackupMessage.LogChunk;
import io.hotshard.cluster.backup.BackupMessage.LogGap;
import io.hotshard.cluster.backup.BackupMessage.ReadArchive;
import io.hotshard.cluster.backup.BackupMessage.Refusal;
import io.hotshard.cluster.feed.ChangeSource;
import io.hotshard.cluster.feed.ReadAdmission;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.Clock;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.feed.RangeCursor;
import java.util.List;
import java.util.function.Consumer;

/** Answers an archive's worker for one replica, under the rules of the change feed. Shard thread only. */
public final class ArchiveService {
    private static final int MAX_CHUNK_BYTES = 1024 * 1024;

    /** Outlasts the interval between two collections of metrics. */
    private static final long REPORT_TIMEOUT_NS = 120_000_000_000L;

    private final ChangeSource source;
    private final Clock clock;
    private long archivedTimeMs;
    private long reportExpiryNs;

    public ArchiveService(ChangeSource source, Clock clock) {
        this.clock = clock;
        this.source = source;
    }

    /** Returns the time through which the shard was archived according to a recent request, or 0. */
    public long getArchivedTimeMs() {
        return clock.getMonotonicNs() < reportExpiryNs ? archivedTimeMs : 0;
    }

    /** Runs between batches. */
    public void readEntries(ReadArchive request, Consumer<BackupMessage> onReply) {
        archivedTimeMs = request.archivedTimeMs();
        reportExpiryNs = clock.getMonotonicNs() + REPORT_TIMEOUT_NS;
        if (request.afterIndex() < 0) {
            onReply.accept(new Refusal("afterIndex=" + request.afterIndex() + " is negative"));
            return;
        }
        RangeCursor cursor =
                new RangeCursor(RangeMap.UNASSIGNED.findRange(0), request.afterIndex(), request.position(), null, null);
        CallError error = source.findError(List.of(cursor));
        if (error != null) {
            onReply.accept(
                    switch (error.code()) {
                        case CURSOR_EXPIRED -> new LogGap(false);
                        case HISTORY_LOST -> new LogGap(true);
                        default -> new Refusal(error.message());
                    });
            return;
        }
        if (source.getCost() > request.maxCost()) {
            onReply.accept(new CostRefusal(source.getCost()));
            return;
        }
        long readableIndex = source.getLog().getReadableIndex();
        ReadAdmission admission = source.createReadAdmission();
        source.getLog()
                .readEntries(
                        request.afterIndex(),
                        Math.clamp(request.maxBytes(), 1, MAX_CHUNK_BYTES),
                        admission,
                        entries -> {
                            onReply.accept(
                                    entries.isEmpty() && admission.hasRefused()
                                            ? new Refusal("the replica " + admission.getRefusalReason())
                                            : new LogChunk(entries, readableIndex));
                            admission.releaseBytes();
                        });
    }
}
