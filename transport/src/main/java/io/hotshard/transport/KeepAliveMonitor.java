package io.hotshard.transport;

import java.util.concurrent.TimeUnit;

/**
 * Applies a {@link ResponseDeadline} to one end of a connection between nodes, where not every frame has a response.
 * An end that has received bytes, and sent nothing since, acknowledges them after a delay. So a busy connection carries
 * no further packets. Time advances only with each check, so this node's own pause closes nothing. One thread makes
 * all calls.
 */
public final class KeepAliveMonitor {
    public static final long CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long ACKNOWLEDGEMENT_DELAY_NS = 3 * CHECK_INTERVAL_NS;
    /** Shorter than the idle time of TCP's keep-alive, whose probes it therefore replaces. */
    private static final long IDLE_PROBE_DELAY_NS = TimeUnit.SECONDS.toNanos(19);

    /** What to do with the connection. */
    public enum Action {
        NONE,
        SEND_ACKNOWLEDGEMENT,
        SEND_PROBE,
        CLOSE
    }

    private final ResponseDeadline deadline = new ResponseDeadline();
    private long nowNs;
    private long acknowledgementTimeNs = Long.MAX_VALUE;
    private long lastActivityNs;

    /** Reports any frame but an acknowledgement or a probe. */
    public void recordSentFrame() {
        acknowledgementTimeNs = Long.MAX_VALUE;
        lastActivityNs = nowNs;
        deadline.expectResponse(nowNs + ACKNOWLEDGEMENT_DELAY_NS);
    }

    /** Reports a frame other than an acknowledgement. */
    public void recordReceivedFrame() {
        deadline.endWait();
        scheduleAcknowledgement();
    }

    public void recordPartialFrame() {
        deadline.recordPartialFrame(nowNs + ACKNOWLEDGEMENT_DELAY_NS);
        scheduleAcknowledgement();
    }

    public void recordAcknowledgement() {
        deadline.endWait();
        lastActivityNs = nowNs;
    }

    /** Call it once in each CHECK_INTERVAL_NS. */
    public Action checkConnection() {
        nowNs += CHECK_INTERVAL_NS;
        if (deadline.hasExpired(nowNs)) {
            return Action.CLOSE;
        }
        if (nowNs >= acknowledgementTimeNs) {
            acknowledgementTimeNs = Long.MAX_VALUE;
            return Action.SEND_ACKNOWLEDGEMENT;
        }
        if (nowNs - lastActivityNs >= IDLE_PROBE_DELAY_NS) {
            recordSentFrame();
            return Action.SEND_PROBE;
        }
        return Action.NONE;
    }

    private void scheduleAcknowledgement() {
        lastActivityNs = nowNs;
        acknowledgementTimeNs = Math.min(acknowledgementTimeNs, nowNs + ACKNOWLEDGEMENT_DELAY_NS);
    }
}
