package io.hotshard.engine.admission;

import io.hotshard.engine.context.ClientConnection;
import io.hotshard.protocol.CallFrame;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BiConsumer;

/**
 * The probes that a replica has not answered because it does not lead. A client sends the next probe only after a
 * reply, so holding them limits each client to four a second, and yet tells it of this replica's election at once.
 */
public final class HeldProbes {
    private record Probe(byte[] frame, long releaseNs) {}

    /** Oldest first. */
    private final SequencedMap<ClientConnection, Probe> probesByConnection = new LinkedHashMap<>();

    /** Holds a CALLS frame if it is a probe and connection has no other. Returns whether it did. */
    public boolean holdProbe(ClientConnection connection, byte[] frame, long nowNs) {
        return CallFrame.isProbe(frame)
                && probesByConnection.putIfAbsent(connection, new Probe(frame, nowNs + CallFrame.PROBE_HOLD_NS))
                        == null;
    }

    /** Passes the probes that are due by timeNs to handler. Returns when the next is due, or Long.MAX_VALUE. */
    public long releaseProbes(long timeNs, BiConsumer<ClientConnection, byte[]> handler) {
        while (!probesByConnection.isEmpty()) {
            Map.Entry<ClientConnection, Probe> oldest = probesByConnection.firstEntry();
            if (oldest.getValue().releaseNs() > timeNs) {
                return oldest.getValue().releaseNs();
            }
            probesByConnection.pollFirstEntry();
            handler.accept(oldest.getKey(), oldest.getValue().frame());
        }
        return Long.MAX_VALUE;
    }
}
