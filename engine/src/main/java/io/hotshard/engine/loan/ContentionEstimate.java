package io.hotshard.engine.loan;

/**
 * Predicts whether a call with rows of several shards will find them free. An {@link OptimisticGroup} then saves most of its
 * CPU time, and otherwise costs it a round trip.
 */
final class ContentionEstimate {
    /** Each resumed call adds 1, so the rows seem free while under a quarter of the calls meet a busy one. */
    private static final int PENALTY_PER_CONTENTION = 4;

    private static final int MIN_SCORE = 8;
    private static final int MAX_SCORE = 256;

    private int score;

    boolean areRowsUsuallyFree() {
        return score >= MIN_SCORE;
    }

    void recordResumedCall() {
        score = Math.min(MAX_SCORE, score + 1);
    }

    void recordContention() {
        score = Math.max(0, score - PENALTY_PER_CONTENTION);
    }
}
