package io.hotshard.engine.request;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Limits;
import io.hotshard.api.Outcome;
import io.hotshard.api.RequestId;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.batch.CommitPipeline;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.call.CallState;
import io.hotshard.engine.call.Caller;
import io.hotshard.engine.call.ClientCall;
import io.hotshard.engine.call.HomeRole;
import io.hotshard.engine.call.InvalidCall;
import io.hotshard.engine.context.EngineContext;
import io.hotshard.engine.heap.HeapPool;
import io.hotshard.engine.legacy.LegacyLookups;
import io.hotshard.engine.statistics.CallStatistics;
import io.hotshard.engine.statistics.PendingLatencies;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.CallFlags;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.HomeLink;
import io.hotshard.protocol.HomeRedirect;
import io.hotshard.protocol.HomeRedirect.Target;
import io.hotshard.protocol.RateLimitedLog;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.protocol.ShardProgress;
import io.hotshard.storage.results.ResultStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Makes each request take effect at most once, and gives all its attempts the same reply.
 *
 * <p>While an attempt waits, for rows or for a lookup, it is the request's only candidate: later attempts attach to it.
 */
public final class RequestDeduplicator {
    private static final byte[] NO_REPLY = {};
    private static final int MAX_ATTACHED_RETRIES = 16;
    private static final int RETRY_DELAY_MS = 20;
    private static final int CLOCK_RETRY_DELAY_MS = 250;

    private final EngineContext context;
    private final ResultStore results;
    private final CommitPipeline pipeline;
    private final ShardMetadata metadata;
    private final CallStatistics statistics;
    private final WaitingCalls waitingCalls = new WaitingCalls();

    private final DiskLookups diskLookups;
    private final LegacyLookups legacyLookups = new LegacyLookups();
    private final StoredResult storedHeader = new StoredResult();
    private final ByteWriter storedResult = new ByteWriter();
    private final RateLimitedLog failedCallLog =
            new RateLimitedLog(LoggerFactory.getLogger(RequestDeduplicator.class)::warn, "Failed call");
    private long readCallCount;
    /** The length of the header that {@link #startResult} wrote last. */
    private int headerBytes;

    public RequestDeduplicator(
            EngineContext context, CommitPipeline pipeline, ShardMetadata metadata, CallStatistics statistics) {
        this.context = context;
        this.results = context.store().getResults();
        this.diskLookups =
                new DiskLookups(results, context.heap().openAccount(HeapPool.WAITING_CALLS), pipeline::handleReadError);
        this.pipeline = pipeline;
        this.metadata = metadata;
        this.statistics = statistics;
    }

    /** Must precede every other use of a new call. */
    public void hashRequest(ClientCall call) {
        // A read has no request ID, and those of one partition must not collide.
        long requestIdLow = call.function.isReadOnly() ? readCallCount++ : call.requestIdLow;
        call.requestHash = results.hashKey(call.partitionHash, call.requestIdHigh, requestIdLow);
    }

    /** Returns true if call is its request's first attempt. Otherwise it has been answered, or will be. */
    public boolean admitCall(ClientCall call) {
        if (!checkExpiry(call)) {
            return false;
        }
        ClientCall original = waitingCalls.findAttempt(call);
        if (original != null && original != call) {
            attachRetry(original, call);
            return false;
        }
        storedResult.clear();
        switch (results.find(
                call.requestHash, call.partitionHash, call.requestIdHigh, call.requestIdLow, storedResult)) {
            case ABSENT -> {
                // An ID that executed before the time was corrected is in the future, and still has its result.
                return checkLegacyHomes(call) && checkLead(call);
            }
            case FOUND -> replyWithStored(call, storedResult.getArray(), storedResult.getLength());
            case MAYBE_ON_DISK -> startDiskLookup(call);
        }
        return false;
    }

    /** Returns whether the request may execute now, and otherwise answers it. The floor advances while calls wait. */
    public boolean checkTimestamp(ClientCall call) {
        return checkExpiry(call) && checkLead(call);
    }

    /** Returns the reply to {@link CallFrame#CONFIRM_EXPIRY_FUNCTION_ID}. The shard serves firstHash through lastHash. */
    public byte[] confirmExpiry(long firstHash, long lastHash, long timestampMs) {
        OptionalLong confirmedHash = metadata.confirmExpiry(firstHash, lastHash, timestampMs);
        if (confirmedHash.isEmpty()) {
            String message = "the request ID's timestampMs=" + timestampMs
                    + " has expired on the shard of its home record, but not yet on shard " + context.shardId()
                    + "; if this persists, check the clocks and expiry floors with 'hotshard status'";
            return new CallError(
                            ErrorCode.UNAVAILABLE, Outcome.UNKNOWN, message, CLOCK_RETRY_DELAY_MS, context.nodeId(), 0)
                    .encodeReply();
        }
        return confirmedHash.getAsLong() == Long.MAX_VALUE
                ? createExpiryError(timestampMs, " has expired on all shards").encodeReply()
                : new HomeRedirect(Target.UNCONFIRMED_RANGE, confirmedHash.getAsLong() + 1).encodeReply();
    }

    /** Returns what the shard has admitted so far, if it now runs catalogVersion. */
    public ShardProgress describeProgress(long catalogVersion) {
        return new ShardProgress(
                context.shardId(),
                catalogVersion,
                Math.max(metadata.getMaxAdmittedTimestampMs(), results.getMaxTimestampMs()),
                metadata.getExpiryFloorMs());
    }

    /** See {@link WaitingCalls#prefetchBucket}. */
    public long prefetchWaitingAttempt(ClientCall call) {
        return waitingCalls.prefetchBucket(call);
    }

    /** Lists call, and lets retries attach to it, until it is answered. Must precede its transition to a waiting state. */
    public void registerWaitingCall(ClientCall call) {
        if (!call.hasWaited()) {
            call.compactArguments();
            waitingCalls.addCall(call);
        }
    }

    /** Unlists call without answering it, because new calls take over its callers. */
    public void withdrawCall(ClientCall call) {
        if (call.hasWaited()) {
            waitingCalls.removeCall(call);
        }
        call.markEnded();
    }

    public boolean hasCompletedLookups() {
        return diskLookups.hasCompletions() || legacyLookups.hasCompletions();
    }

    /** Handles one completed lookup. Returns its call if that is its request's first attempt. */
    public @Nullable ClientCall finishLookup() {
        return diskLookups.hasCompletions() ? finishDiskLookup() : finishLegacyLookup();
    }

    public void trimBuffer(int maxBytes) {
        storedResult.clearAndTrim(maxBytes);
    }

    private @Nullable ClientCall finishDiskLookup() {
        DiskLookups.Completion lookup = diskLookups.takeCompletion();
        if (lookup.storedResult() == null) {
            String message = "the leader cannot read its file of request results";
            failCall(
                    lookup.call(),
                    new CallError(ErrorCode.UNAVAILABLE, Outcome.UNKNOWN, message, RETRY_DELAY_MS, Frames.NO_NODE, 0));
            return null;
        }
        if (lookup.storedResult().length == 0) {
            return checkLegacyHomes(lookup.call()) ? lookup.call() : null;
        }
        replyWithStored(lookup.call(), lookup.storedResult(), lookup.storedResult().length);
        return null;
    }

    private @Nullable ClientCall finishLegacyLookup() {
        LegacyLookups.Completion lookup = legacyLookups.takeCompletion();
        if (lookup.reply().length == 0) {
            return lookup.call();
        }
        sendReply(lookup.call(), lookup.reply(), 0, lookup.reply().length);
        return null;
    }

    public List<ClientCall> listWaitingCalls() {
        return waitingCalls.listCalls();
    }

    /** Also drops the array of a result that exceeded its limit. */
    public static void clearResult(ByteWriter result) {
        result.clearAndTrim(2 * Limits.MAX_RESULT_BYTES);
    }

    /** Replaces the content of result with the header of a stored result, to which the reply is then appended. */
    public void startResult(ByteWriter result, byte epoch, ClientCall call) {
        clearResult(result);
        if (context.clusterVersion().getAsInt() >= ClusterVersions.V3) {
            StoredResult.writeSipHashes(result, epoch, call.fingerprint, call.getConstructedFingerprint());
        } else {
            long sent = call.computeWeakFingerprint();
            long constructed = call.constructedArguments == null ? sent : call.constructedArguments.weakFingerprint();
            StoredResult.writeFingerprints(result, epoch, sent, constructed, LegacyLookups.hasLegacyId(call));
        }
        if (call.homeRole != HomeRole.HOME) {
            writeHomeTags(result, call);
        }
        headerBytes = result.getLength();
    }

    public byte[] encodeHomeRecord(ClientCall call) {
        return call.encodeHomeRecord(context.clusterVersion().getAsInt());
    }

    /** Writes what {@link HomeRecordRestorer} needs. */
    private static void writeHomeTags(ByteWriter result, ClientCall call) {
        if (call.homeRole == HomeRole.CHANGED_ARRAY_HOME
                || (call.homeRole == HomeRole.DECLARED_ARRAY_HOME && call.needsHomeRecord())) {
            StoredResult.writeDeclaredHomeTag(result, call.declaredHomeHash);
        } else if (call.homeRole == HomeRole.RECORDED_HOME) {
            StoredResult.writeHomeRecordTag(result, call.getFunctionId());
        }
        HomeLink link = call.homeLink;
        if (link != null && (link.keySalt() != 0 || link.firstHomeHash() != call.partitionHash)) {
            StoredResult.writeForwardedTag(result, link.firstHomeHash(), link.keySalt());
        }
    }

    /** Stores result, in the same batch as the call's effects, and sends its reply. */
    public void completeCall(ClientCall call, ByteWriter result) {
        if (!call.function.isReadOnly()) {
            pipeline.getEffects()
                    .addResult(
                            call.partitionHash,
                            call.requestIdHigh,
                            call.requestIdLow,
                            result.getArray(),
                            0,
                            result.getLength());
        }
        CallError.markReplyFinal(result.getArray(), headerBytes);
        sendReply(call, result.getArray(), headerBytes, result.getLength() - headerBytes);
    }

    /** Returns the attempt of call's request that waits for rows or for the partition lock, or null. */
    public @Nullable ClientCall findParkedAttempt(ClientCall call) {
        ClientCall attempt = waitingCalls.findAttempt(call);
        return attempt != null && attempt.isParked() ? attempt : null;
    }

    /** Sends the reply in result, and does not store it. */
    public void refuseCall(ClientCall call, ByteWriter result) {
        sendReply(call, result.getArray(), headerBytes, result.getLength() - headerBytes);
    }

    /** Answers call without storing a result. */
    public void failCall(ClientCall call, CallError error) {
        byte[] reply = error.encodeReply();
        sendReply(call, reply, 0, reply.length);
    }

    public void failCaller(Caller caller, CallError error) {
        byte[] reply = error.encodeReply();
        sendReply(caller, reply, 0, reply.length);
    }

    public void sendReply(Caller caller, byte[] reply, int offset, int length) {
        pipeline.addReply(caller.connection(), caller.callId(), reply, offset, length);
    }

    public static CallError createOverloadError(String message) {
        return new CallError(ErrorCode.OVERLOADED, Outcome.NOT_APPLIED, message, RETRY_DELAY_MS, Frames.NO_NODE, 0);
    }

    private boolean checkExpiry(ClientCall call) {
        long timestampMs = RequestId.getTimestampMs(call.requestIdHigh);
        if (!metadata.observeExpiry(call.partitionHash, timestampMs)) {
            return true;
        }
        if (mayHaveUnknownHome(call)) {
            byte[] reply = new HomeRedirect(Target.UNCONFIRMED_RANGE, Long.MIN_VALUE).encodeReply();
            sendReply(call, reply, 0, reply.length);
        } else {
            String reason = " was below an earlier expiry floor, or that of another shard";
            failCall(call, createExpiryError(timestampMs, reason));
        }
        return false;
    }

    /** Returns whether a home record, which may be deleted, can have sent other attempts of call to any partition. */
    private static boolean mayHaveUnknownHome(ClientCall call) {
        return call.homeRole != HomeRole.HOME || (call.signature == null && !call.isLegacyLookup());
    }

    private CallError createExpiryError(long timestampMs, String defaultReason) {
        String message = "the request ID's timestampMs=" + timestampMs + describeExpiry(timestampMs, defaultReason);
        return new CallError(ErrorCode.REQUEST_EXPIRED, Outcome.UNKNOWN, message);
    }

    private String describeExpiry(long timestampMs, String defaultReason) {
        long futureFloorMs = metadata.getFutureFloorMs();
        if (timestampMs < futureFloorMs) {
            return " is below the expiry floor " + futureFloorMs
                    + ", which is in the future; correct the shard's clocks, or see 'hotshard reset-expiry-floor'";
        }
        long floorMs = metadata.getExpiryFloorMs();
        return timestampMs < floorMs ? " is below the expiry floor " + floorMs : defaultReason;
    }

    private boolean checkLead(ClientCall call) {
        long timestampMs = RequestId.getTimestampMs(call.requestIdHigh);
        if (metadata.isInFuture(call.partitionHash, timestampMs) && !call.isLegacyLookup()) {
            failCall(call, createFutureIdError(timestampMs));
            return false;
        }
        return true;
    }

    /** Blames the ID only if the leader's own clock also finds it too far ahead. */
    private CallError createFutureIdError(long timestampMs) {
        String message = "the request ID's timestampMs=" + timestampMs + " is more than " + ShardMetadata.MAX_ID_LEAD_MS
                + " ms ahead of the shard's time " + metadata.getTimeMs();
        long leaderTimeMs = context.clock().getWallTimeMs();
        if (timestampMs > leaderTimeMs + ShardMetadata.MAX_ID_LEAD_MS) {
            return new CallError(ErrorCode.INVALID_REQUEST_ID, Outcome.NOT_APPLIED, message);
        }
        message += ", but agrees with the clock of leader nodeId=" + context.nodeId() + ", which reads " + leaderTimeMs
                + "; no majority of the replicas of shard " + context.shardId()
                + " has reported that time, so check their clocks and start any that is down";
        return new CallError(
                ErrorCode.UNAVAILABLE, Outcome.NOT_APPLIED, message, CLOCK_RETRY_DELAY_MS, context.nodeId(), 0);
    }

    private void sendReply(ClientCall call, byte[] reply, int offset, int length) {
        if (call.hasKnownFunction() && reply[offset] != ReplyFrame.HOME_REDIRECT) {
            recordReply(call, reply, offset, length);
        }
        pipeline.addReply(call.connection, call.callId, reply, offset, length);
        if (call.hasWaited()) {
            waitingCalls.removeCall(call);
            for (int index = 0; index < call.retries.size(); index++) {
                sendReply(call.retries.get(index), reply, offset, length);
            }
        }
        call.markEnded();
    }

    private void recordReply(ClientCall call, byte[] reply, int offset, int length) {
        PendingLatencies latencies = pipeline.getPendingLatencies();
        statistics.countReply(
                call.getReportedFunction(), call.partitionHash, call.arrivalNs, latencies, reply, offset, length);
        if (latencies.isOldestArrival(call.arrivalNs)) {
            latencies.setOldestCall(call.createTrace(context.clock().getMonotonicNs()));
        }
        if (reply[offset] == ReplyFrame.ERROR && !CallError.isCancellationReply(reply, offset)) {
            logFailedCall(call, new ByteReader(reply, offset + 1, length - 1));
        }
    }

    private void logFailedCall(ClientCall call, ByteReader errorReader) {
        long nowNs = context.clock().getMonotonicNs();
        failedCallLog.logWarning(nowNs, () -> {
            CallError error = CallError.decode(errorReader);
            return call.createTrace(nowNs) + " error=" + error.code() + ": " + error.message();
        });
    }

    private void replyWithStored(ClientCall call, byte[] result, int length) {
        storedHeader.readHeader(result, 0, length);
        if (call.isLegacyLookup() && !call.hasFlag(CallFlags.LOOKUP) && !storedHeader.mayBeLegacy()) {
            failCall(call, ((InvalidCall) call.requireArguments()).createError());
        } else if (matchesStoredHeader(call)) {
            int replyOffset = storedHeader.getReplyOffset();
            CallError.markReplyFinal(result, replyOffset);
            if (LegacyLookups.mayIgnoreKeySalt(call) && storedHeader.isSaltedRecord()) {
                startLegacyLookup(call, Arrays.copyOfRange(result, replyOffset, length));
            } else {
                sendReply(call, result, replyOffset, length - replyOffset);
            }
        } else if (CallError.isCancellationReply(result, storedHeader.getReplyOffset())) {
            replyWithCancellationOfOtherArguments(
                    call, Arrays.copyOfRange(result, storedHeader.getReplyOffset(), length));
        } else if (call.arguments instanceof InvalidCall invalid
                && (invalid.isTransient() || hasPausedConstructor(call, invalid))) {
            // Only a later attempt can compare the constructed arguments.
            failCall(call, invalid.createError());
        } else {
            String message = "the request ID was used with another function or other arguments";
            CallError conflict = new CallError(ErrorCode.REQUEST_ID_CONFLICT, Outcome.NOT_APPLIED, message);
            boolean mayMatchLegacyFingerprint =
                    call.signature != null && storedHeader.mayBeLegacy() && LegacyLookups.hasLegacyId(call);
            if (mayMatchLegacyFingerprint || LegacyLookups.mayHaveOtherHome(call)) {
                startLegacyLookup(call, conflict.encodeReply());
            } else {
                failCall(call, conflict);
            }
        }
    }

    private static boolean hasPausedConstructor(ClientCall call, InvalidCall invalid) {
        return invalid.code() == ErrorCode.FUNCTION_PAUSED
                && call.signature != null
                && call.signature.mayChangeArguments();
    }

    /** A cancellation applies to the ID with any arguments, unless a legacy version has executed these in another home. */
    private void replyWithCancellationOfOtherArguments(ClientCall call, byte[] reply) {
        CallError.markReplyFinal(reply, 0);
        if (LegacyLookups.mayHaveOtherHome(call)) {
            startLegacyLookup(call, reply);
        } else {
            sendReply(call, reply, 0, reply.length);
        }
    }

    private boolean matchesStoredHeader(ClientCall call) {
        if (!call.isLegacyLookup()) {
            return storedHeader.matchesArguments(call);
        }
        for (ByteReader fingerprints = call.wrapArguments(new ByteReader());
                fingerprints.getRemainingBytes() >= Long.BYTES; ) {
            if (storedHeader.hasFingerprint(fingerprints.readLong())) {
                return true;
            }
        }
        return false;
    }

    /** Returns true if no other partition can have a legacy result of call. Otherwise it waits, or has been answered. */
    private boolean checkLegacyHomes(ClientCall call) {
        boolean needsLookup = LegacyLookups.mayHaveOtherHome(call);
        if (needsLookup) {
            startLegacyLookup(call, NO_REPLY);
        }
        return !needsLookup;
    }

    private void startLegacyLookup(ClientCall call, byte[] defaultReply) {
        if (!legacyLookups.hasCapacity()) {
            failCall(call, createOverloadError("too many request IDs from before the upgrade are being looked up"));
            return;
        }
        registerWaitingCall(call);
        call.transitionTo(CallState.AWAITING_REMOTE_LOOKUP);
        legacyLookups.addCall(call, defaultReply);
    }

    private void attachRetry(ClientCall original, ClientCall retry) {
        if (!original.isValid() && (retry.isValid() || retry.flags != original.flags)) {
            // Without a stored result, the original's reply is a refusal that does not apply to retry.
            failCall(retry, createOverloadError("a lookup of this request ID is in progress"));
            return;
        }
        if (retry.fingerprint != original.fingerprint) {
            // The original may yet be refused, so this is not a conflict until it has a result.
            failCall(retry, createOverloadError("a call with this request ID and other arguments is in progress"));
            return;
        }
        if (original.retries.isEmpty()) {
            original.retries = new ArrayList<>();
        }
        if (original.retries.size() == MAX_ATTACHED_RETRIES) {
            String message = "the request is waiting, and " + MAX_ATTACHED_RETRIES + " later retries replace this one";
            failCaller(
                    original.retries.removeFirst(),
                    new CallError(ErrorCode.OVERLOADED, Outcome.UNKNOWN, message, RETRY_DELAY_MS, Frames.NO_NODE, 0));
        }
        original.addRetry(retry);
        retry.markEnded();
    }

    private void startDiskLookup(ClientCall call) {
        if (!diskLookups.hasCapacity()) {
            failCall(call, createOverloadError("too many old request IDs are being looked up on disk"));
            return;
        }
        registerWaitingCall(call);
        call.transitionTo(CallState.AWAITING_DISK_LOOKUP);
        diskLookups.addCall(call);
    }
}
