package io.hotshard.transport.relay;

/** Detects a node that is given frames to forward, and neither sends any back nor answers a ping. One thread makes all calls. */
final class AnswerMonitor {
    /** A node from which no frame has come back for this long is pinged, and must answer within as long again. */
    private static final long ANSWER_TIMEOUT_NS = 100_000_000;

    private static final class Forwarder {
        long answerDeadlineNs = Long.MAX_VALUE;
        boolean isPinged;
    }

    private final DirectPaths paths;
    private final NodeTable<Forwarder> forwarders = new NodeTable<>(nodeId -> new Forwarder());

    AnswerMonitor(DirectPaths paths) {
        this.paths = paths;
    }

    /** Ends the wait for nodeId, because it has forwarded frames, answered a ping or been given up. */
    void recordAnswer(int nodeId) {
        Forwarder forwarder = forwarders.getValue(nodeId);
        forwarder.answerDeadlineNs = Long.MAX_VALUE;
        forwarder.isPinged = false;
    }

    long getAnswerDeadlineNs(int nodeId) {
        return forwarders.getValue(nodeId).answerDeadlineNs;
    }

    /** Records that nodeId gets a frame. Returns false instead if it has ignored a ping. */
    boolean tryUseNode(int nodeId, long nowNs) {
        Forwarder forwarder = forwarders.getValue(nodeId);
        if (nowNs >= forwarder.answerDeadlineNs) {
            if (forwarder.isPinged) {
                return false;
            }
            // Not every frame has an answer, so the lack of one proves nothing.
            paths.forcePing(nodeId, nowNs);
            forwarder.isPinged = true;
            forwarder.answerDeadlineNs = Long.MAX_VALUE;
        }
        forwarder.answerDeadlineNs = Math.min(forwarder.answerDeadlineNs, nowNs + ANSWER_TIMEOUT_NS);
        return true;
    }
}
