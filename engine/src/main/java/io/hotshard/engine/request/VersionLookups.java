package io.hotshard.engine.request;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.api.RequestId;
import io.hotshard.api.VersionComparator;
import io.hotshard.engine.call.CallState;
import io.hotshard.engine.call.ClientCall;
import io.hotshard.engine.call.ClientCall.Comparison;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.Frames;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The calls that wait for {@link VersionComparator#findResult}. Such a call is listed as waiting before it looks into
 * other partitions, and a lookup that finds it there cancels it. So of two attempts in different partitions, at most
 * one executes, and neither waits for the other.
 */
public final class VersionLookups {
    private static final int MAX_WAITING_BYTES = 2 * 1024 * 1024;
    private static final int RETRY_DELAY_MS = 20;

    private record Key(long partitionHash, long requestIdHigh, long requestIdLow) {
        Key(ClientCall call) {
            this(call.partitionHash, call.requestIdHigh, call.requestIdLow);
        }
    }

    private record Completion(ClientCall call, int byteCount, byte[] reply) {}

    private final Requests requests;
    private final Consumer<ClientCall> onAnswered;
    private final Map<Key, ClientCall> callsByKey = new HashMap<>();
    /** Other threads add to it. The leader's timer polls it, so they need not wake the leader. */
    private final Queue<Completion> completions = new ConcurrentLinkedQueue<>();

    private int waitingBytes;

    /** onAnswered receives each call that will not execute. */
    public VersionLookups(Requests requests, Consumer<ClientCall> onAnswered) {
        this.requests = requests;
        this.onAnswered = onAnswered;
    }

    /** Starts the lookups for call, which has no result in its own partition. */
    public void startLookup(ClientCall call, Comparison comparison) {
        if (waitingBytes >= MAX_WAITING_BYTES) {
            refuseCall(call, "too many calls are being compared with earlier versions of the application");
            return;
        }
        int byteCount = call.getParkedBytes();
        waitingBytes += byteCount;
        requests.registerWaitingCall(call);
        call.transitionTo(CallState.AWAITING_REMOTE_LOOKUP);
        callsByKey.put(new Key(call), call);
        call.catalog
                .getComparator()
                .findResult(
                        comparison.functionId(),
                        call.partitionHash,
                        new RequestId(call.requestIdHigh, call.requestIdLow),
                        comparison.arguments(),
                        reply -> completions.add(new Completion(call, byteCount, reply)));
    }

    /** Refuses the attempt for whose result lookup asks, if that attempt is itself waiting for lookups. */
    public void cancelAttempt(ClientCall lookup) {
        ClientCall attempt = callsByKey.remove(new Key(lookup));
        if (attempt != null) {
            refuseCall(attempt, "another attempt of the request is in progress under another version");
        }
    }

    public boolean hasCompletions() {
        return waitingBytes > 0 && !completions.isEmpty();
    }

    /** Handles the oldest completion. Returns its call if that may now execute. */
    public @Nullable ClientCall finishLookup() {
        Completion completion = completions.remove();
        ClientCall call = completion.call();
        waitingBytes -= completion.byteCount();
        if (!callsByKey.remove(new Key(call), call)) {
            return null;
        }
        if (completion.reply().length == 0) {
            return call;
        }
        requests.sendReply(call, completion.reply(), 0, completion.reply().length);
        onAnswered.accept(call);
        return null;
    }

    private void refuseCall(ClientCall call, String message) {
        requests.failCall(
                call, new CallError(ErrorCode.OVERLOADED, Outcome.UNKNOWN, message, RETRY_DELAY_MS, Frames.NO_NODE, 0));
        onAnswered.accept(call);
    }
}
