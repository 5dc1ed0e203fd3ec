package io.hotshard.transport;

/**
 * Decides how long to wait for the responses to requests that left together. The round ends with the last response. Once
 * half have come, the others get half as long again, so the wait follows the network's round trip and not a slow peer.
 */
public final class ResponseRound {
    private long startNs;
    private int expectedCount;
    private int responseCount;
    private long endNs = Long.MIN_VALUE;

    public void startRound(int requestCount, long nowNs) {
        startNs = nowNs;
        expectedCount = requestCount;
        responseCount = 0;
        endNs = requestCount == 0 ? nowNs : Long.MAX_VALUE;
    }

    /** Ends the round by deadlineNs, however few responses have come. */
    public void limitRound(long deadlineNs) {
        endNs = Math.min(endNs, deadlineNs);
    }

    public void recordResponse(long nowNs) {
        if (++responseCount == expectedCount) {
            limitRound(nowNs);
        } else if (responseCount == expectedCount / 2 + 1) {
            limitRound(nowNs + (nowNs - startNs) / 2);
        }
    }

    public boolean hasResponse() {
        return responseCount > 0;
    }

    /** Returns Long.MAX_VALUE while the round has neither a deadline nor a majority of its responses. */
    public long getEndNs() {
        return endNs;
    }
}
