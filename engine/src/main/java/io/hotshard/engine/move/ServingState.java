package io.hotshard.engine.move;

import io.hotshard.engine.history.StoredHistory;
import io.hotshard.engine.move.MoveTable.Recovered;
import io.hotshard.engine.move.MoveTable.Restore;
import io.hotshard.replication.Terms;
import io.hotshard.storage.rows.RowStore;

/** Whether a shard may reveal its rows, to calls, exports, borrowers and the change feed alike. */
public enum ServingState {
    SERVING("serves"),
    SUSPENDED("serves nothing, because the shard may have lost commits"),
    RECOVERING("serves nothing until the shard's recovery has determined its ranges"),
    RESTORING("serves nothing until the restore of a backup has finished");

    private final String description;

    ServingState(String description) {
        this.description = description;
    }

    /** Completes a sentence about a replica. */
    public String getDescription() {
        return description;
    }

    /** Returns the state that a leader of term has logged in rows. A follower's rows must have that term's first batch. */
    public static ServingState readFrom(RowStore rows, long term) {
        return selectState(StoredHistory.isSuspended(rows), isRecovering(rows, term), isRestoring(rows));
    }

    static ServingState selectState(boolean isSuspended, boolean isRecovering, boolean isRestoring) {
        if (isSuspended) {
            return SUSPENDED;
        }
        return isRecovering ? RECOVERING : isRestoring ? RESTORING : SERVING;
    }

    static boolean isRecovering(RowStore rows, long term) {
        Recovered recovered = MoveTable.readRecord(rows, Recovered.class, 0);
        return Terms.getRecoveryEpoch(term) != (recovered == null ? 0 : recovered.recoveryEpoch());
    }

    static boolean isRestoring(RowStore rows) {
        Restore restore = MoveTable.readRecord(rows, Restore.class, 0);
        return restore != null && !restore.isFinished();
    }
}
