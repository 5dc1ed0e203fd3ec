package io.hotshard.engine.move;

import io.hotshard.engine.move.MoveMessage.ClaimReport;
import io.hotshard.engine.move.MoveTable.Conflicts;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out that this shard has lost a move, as it does if all its replicas are restored from copies. It then stops
 * serving what it had given away, but deletes and adopts nothing until {@link RangeRecovery} runs.
 *
 * <p>Only the other shard of a lost move knows of it, so every shard keeps reporting to its former move partners.
 */
final class ConflictDetector {
    private static final Logger LOGGER = LoggerFactory.getLogger(ConflictDetector.class);
    private static final long CHECK_INTERVAL_NS = 1_000_000_000;

    private final int shardId;
    private final MoveTable table;
    private final Ownership ownership;
    private final ClaimExchange exchange;
    private final MoveSource source;
    private final MoveDestination destination;
    private final Consumer<Runnable> afterCommit;
    private final SortedSet<Integer> conflictingShardIds = new TreeSet<>();

    /** A deposed leader lacks its successor's moves too, so only the commit of a conflict proves a loss. */
    private final SortedSet<Integer> committedShardIds = new TreeSet<>();

    private final Set<Integer> answeredShardIds = new HashSet<>();
    private long nextCheckNs;
    private int partnerIndex;

    ConflictDetector(MoveContext context, ClaimExchange exchange, MoveSource source, MoveDestination destination) {
        this.shardId = context.links().getLocalShardId();
        this.table = context.table();
        this.ownership = context.ownership();
        this.afterCommit = context.afterCommit();
        this.exchange = exchange;
        this.source = source;
        this.destination = destination;
        Conflicts stored = table.readRecord(Conflicts.class);
        if (stored != null && !ownership.isRecovering()) {
            conflictingShardIds.addAll(stored.shardIds());
            committedShardIds.addAll(stored.shardIds());
        }
        exchange.requestReports(ownership.getPartnerShardIds());
    }

    boolean hasConflict() {
        return !conflictingShardIds.isEmpty();
    }

    /** Includes a successor that the directory has lost, since a recovery of this shard takes its range back. */
    List<Integer> getConflictingShardIds() {
        SortedSet<Integer> shardIds = new TreeSet<>(committedShardIds);
        if (!ownership.isRecovering()) {
            shardIds.addAll(ownership.findUnknownSuccessorShardIds());
        }
        return List.copyOf(shardIds);
    }

    /** Returns the shards to which the directory assigns one of this shard's ranges, and whose claims this leader lacks. */
    List<Integer> listUnconfirmedShardIds() {
        return ownership.findPublishedOwnerShardIds().stream()
                .filter(ownerShardId ->
                        ownerShardId != shardId && ownerShardId >= 0 && ownership.isKnownShard(ownerShardId))
                .filter(ownerShardId -> !answeredShardIds.contains(ownerShardId))
                .distinct()
                .toList();
    }

    long getNextCheckNs() {
        return nextCheckNs;
    }

    /** Selects one partner in turn, and every shard to which the directory assigns a range of this one. */
    void requestDueReports(long nowNs) {
        if (nowNs >= nextCheckNs) {
            nextCheckNs = nowNs + CHECK_INTERVAL_NS;
            exchange.requestReports(ownership.findPublishedOwnerShardIds());
            List<Integer> partnerShardIds = ownership.getPartnerShardIds();
            if (!partnerShardIds.isEmpty()) {
                partnerIndex = (partnerIndex + 1) % partnerShardIds.size();
                exchange.requestReports(List.of(partnerShardIds.get(partnerIndex)));
            }
        }
    }

    void handleReport(int senderShardId, ClaimReport report) {
        answeredShardIds.add(senderShardId);
        ownership.visitSupersededClaims(report.claims(), (local, remote) -> {
            if (local.getShardId() == shardId && remote.getShardId() != shardId) {
                source.abortCopy();
                ownership.storeClaim(remote);
                addConflict(senderShardId, remote);
            } else if (remote.getShardId() == shardId
                    && remote.generation() != Claim.NO_GENERATION
                    && !awaitsActivation(senderShardId, report, remote.generation())) {
                addConflict(senderShardId, remote);
            }
        });
    }

    /** A source keeps its handoff until the activation has committed. Any other sender does not know. */
    private boolean awaitsActivation(int senderShardId, ClaimReport report, long moveId) {
        return destination.getMoveId(senderShardId) == moveId
                ? report.handoffMoveId() == moveId
                : destination.isReceiving(moveId);
    }

    private void addConflict(int otherShardId, Claim claim) {
        if (conflictingShardIds.add(otherShardId)) {
            table.writeRecord(Conflicts.class, new Conflicts(List.copyOf(conflictingShardIds)));
            afterCommit.accept(() -> {
                committedShardIds.add(otherShardId);
                LOGGER.error("shardId={} lacks the move behind {} of shardId={}", shardId, claim, otherShardId);
            });
        }
    }
}
