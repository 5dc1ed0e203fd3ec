package io.hotshard.server.access;

import io.hotshard.api.Catalog;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.ExportFrame;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.LogText;
import io.hotshard.protocol.RateLimitedLog;
import io.hotshard.protocol.RelayFrame;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the administrative actions on one port with their tokens' names. It omits those of nodes and warm-ups. Thread-safe. */
public final class AuditLog {
    private record Entry(String tokenName, String action) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(AuditLog.class);
    private static final long REPEAT_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
    private static final AttributeKey<Set<Entry>> LOGGED_ENTRIES = AttributeKey.valueOf(AuditLog.class, "entries");

    private final Map<Entry, Long> logTimesNsByEntry = new ConcurrentHashMap<>();

    public void logRequest(Token token, String action) {
        if (!token.isNodeToken() && !RateLimitedLog.isThreadMuted()) {
            LOGGER.info("token={} requests {}", token.name(), LogText.escapeControlCharacters(action));
        }
    }

    /** Logs an action that consists of many requests, such as a backup, once for channel. The channel's thread only. */
    public void logTransfer(Channel channel, Token token, String action) {
        channel.attr(LOGGED_ENTRIES).setIfAbsent(new HashSet<>());
        if (channel.attr(LOGGED_ENTRIES).get().add(new Entry(token.name(), action))) {
            logRepeatedRequest(token, action);
        }
    }

    /** Logs the bulk calls, exports and feed reads in a client's frame. Throws MalformedDataException. */
    public void logFrame(Channel channel, Token token, byte[] frame, Catalog catalog) {
        switch (Frames.getType(frame)) {
            case CALLS -> logBulkCalls(token, new CallFrame(frame), catalog);
            case EXPORT -> {
                Table<?> table =
                        catalog.findTable(ExportFrame.decodeFrame(frame).tableId());
                logTransfer(channel, token, table == null ? "an export" : "an export of table=" + table.getName());
            }
            case CHANGES -> logTransfer(channel, token, "the change feed");
            case RELAY -> {
                RelayFrame relayed = RelayFrame.decodeFrame(frame);
                if (relayed.kind() == RelayFrame.Kind.CLIENT_CALLS) {
                    logFrame(channel, token, relayed.payload(), catalog);
                }
            }
            default -> {}
        }
    }

    private void logBulkCalls(Token token, CallFrame calls, Catalog catalog) {
        while (calls.hasNextCall()) {
            calls.readNextCall();
            TransactionFunction<?, ?> function = catalog.findFunction(calls.getFunctionId());
            if (function != null && function.isBulk()) {
                logRepeatedRequest(token, "function=" + function.getName());
            }
        }
    }

    /** Omits a line that equals one of the last REPEAT_INTERVAL_NS. */
    private void logRepeatedRequest(Token token, String action) {
        long nowNs = System.nanoTime();
        logTimesNsByEntry.values().removeIf(logTimeNs -> nowNs - logTimeNs >= REPEAT_INTERVAL_NS);
        if (logTimesNsByEntry.putIfAbsent(new Entry(token.name(), action), nowNs) == null) {
            logRequest(token, action);
        }
    }
}
