package io.hotshard.transport.relay;

import io.hotshard.api.Priority;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.PositionRuns;
import io.hotshard.transport.CallHandler;
import io.hotshard.transport.ResponseRound;
import io.hotshard.transport.StreamConnection;
import io.hotshard.transport.StreamReceiver;
import io.hotshard.transport.StreamSender;
import io.hotshard.transport.read.ReadGroup;
import io.hotshard.transport.read.ReadKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * Moves calls from a relay's queue into frames for the leader, as far as the leader's credit allows. Reads take
 * the way through {@link RelayedReads}, and end each frame.
 */
final class CallForwarder implements CallHandler<StreamConnection> {
    private static final int TARGET_FRAME_BYTES = 64 * 1024;
    private static final int MAX_CALLS_PER_QUANTUM = 16;

    private final int shardId;
    private final StreamReceiver<StreamConnection> receiver;
    private final StreamSender sender;
    private final ForwardedCalls forwardedCalls;
    private final RelayedReads reads;
    private final IntPredicate isReadOnly;
    private final ByteWriter frame = new ByteWriter();
    private final PositionRuns positions = new PositionRuns();
    private Priority framePriority = Priority.NORMAL;
    private long frameTimeNs;
    private int frameCallCount;
    /** The sum of the times that the calls in frame have left at frameTimeNs. */
    private long totalTimeoutMs;

    private final ResponseRound clientRound = new ResponseRound();

    /** The clients that have sent calls since clientRound started. */
    private final Set<StreamConnection> roundClients = Collections.newSetFromMap(new IdentityHashMap<>());

    private boolean canHold;

    private long reportedRefusalCount;

    CallForwarder(
            int shardId,
            StreamReceiver<StreamConnection> receiver,
            StreamSender sender,
            ForwardedCalls forwardedCalls,
            RelayedReads reads,
            IntPredicate isReadOnly) {
        this.shardId = shardId;
        this.receiver = receiver;
        this.sender = sender;
        this.forwardedCalls = forwardedCalls;
        this.reads = reads;
        this.isReadOnly = isReadOnly;
    }

    /**
     * Delays the next burst for the round trip of the clients that are about to be answered, since they then send their
     * calls. A burst is delayed once, and by at most maxDelayNs.
     */
    void holdNextBurst(long maxDelayNs, long nowNs) {
        if (canHold) {
            canHold = false;
            clientRound.startRound(roundClients.size(), nowNs);
            clientRound.limitRound(nowNs + maxDelayNs);
            roundClients.clear();
        }
    }

    void recordFrame(StreamConnection client, long nowNs) {
        if (roundClients.add(client)) {
            clientRound.recordResponse(nowNs);
        }
    }

    /** Passes a burst of CALLS frames to leader if one is due. Returns when the next is, or Long.MAX_VALUE. */
    long sendDueBurst(Consumer<List<byte[]>> leader, long nowNs) {
        if (nowNs >= getBurstTimeNs()) {
            sender.beginBurst(nowNs);
            canHold = true;
            List<byte[]> frames = new ArrayList<>(2);
            if (!canSendAny()) {
                // The one frame is empty, and asks for credit.
                beginFrame(Priority.NORMAL, nowNs);
                frames.add(finishFrame());
            }
            while (canSendAny()) {
                beginFrame(canSend(Priority.HIGH) ? Priority.HIGH : Priority.NORMAL, nowNs);
                fillFrame();
                if (frameCallCount > 0) {
                    frames.add(finishFrame());
                }
            }
            if (!frames.isEmpty()) {
                leader.accept(frames);
            }
        }
        return getBurstTimeNs();
    }

    @Override
    public boolean startCall(StreamConnection client, CallFrame calls, long arrivalNs) {
        if (calls.getRequestIdHigh() == 0
                && isReadOnly.test(calls.getFunctionId())
                && reads.tryAddRead(
                        client, calls, framePriority, arrivalNs + calls.getTimeoutMs() * 1_000_000L, frameTimeNs)) {
            return true;
        }
        frameCallCount++;
        calls.copyCall(frame, forwardedCalls.addCall(client, calls.getCallId(), framePriority));
        positions.addCall(calls.getSeenPosition());
        totalTimeoutMs += calls.getTimeoutMs() + Math.floorDiv(arrivalNs - frameTimeNs, 1_000_000);
        return frame.getLength() < TARGET_FRAME_BYTES;
    }

    private long getBurstTimeNs() {
        if (receiver.isEmpty() && !reads.hasReadyGroups()) {
            return Long.MAX_VALUE;
        }
        return Math.max(clientRound.getEndNs(), canSendAny() ? sender.getSendTimeNs() : sender.getProbeTimeNs());
    }

    private boolean canSendAny() {
        return canSend(Priority.HIGH) || canSend(Priority.NORMAL);
    }

    private boolean canSend(Priority priority) {
        return (receiver.hasCalls(priority) || reads.hasReadyGroups(priority)) && sender.getCredit(priority) > 0;
    }

    private void beginFrame(Priority priority, long nowNs) {
        frame.clear();
        framePriority = priority;
        frameTimeNs = nowNs;
        frameCallCount = 0;
        totalTimeoutMs = 0;
        CallFrame.writeHeader(frame, shardId, priority, 0);
    }

    private void fillFrame() {
        int credit = sender.getCredit(framePriority);
        for (int callCount;
                receiver.hasCalls(framePriority)
                        && frame.getLength() < TARGET_FRAME_BYTES
                        && (callCount = countUnclaimedCredit(credit)) > 0; ) {
            receiver.serveQuantum(framePriority, Math.min(MAX_CALLS_PER_QUANTUM, callCount), frameTimeNs, this);
        }
        reads.applyBudget(frameTimeNs);
        for (ReadGroup<RelayedReads.Member> group;
                frameCallCount < credit
                        && frame.getLength() < TARGET_FRAME_BYTES
                        && (group = reads.takeReadyGroup(framePriority, frameTimeNs)) != null; ) {
            writeRead(group);
        }
    }

    /** A read claims credit when it leaves the queue, unless it joins a group or its budget holds it. */
    private int countUnclaimedCredit(int credit) {
        if (frameCallCount + reads.countStartedGroups(framePriority) >= credit) {
            reads.applyBudget(frameTimeNs);
        }
        return credit - frameCallCount - reads.countStartedGroups(framePriority);
    }

    private void writeRead(ReadGroup<RelayedReads.Member> group) {
        ReadKey key = group.getKey();
        int callId =
                forwardedCalls.addCall((reply, offset, length) -> reads.receiveReply(group, reply, offset, length));
        CallFrame.writeCall(frame, callId, key.functionId(), key.partitionHash(), 0, 0, key.arguments(), key.flags());
        positions.addCall(RelayedReads.getSeenPosition(group));
        totalTimeoutMs += (group.getDeadlineNs() - frameTimeNs) / 1_000_000;
        frameCallCount++;
    }

    private byte[] finishFrame() {
        positions.finishFrame(frame);
        byte[] bytes = frame.toByteArray();
        // With the longest timeout, an overloaded leader would execute calls whose replies come too late. With the
        // shortest, one client could make the calls of all others time out.
        CallFrame.setTimeoutMs(bytes, (int) Math.max(1, totalTimeoutMs / Math.max(1, frameCallCount)));
        CallFrame.setClientCount(bytes, receiver.getStreamCount());
        CallFrame.setLargeReplyBytes(bytes, reads.takeLargeReplyBytes());
        int refusedCallCount = (int) (receiver.getRefusedCallCount() - reportedRefusalCount);
        reportedRefusalCount = receiver.getRefusedCallCount();
        sender.stampFrame(bytes, framePriority, frameCallCount, receiver.getBacklogCallCount(), refusedCallCount);
        return bytes;
    }
}
