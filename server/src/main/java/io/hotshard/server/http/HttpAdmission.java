package io.hotshard.server.http;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.cluster.node.MemoryBudget;
import io.hotshard.server.net.ConnectionLimit;
import io.hotshard.server.net.InputLimit;
import io.hotshard.server.net.TlsInputMeter;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Decides which requests one HTTP port starts, and counts those in progress. Thread-safe. */
public final class HttpAdmission {
    private static final AttributeKey<Boolean> CLIENT = AttributeKey.valueOf(HttpAdmission.class, "client");

    private final ConnectionLimit connections;
    private final HttpMemory memory;
    private final AnonymousRateLimit anonymousRate = new AnonymousRateLimit();
    private final AtomicInteger activeRequestCount = new AtomicInteger();
    private volatile boolean stopped;

    public HttpAdmission(ConnectionLimit connections, MemoryBudget budget) {
        this.memory = new HttpMemory(budget);
        this.connections = connections;
    }

    /** Refuses every function call from now on. */
    public void stopAdmitting() {
        stopped = true;
    }

    public boolean hasActiveRequests() {
        return activeRequestCount.get() > 0;
    }

    /** The TLS input of both ports shares this limit. */
    public InputLimit getAnonymousInputLimit() {
        return memory.getInputLimit(false);
    }

    /** Returns whether a public route must reuse its recent large body, so that a new one closes no reader of an older one. */
    public boolean hasUnreadPublicBodies() {
        return memory.getAnonymousBodies().isHalfFull();
    }

    HttpMemory getMemory() {
        return memory;
    }

    AnonymousRateLimit getAnonymousRate() {
        return anonymousRate;
    }

    void addChannel(Channel channel) {
        connections.addPendingChannel(channel);
    }

    void markAuthenticated(Channel channel) {
        connections.markAuthenticated(channel);
        TlsInputMeter.removeFromChannel(channel);
    }

    /**
     * Returns the request's refusal, or null. Either way, {@link #finishRequest} must follow its response. A connection
     * becomes a client's with its first function call that has a token, so a node at its limit still answers operators.
     */
    @Nullable
    HotshardException startRequest(Channel channel, RequestClass requestClass) {
        // The count precedes the check, so a stopping node either sees the request or refuses it.
        activeRequestCount.incrementAndGet();
        if (requestClass == RequestClass.OPERATOR && !memory.canStartOperatorRequest()) {
            return new HotshardException(
                    ErrorCode.OVERLOADED,
                    Outcome.NOT_APPLIED,
                    "the node's memory for administrative requests in progress is full");
        }
        if (requestClass != RequestClass.CALL) {
            return null;
        }
        if (stopped) {
            return new HotshardException(ErrorCode.UNAVAILABLE, Outcome.NOT_APPLIED, "the node is stopping");
        }
        if (!channel.hasAttr(CLIENT)) {
            if (!connections.admitClient(channel)) {
                return new HotshardException(ErrorCode.OVERLOADED, Outcome.NOT_APPLIED, connections.describeRefusal());
            }
            channel.attr(CLIENT).set(true);
        }
        if (!memory.canStartCall()) {
            return new HotshardException(
                    ErrorCode.OVERLOADED,
                    Outcome.NOT_APPLIED,
                    "the node's memory for HTTP requests in progress or for unread responses is full");
        }
        return null;
    }

    void finishRequest() {
        activeRequestCount.decrementAndGet();
    }
}
