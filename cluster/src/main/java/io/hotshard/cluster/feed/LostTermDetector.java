package io.hotshard.cluster.feed;

import io.hotshard.protocol.HistoryPosition;
import io.hotshard.replication.Replica;
import java.util.HashMap;
import java.util.Map;

/**
 * Distinguishes a cursor of a lost history from one of this leader's successor. A cursor's position has committed, so no quorum
 * confirms an earlier leader afterwards unless the shard has lost that term. Shard thread only.
 */
final class LostTermDetector {
    private static final int MAX_TERM_COUNT = 1024;

    private final Replica replica;

    /** Each round was requested in leaderTerm, after a cursor of its key's term had arrived. */
    private final Map<HistoryPosition, Long> roundsByTermStart = new HashMap<>();

    private long leaderTerm;

    LostTermDetector(Replica replica) {
        this.replica = replica;
    }

    /** Returns false until a quorum has answered. The replica must lead, and its log must lack the term of position. */
    boolean confirmLoss(HistoryPosition position) {
        if (leaderTerm != replica.getTerm() || roundsByTermStart.size() >= MAX_TERM_COUNT) {
            leaderTerm = replica.getTerm();
            roundsByTermStart.clear();
        }
        long round = roundsByTermStart.computeIfAbsent(position.withLastId(0), _ -> replica.requestConfirmation());
        return replica.getConfirmedRound() >= round;
    }
}
