package io.hotshard.cluster.feed;

import io.hotshard.engine.LeaderAccess;
import io.hotshard.engine.ShardEngine;
import io.hotshard.engine.history.StoredHistory;
import io.hotshard.engine.move.Claim;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.feed.ChangeMessage;
import io.hotshard.protocol.feed.RangeCursor;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One connection's search for the present. A lent row can have an acknowledged change that the log lacks, so it waits until
 * each partition that was lent at its start has been settled. A request that times out is refused with that reason, and
 * the connection's next request continues the same wait.
 */
final class PendingLocate {
    /** Below the consumer's timeout. */
    private static final long MAX_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(400);

    /** Outlasts a consumer's round of the other replicas. */
    static final long EXPIRY_DELAY_NS = TimeUnit.SECONDS.toNanos(30);

    private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(1);

    private record LoanWait(long term, List<Claim> claims, RangeCursor start, BooleanSupplier isSettled) {}

    private final ChangeSource source;
    private final ShardEngine engine;
    private final Consumer<ChangeMessage> replySender;
    private final BooleanSupplier isConnected;
    private ChangeMessage.Locate request;
    private @Nullable LoanWait loanWait;
    private boolean isAnswered;
    private long deadlineNs;

    PendingLocate(
            ChangeSource source,
            ShardEngine engine,
            Consumer<ChangeMessage> replySender,
            BooleanSupplier isConnected,
            ChangeMessage.Locate request) {
        this.source = source;
        this.engine = engine;
        this.replySender = replySender;
        this.isConnected = isConnected;
        this.request = request;
    }

    void startRequest(ChangeMessage.Locate newRequest, long nowNs) {
        if (!newRequest.slice().equals(request.slice())
                || !newRequest.loanTableIds().equals(request.loanTableIds())) {
            loanWait = null;
        }
        request = newRequest;
        isAnswered = false;
        deadlineNs = nowNs + MAX_WAIT_NS;
    }

    /** Returns whether nothing remains to be answered or continued. */
    boolean hasEnded(long nowNs) {
        return isAnswered && (loanWait == null || nowNs >= deadlineNs + EXPIRY_DELAY_NS || !isConnected.getAsBoolean());
    }

    /** Runs after each batch, and returns when to run again at the latest. */
    long poll(long nowNs) {
        if (loanWait != null && (loanWait.term != source.replica.getTerm() || !engine.isServing())) {
            loanWait = null;
        }
        if (isAnswered) {
            return Long.MAX_VALUE;
        }
        if (loanWait != null && nowNs < deadlineNs && !loanWait.isSettled.getAsBoolean()) {
            return deadlineNs;
        }
        CallError refusal = source.findServingRefusal();
        LeaderAccess leader = refusal == null ? engine.openLeaderAccess() : null;
        if (leader == null) {
            return refuseRequest(
                    refusal != null
                            ? refusal
                            : source.createRefusal("does not lead, or is busy", source.replica.getLeaderNodeId()));
        }
        if (!engine.isBetweenBatches()) {
            // The access has flushed changes, which can include the end of a loan.
            return nowNs + RETRY_DELAY_NS;
        }
        if (loanWait == null || !loanWait.claims.equals(leader.claims())) {
            BooleanSupplier isSettled = leader.loans().watchLentPartitions(request.slice(), request.loanTableIds());
            loanWait = isSettled == null
                    ? null
                    : new LoanWait(source.replica.getTerm(), leader.claims(), readPosition(), isSettled);
        }
        if (loanWait != null && loanWait.isSettled.getAsBoolean()) {
            return sendPresent(leader, loanWait.start);
        }
        if (nowNs < deadlineNs && loanWait != null) {
            return deadlineNs;
        }
        return refuseRequest(source.createRefusal(
                "waits for rows that it has lent to shardIds=" + leader.loans().listBorrowerShardIds()));
    }

    private RangeCursor readPosition() {
        return RangeCursor.createUnlocated(request.slice().withShardId(source.shardId), false)
                .withPosition(
                        source.replica.getAppliedPosition().index(),
                        StoredHistory.readPosition(source.store.getRows()));
    }

    private long sendPresent(LeaderAccess leader, RangeCursor start) {
        RangeCursor end = readPosition();
        ChangeMessage present = new ChangeMessage.Present(
                request.requestId(),
                end.logIndex(),
                end.position(),
                leader.claims().stream().map(Claim::range).toList(),
                source.sendsLoanUpdates() && !start.equals(end) ? start : null);
        leader.afterCommit().accept(() -> replySender.accept(present));
        isAnswered = true;
        loanWait = null;
        // The open batch now has an action.
        return leader.nowNs();
    }

    private long refuseRequest(CallError error) {
        replySender.accept(new ChangeMessage.Failure(request.requestId(), error));
        isAnswered = true;
        return Long.MAX_VALUE;
    }
}
