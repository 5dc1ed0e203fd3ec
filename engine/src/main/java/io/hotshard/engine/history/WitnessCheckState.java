package io.hotshard.engine.history;

/** The state of a shard's {@link WitnessCheck}. It is stored by ordinal. Only a shard in CHECKED serves. */
public enum WitnessCheckState {
    /** The shard was just created or recovered, and gives its running witnesses the time for an answer. */
    NEW_HISTORY,
    /** The shard has resumed without a verified majority, so its replicas can be copies. No timeout ends this state. */
    AWAITING_WITNESSES,
    CHECKED,
    /** A witness has recorded a position that the shard lacks. Only a recovery, which starts another term, ends this state. */
    LOSS_DETECTED;

    public boolean isWaiting() {
        return this == NEW_HISTORY || this == AWAITING_WITNESSES;
    }

    /** Lists the transitions within a term. */
    boolean allowsTransitionTo(WitnessCheckState next) {
        return switch (this) {
            case NEW_HISTORY, AWAITING_WITNESSES -> next == CHECKED || next == LOSS_DETECTED;
            case CHECKED, LOSS_DETECTED -> next == LOSS_DETECTED;
        };
    }
}
