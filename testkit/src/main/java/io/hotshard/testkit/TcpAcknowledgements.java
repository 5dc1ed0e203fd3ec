package io.hotshard.testkit;

/**
 * Counts the packets without data that Linux adds to one connection. A receiver acknowledges every second packet, and any other
 * after a delay. It then acknowledges at once until it sends a packet itself. Both ends are seen from one machine.
 */
final class TcpAcknowledgements {
    private static final long DELAY_NS = 40 * EventQueue.MS;

    private static final class Receiver {
        boolean isInteractive;
        boolean hasUnacknowledgedPacket;
        long lastReceiveNs = Long.MIN_VALUE;

        /** Returns 1 if the delay of an acknowledgement has ended before nowNs, and otherwise 0. */
        int expireDelay(long nowNs) {
            if (!hasUnacknowledgedPacket || nowNs < lastReceiveNs + DELAY_NS) {
                return 0;
            }
            hasUnacknowledgedPacket = false;
            isInteractive = false;
            return 1;
        }
    }

    private final Receiver local = new Receiver();
    private final Receiver remote = new Receiver();

    /** Records a packet with data, and returns the number of acknowledgements since the previous one, including its own. */
    int recordPacket(boolean isOutbound, long nowNs) {
        Receiver sender = isOutbound ? local : remote;
        Receiver receiver = isOutbound ? remote : local;
        int expiredCount = sender.expireDelay(nowNs) + receiver.expireDelay(nowNs);
        sender.hasUnacknowledgedPacket = false;
        sender.isInteractive = true;
        receiver.hasUnacknowledgedPacket = receiver.isInteractive && !receiver.hasUnacknowledgedPacket;
        receiver.lastReceiveNs = nowNs;
        return expiredCount + (receiver.hasUnacknowledgedPacket ? 0 : 1);
    }
}
