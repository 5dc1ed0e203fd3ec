package io.hotshard.server.net;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import java.lang.management.ManagementFactory;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Bounds the connections of one port. A connection is pending until it is known to be a client's. Pending ones displace
 * each other and clients have a limit, so neither can lock out a peer or an operator. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // addListener returns its receiver, and a failed close needs no handling.
public final class ConnectionLimit {
    /** The connections that do not count as clients'. Each kind has its own limit, so that none locks out another. */
    public enum Exemption {
        NODE,
        ADMIN,
        EXPORT
    }

    private static final int MIN_PENDING_LIMIT = 1024;
    /** For the replicas' files, and the connections with 1,000 other nodes. */
    private static final long MAX_RESERVED_DESCRIPTORS = 16_384;

    private static final long MIN_RESERVED_DESCRIPTORS = 256;

    private final int maxClientCount;
    private final int maxPendingCount;
    /** Oldest first. */
    private final SequencedSet<Channel> pendingChannels = new LinkedHashSet<>();

    /** The pending channels that have presented a token, which are not in pendingChannels. Oldest first. */
    private final SequencedSet<Channel> authenticatedChannels = new LinkedHashSet<>();

    private final Map<Exemption, Integer> exemptCounts = new EnumMap<>(Exemption.class);
    private int clientCount;

    /** Lowers configuredLimit as far as the process's limit of file descriptors requires. */
    public ConnectionLimit(int configuredLimit) {
        long descriptorLimit = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                .getMaxFileDescriptorCount();
        long reservedCount = Math.clamp(
                descriptorLimit / 4, Math.min(descriptorLimit / 2, MIN_RESERVED_DESCRIPTORS), MAX_RESERVED_DESCRIPTORS);
        long descriptorsPerPort = (descriptorLimit - reservedCount) / 2;
        maxClientCount = (int) Math.min(configuredLimit, descriptorsPerPort * 3 / 4);
        maxPendingCount = (int) Math.min(Math.max(configuredLimit, MIN_PENDING_LIMIT), descriptorsPerPort / 4);
    }

    public synchronized void addPendingChannel(Channel channel) {
        pendingChannels.add(channel);
        channel.closeFuture().addListener(_ -> removePendingChannel(channel));
        if (pendingChannels.size() + authenticatedChannels.size() + countExemptChannels() > maxPendingCount) {
            (authenticatedChannels.size() > maxPendingCount / 2 ? authenticatedChannels : pendingChannels)
                    .removeFirst()
                    .close();
        }
    }

    /** Protects a pending channel, such as that of a change feed, from displacement by channels without a token. */
    public synchronized void markAuthenticated(Channel channel) {
        if (pendingChannels.remove(channel)) {
            authenticatedChannels.add(channel);
        }
    }

    public synchronized void removePendingChannel(Channel channel) {
        pendingChannels.remove(channel);
        authenticatedChannels.remove(channel);
    }

    /** Counts channel as a client's until it closes, or returns false if the limit is reached. */
    public synchronized boolean admitClient(Channel channel) {
        if (clientCount == maxClientCount) {
            return false;
        }
        clientCount++;
        removePendingChannel(channel);
        channel.closeFuture().addListener(_ -> removeClient());
        return true;
    }

    /** Counts channel as a client's only beyond the limit of exemption. These limits take up to half of the pending one. */
    public synchronized boolean admitExemptChannel(Channel channel, Exemption exemption) {
        if (exemptCounts.getOrDefault(exemption, 0) >= maxPendingCount / 2 / Exemption.values().length) {
            return admitClient(channel);
        }
        changeExemptCount(exemption, 1);
        removePendingChannel(channel);
        channel.closeFuture().addListener(_ -> changeExemptCount(exemption, -1));
        return true;
    }

    public int getMaxClientCount() {
        return maxClientCount;
    }

    /** Includes the exempt connections. */
    public synchronized int getClientCount() {
        return clientCount + countExemptChannels();
    }

    public String describeRefusal() {
        return "the node has maxClientConnections=" + maxClientCount;
    }

    private int countExemptChannels() {
        return exemptCounts.values().stream().mapToInt(Integer::intValue).sum();
    }

    private synchronized void changeExemptCount(Exemption exemption, int difference) {
        exemptCounts.merge(exemption, difference, Integer::sum);
    }

    private synchronized void removeClient() {
        clientCount--;
    }
}
