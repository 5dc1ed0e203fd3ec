package io.hotshard.engine.admission;

import io.hotshard.engine.ClientConnection;
import java.util.ArrayList;
import java.util.List;

/** Sends refusals in bursts. A packet costs more than a call, so refusing each frame at once would halve goodput. */
public final class RefusalPacer {
    private static final long INTERVAL_NS = 10_000_000;

    private record Refusal(ClientConnection connection, byte[] frame) {}

    private final List<Refusal> refusals = new ArrayList<>();
    private long nextSendNs;

    public void addRefusal(ClientConnection connection, byte[] frame) {
        refusals.add(new Refusal(connection, frame));
    }

    /** Sends the refusals if that is due, and returns when it next is. */
    public long sendRefusals(long nowNs) {
        if (!refusals.isEmpty() && nowNs >= nextSendNs) {
            refusals.forEach(refusal -> refusal.connection().sendFrame(refusal.frame()));
            refusals.clear();
            nextSendNs = nowNs + INTERVAL_NS;
        }
        return refusals.isEmpty() ? Long.MAX_VALUE : nextSendNs;
    }
}
