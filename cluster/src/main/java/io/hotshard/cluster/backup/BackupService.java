package io.hotshard.cluster.backup;

import io.hotshard.cluster.archive.ArchiveService;
import io.hotshard.cluster.backup.BackupMessage.CloseSession;
import io.hotshard.cluster.backup.BackupMessage.Done;
import io.hotshard.cluster.backup.BackupMessage.GetLoad;
import io.hotshard.cluster.backup.BackupMessage.OpenSession;
import io.hotshard.cluster.backup.BackupMessage.ReadArchive;
import io.hotshard.cluster.backup.BackupMessage.ReadLog;
import io.hotshard.cluster.backup.BackupMessage.ReadScan;
import io.hotshard.cluster.backup.BackupMessage.Refusal;
import io.hotshard.cluster.backup.BackupMessage.ReplicaLoad;
import io.hotshard.cluster.backup.BackupMessage.SessionStart;
import io.hotshard.engine.ShardEngine;
import io.hotshard.engine.context.WriteLimits;
import io.hotshard.protocol.Frames;
import io.hotshard.replication.Replica;
import io.hotshard.replication.ReplicaStatus;
import io.hotshard.storage.checkpoint.ShardStore;
import io.hotshard.storage.log.SegmentedLog;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** Answers the {@link BackupMessage}s for one replica. Shard thread only. */
public final class BackupService {
    /** A session holds files and log entries, so it must not outlive a killed command for long. */
    private static final long SESSION_TIMEOUT_NS = 120_000_000_000L;

    private record PendingRequest(BackupMessage message, Consumer<BackupMessage> onReply) {}

    private record Lease(BackupSession session, long expiryNs) {}

    private final ArchiveService archive;
    private final Replica replica;
    private final SegmentedLog log;
    private final ShardStore store;
    private final BooleanSupplier isSpaceNeeded;
    private final LongSupplier threadLoad;
    private final long maxRetainedLogBytes;
    private final LeaderRequests leaderRequests;
    private final ArrayDeque<PendingRequest> requests = new ArrayDeque<>();
    private final Map<Long, Lease> leasesBySessionId = new TreeMap<>();

    /** threadLoad returns the call rate of the busy leaders on the replica's thread. */
    public BackupService(
            ArchiveService archive,
            ShardEngine engine,
            SegmentedLog log,
            ShardStore store,
            WriteLimits limits,
            BooleanSupplier isSpaceNeeded,
            LongSupplier threadLoad,
            long maxRetainedLogBytes) {
        this.replica = engine.getReplica();
        this.archive = archive;
        this.log = log;
        this.store = store;
        this.isSpaceNeeded = isSpaceNeeded;
        this.threadLoad = threadLoad;
        this.maxRetainedLogBytes = maxRetainedLogBytes;
        this.leaderRequests = new LeaderRequests(engine, store, limits);
        engine.setStepDownListener(this::handleStepDown);
    }

    public void submitRequest(BackupMessage request, Consumer<BackupMessage> onReply) {
        if (request instanceof BackupMessage.LeaderRequest leaderRequest) {
            leaderRequests.handleRequest(leaderRequest, onReply);
        } else {
            requests.add(new PendingRequest(request, onReply));
        }
    }

    public long getArchivedTimeMs() {
        return archive.getArchivedTimeMs();
    }

    /** Runs between batches. Returns when the next step is due, or Long.MAX_VALUE if other events will prompt it. */
    public long poll(long nowNs) {
        if (requests.isEmpty() && leasesBySessionId.isEmpty()) {
            // A step-down closes sessions between two polls.
            log.retainEntriesAfter(Long.MAX_VALUE);
            return Long.MAX_VALUE;
        }
        closeSessions(_ -> store.isLoadingRows(), "the replica is loading its leader's checkpoint");
        while (!requests.isEmpty()) {
            PendingRequest request = requests.removeFirst();
            handleRequest(request.message(), request.onReply(), nowNs);
        }
        closeSessions(lease -> lease.expiryNs() <= nowNs, "the session has timed out");
        boolean canProgress = false;
        long retainedIndex = Long.MAX_VALUE;
        for (Lease lease : leasesBySessionId.values()) {
            canProgress |= lease.session().continueScan();
            if (canRetainLogAfter(lease.session().getCopiedIndex())) {
                retainedIndex = Math.min(retainedIndex, lease.session().getCopiedIndex());
            }
        }
        log.retainEntriesAfter(retainedIndex);
        return canProgress ? nowNs : Long.MAX_VALUE;
    }

    private void handleRequest(BackupMessage request, Consumer<BackupMessage> onReply, long nowNs) {
        switch (request) {
            case GetLoad _ -> onReply.accept(describeLoad());
            // A restored node can have outdated tokens until it reaches a leader.
            case OpenSession _ when describeLoad() instanceof Refusal refusal -> onReply.accept(refusal);
            case OpenSession open -> {
                closeSession(open.sessionId());
                renewLease(open.sessionId(), new BackupSession(replica, log, store), nowNs);
                onReply.accept(new SessionStart(
                        replica.getAppliedPosition(), store.getRows().getRowCount()));
            }
            case ReadScan read ->
                useSession(read.sessionId(), onReply, nowNs, session -> session.requestChunk(read, onReply));
            case ReadLog read ->
                useSession(read.sessionId(), onReply, nowNs, session -> session.readLog(read, onReply));
            case ReadArchive read -> archive.readEntries(read, onReply);
            case CloseSession close -> {
                closeSession(close.sessionId());
                onReply.accept(new Done());
            }
            default -> onReply.accept(new Refusal(request.getClass().getSimpleName() + " is not a request"));
        }
    }

    private BackupMessage describeLoad() {
        ReplicaStatus status = replica.getStatus();
        return status.verified() && status.leaderNodeId() != Frames.NO_NODE && !store.isLoadingRows()
                ? new ReplicaLoad(status.role() == ReplicaStatus.Role.LEADER, threadLoad.getAsLong())
                : new Refusal("the replica has no leader, or has yet to catch up");
    }

    private void useSession(
            long sessionId, Consumer<BackupMessage> onReply, long nowNs, Consumer<BackupSession> action) {
        Lease lease = leasesBySessionId.get(sessionId);
        if (lease == null) {
            onReply.accept(new Refusal("a restart, a failover or a timeout has ended sessionId=" + sessionId));
        } else {
            renewLease(sessionId, lease.session(), nowNs);
            action.accept(lease.session());
        }
    }

    private void renewLease(long sessionId, BackupSession session, long nowNs) {
        leasesBySessionId.put(sessionId, new Lease(session, nowNs + SESSION_TIMEOUT_NS));
    }

    /** A backup that falls behind loses its session, because the log that it holds could stop the shard's writes. */
    private boolean canRetainLogAfter(long index) {
        return !isSpaceNeeded.getAsBoolean()
                && index >= log.getStartPosition().index()
                && log.getBytesAfter(Math.min(index, log.getLastIndex())) <= maxRetainedLogBytes;
    }

    private void handleStepDown(long commitIndex) {
        leaderRequests.refuseUncommittedRequests();
        closeSessions(lease -> lease.session().hasScannedBeyond(commitIndex), "the leader has undone scanned rows");
    }

    private void closeSession(long sessionId) {
        Lease lease = leasesBySessionId.remove(sessionId);
        if (lease != null) {
            lease.session().close("the session was closed");
        }
    }

    private void closeSessions(Predicate<Lease> condition, String reason) {
        for (Iterator<Lease> leases = leasesBySessionId.values().iterator(); leases.hasNext(); ) {
            Lease lease = leases.next();
            if (condition.test(lease)) {
                leases.remove();
                lease.session().close(reason);
            }
        }
    }
}
