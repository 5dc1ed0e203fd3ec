package io.hotshard.engine.legacy;

import io.hotshard.api.RequestId;
import io.hotshard.api.legacy.LegacyResults;
import io.hotshard.engine.call.ClientCall;
import io.hotshard.engine.call.HomeRole;
import io.hotshard.protocol.CallFlags;
import io.hotshard.protocol.ReplyFrame;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/** The calls that wait for {@link LegacyResults}. */
public final class LegacyLookups {
    private static final int MAX_WAITING_BYTES = 2 * 1024 * 1024;

    /** reply is empty if the call may execute. */
    public record Completion(ClientCall call, byte[] reply) {}

    /** Other threads add to it. The leader's timer polls it, so they need not wake the leader. */
    private final Queue<Completion> completions = new ConcurrentLinkedQueue<>();

    private int waitingBytes;

    /** Returns whether a legacy version can have admitted call's request ID. */
    public static boolean hasLegacyId(ClientCall call) {
        return RequestId.getTimestampMs(call.requestIdHigh)
                <= call.catalog.getLegacyResults().getLastIdMs();
    }

    /**
     * Returns whether call, whose partition has no result, must wait for a lookup. The record of a computed home follows a
     * lookup. That of an array home excludes no execution of a call that was sent with the changed bytes.
     */
    public static boolean mayHaveOtherHome(ClientCall call) {
        return hasLegacyId(call)
                && call.signature != null
                && call.homeRole != HomeRole.RECORDED_HOME
                && call.catalog
                        .getLegacyResults()
                        .mayHaveOtherHome(call.signature, RequestId.getTimestampMs(call.requestIdHigh));
    }

    /** Returns whether call can be from release 0.4.0's Java client, which cannot follow a home record with a salt. */
    public static boolean mayIgnoreKeySalt(ClientCall call) {
        return call.homeRole.followsHomeRecord() && call.homeLink == null && !call.hasFlag(CallFlags.MAY_FORWARD);
    }

    public boolean hasCapacity() {
        return waitingBytes < MAX_WAITING_BYTES;
    }

    /** The completion has defaultReply if there is no legacy result. If that is a home record, the node follows it instead. */
    public void addCall(ClientCall call, byte[] defaultReply) {
        waitingBytes += call.getParkedBytes();
        LegacyResults results = call.catalog.getLegacyResults();
        RequestId requestId = new RequestId(call.requestIdHigh, call.getSentRequestIdLow());
        Consumer<byte[]> onReply =
                reply -> completions.add(new Completion(call, reply.length > 0 ? reply : defaultReply));
        if (defaultReply.length > 0 && defaultReply[0] == ReplyFrame.HOME_REDIRECT) {
            List<Long> fingerprints = List.of(call.fingerprint, call.getConstructedFingerprint());
            results.followHomeRecord(call.partitionHash, requestId, fingerprints, onReply);
        } else {
            results.findResult(call.catalog, call.getFunctionId(), requestId, call.copyArguments(), onReply);
        }
    }

    public boolean hasCompletions() {
        return waitingBytes > 0 && !completions.isEmpty();
    }

    public Completion takeCompletion() {
        Completion completion = completions.remove();
        waitingBytes -= completion.call().getParkedBytes();
        return completion;
    }
}
