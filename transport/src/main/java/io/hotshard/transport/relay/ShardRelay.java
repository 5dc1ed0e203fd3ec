package io.hotshard.transport.relay;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.ReadLimits;
import io.hotshard.protocol.RelayFrame;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.transport.LeaderTracker;
import io.hotshard.transport.ReplicaNode;
import io.hotshard.transport.StreamConnection;
import io.hotshard.transport.StreamReceiver;
import io.hotshard.transport.StreamSender;
import io.hotshard.transport.read.ReadBudget;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One session of relaying for one shard. To its clients it is the shard's leader, and to the leader it is one client.
 *
 * <p>It forwards each attempt at most once, so the outcome in the leader's reply is that of the client's attempt. When
 * it stops waiting for a reply it answers UNKNOWN, and the client sends the call again. It follows changes of leader
 * itself, so its clients need not.
 */
final class ShardRelay {
    /** Longer than most elections. After it, the fault may be in this node's links, and clients try other relays. */
    private static final long LEADER_TIMEOUT_NS = 400_000_000;

    /** A session ends this long after the leader's last frame, and a call is abandoned after once to twice as long. */
    private static final long SESSION_TIMEOUT_NS = 10_000_000_000L;

    /** Limits a relay to 6,700 round trips a second with its clients, which a two-core machine serves without stalls. */
    private static final long INTERVAL_PER_CLIENT_NS = 150_000;

    /** A short interval at the leader shows that packets are cheap. Each then has room for this many clients. */
    private static final int CLIENTS_PER_LEADER_INTERVAL = 16;
    /** The receiver answers any more clients round-robin. */
    private static final int MAX_CLIENTS_PER_INTERVAL = 64;

    /** At high fan-in, every client sends a frame, and so is declined, within this time. */
    private static final long DISMISSAL_NS = 1_000_000_000;

    private static final long REVIEW_INTERVAL_NS = 50_000_000;
    /** The least share of the heap, however many relays a node has. */
    private static final int MIN_SHARE_BYTES = 192 * 1024;

    private static final byte[] NO_REPLY =
            new CallError(ErrorCode.UNAVAILABLE, Outcome.UNKNOWN, "the relay got no reply").encodeReply();
    private static final CallError NOT_FORWARDED =
            new CallError(ErrorCode.UNAVAILABLE, Outcome.NOT_APPLIED, "the relay did not forward the call");

    private final RelayContext context;
    private final ObjIntConsumer<List<byte[]>> burstSender;
    private final int shardId;
    private final RelayFrame.Kind callKind;
    private final long sessionId;
    private final StreamReceiver<StreamConnection> receiver;
    private final StreamSender sender = new StreamSender();
    private final ForwardedCalls forwardedCalls;
    private final RelayedReads reads;
    private final CallForwarder forwarder;
    private final ExportForwarder exports;
    private final FanInDetector detector;
    /** The clients that have sent calls since the last review. */
    private final Set<StreamConnection> recentClients = new LinkedHashSet<>();

    private List<Integer> replicaNodeIds;
    private LeaderTracker<Replica> tracker;
    /** The replica that has all forwardedCalls. */
    private @Nullable Replica destination;

    /** The leader's last frame, or the start of the wait for one. */
    private long lastContactNs;

    private long dismissalEndNs = Long.MIN_VALUE;
    private int clientsPerInterval;
    private long nextReviewNs = Long.MIN_VALUE;
    private long nextSweepNs = Long.MIN_VALUE;
    private int sweepCallIdLimit;

    ShardRelay(
            RelayContext context,
            ObjIntConsumer<List<byte[]>> burstSender,
            int shardId,
            boolean isAdministrator,
            long sessionId,
            int leaderNodeId,
            long nowNs) {
        this.context = context;
        this.burstSender = burstSender;
        this.shardId = shardId;
        this.callKind = isAdministrator ? RelayFrame.Kind.ADMIN_CALLS : RelayFrame.Kind.CALLS;
        this.sessionId = sessionId;
        this.receiver = new StreamReceiver<>(shardId, MIN_SHARE_BYTES, context::isHighPriority);
        this.forwardedCalls = new ForwardedCalls(receiver);
        this.exports = new ExportForwarder(shardId, forwardedCalls);
        // A follower that serves as an indirect route can have all the clients, and not only a relay's share.
        List<Integer> relayNodeIds = context.directory.getRelayNodeIds(shardId);
        int shareCount = relayNodeIds.contains(context.nodeId) ? relayNodeIds.size() : 1;
        ReadBudget<RelayedReads.Member> budget =
                new ReadBudget<>(() -> sender.getStatus().readLimits(), shareCount);
        this.reads = new RelayedReads(receiver, budget);
        this.forwarder = new CallForwarder(shardId, receiver, sender, forwardedCalls, reads, context::isReadOnly);
        receiver.setLeaderReadLimits(ReadLimits.NONE);
        this.detector = new FanInDetector(context.framesPerSecond, shareCount);
        this.replicaNodeIds = context.directory.getReplicaNodeIds(shardId);
        this.tracker = createTracker(replicaNodeIds, leaderNodeId, nowNs);
        this.lastContactNs = nowNs;
    }

    long getSessionId() {
        return sessionId;
    }

    void dismissClients(long nowNs) {
        dismissalEndNs = nowNs + DISMISSAL_NS;
    }

    boolean isDismissed(long nowNs) {
        return nowNs < dismissalEndNs;
    }

    boolean isLeaderLocal() {
        return destination != null && destination.nodeId == context.nodeId;
    }

    boolean isLeaderUnreachable(long nowNs) {
        return hasCalls() && nowNs - lastContactNs >= LEADER_TIMEOUT_NS;
    }

    /** Returns when to call {@link #closeSession}. */
    long getExpiryNs() {
        return forwardedCalls.isExhausted() ? lastContactNs : lastContactNs + SESSION_TIMEOUT_NS;
    }

    /** relayCount is the number of shards for which this node relays. */
    void receiveCalls(StreamConnection client, byte[] frame, int relayCount, long nowNs) {
        long shareBytes = Math.max(MIN_SHARE_BYTES, context.host.getHeapLimitBytes() / relayCount);
        reads.setMaxBytes(shareBytes / 3);
        receiver.setMaxQueuedBytes(shareBytes / 3 * 2 - Math.min(shareBytes / 3, reads.getUsedBytes()));
        receiver.setMaxAnswerBytes(shareBytes / 3);
        startWaitIfIdle(nowNs);
        receiver.offerFrame(client, frame, nowNs);
        detector.recordFrame(client, nowNs);
        detector.recordLargeReplies(client, CallFrame.getLargeReplyBytes(frame), nowNs);
        recentClients.add(client);
        forwarder.recordFrame(client, nowNs);
    }

    void receiveExport(StreamConnection client, byte[] frame, long nowNs) {
        startWaitIfIdle(nowNs);
        exports.offerFrame(client, frame);
    }

    void receiveReplies(int senderNodeId, RelayFrame frame, long nowNs) {
        Replica replica = tracker.findNode(senderNodeId);
        if (replica == null) {
            return;
        }
        ReplyFrame replies = new ReplyFrame(frame.payload());
        if (replica == destination) {
            receiver.setPosition(replies.getPosition());
            reads.setLeaderPosition(replies.getPosition());
        }
        while (replies.hasNextReply()) {
            replies.readNextReply();
            handleReply(replica, replies, frame.payload(), nowNs);
        }
        updateDestination();
        if (replica == destination) {
            lastContactNs = nowNs;
            tracker.restartWait(nowNs);
            sender.receiveStatus(replies.getStatus(), nowNs);
            if (replies.getStatus().ackedSequence() != 0) {
                receiver.setLeaderOverloaded(replies.getStatus().overloaded());
                receiver.setLeaderReadLimits(replies.getStatus().readLimits());
                reviewClients(frame.fanInLoad(), nowNs);
                long leaderIntervalNs = replies.getStatus().intervalUs() * 1000L;
                receiver.setIntervalNs(computeAnswerIntervalNs(leaderIntervalNs));
                forwarder.holdNextBurst(leaderIntervalNs / 2, nowNs);
            }
        }
        receiver.releaseAnswers();
    }

    void handleDisconnect(int peerNodeId, long nowNs) {
        Replica replica = tracker.findNode(peerNodeId);
        if (replica != null) {
            tracker.handleDisconnect(replica, nowNs);
            updateDestination();
        }
    }

    /** Sends what is due. Returns when to call it again, or Long.MAX_VALUE. */
    long poll(long nowNs) {
        if (nowNs >= nextSweepNs) {
            forwardedCalls.answerCallsBelow(sweepCallIdLimit, NO_REPLY);
            sweepCallIdLimit = forwardedCalls.getNextCallId();
            nextSweepNs = nowNs + SESSION_TIMEOUT_NS;
        }
        if (nowNs >= reads.getWakeTimeNs(nowNs)) {
            startWaitIfIdle(nowNs);
            reads.applyBudget(nowNs);
        }
        long deadlineNs = Long.MAX_VALUE;
        if (hasCalls()) {
            updateReplicas(nowNs);
            deadlineNs = tracker.poll(nowNs, 1);
            updateDestination();
            if (destination != null) {
                Replica leader = destination;
                boolean hasHighFanIn = detector.hasHighFanIn(nowNs);
                exports.sendRequests(export -> leader.sendCalls(export, hasHighFanIn));
                deadlineNs = Math.min(
                        deadlineNs, forwarder.sendDueBurst(burst -> leader.sendBurst(burst, hasHighFanIn), nowNs));
            }
        }
        return Math.min(Math.min(deadlineNs, reads.getWakeTimeNs(nowNs)), receiver.poll(nowNs));
    }

    /** Answers every call. */
    void closeSession(long nowNs) {
        forwardedCalls.answerCallsBelow(Integer.MAX_VALUE, NO_REPLY);
        reads.refuseAll(NOT_FORWARDED);
        exports.refuseRequests(NOT_FORWARDED);
        receiver.refuseAll(NOT_FORWARDED, nowNs);
    }

    private void startWaitIfIdle(long nowNs) {
        if (!hasCalls()) {
            lastContactNs = nowNs;
            tracker.restartWait(nowNs);
        }
    }

    /** The reads that their budget holds do not wait for the leader. */
    private boolean hasCalls() {
        return !receiver.isEmpty() || reads.hasReadyGroups() || !exports.isEmpty() || !forwardedCalls.isEmpty();
    }

    private long computeAnswerIntervalNs(long leaderIntervalNs) {
        long intervalPerClientNs = Math.min(INTERVAL_PER_CLIENT_NS, leaderIntervalNs / CLIENTS_PER_LEADER_INTERVAL);
        return Math.max(leaderIntervalNs, clientsPerInterval * intervalPerClientNs);
    }

    /** Periodically adapts the answer interval to the number of clients, and dismisses them if relaying no longer helps. */
    private void reviewClients(int leaderLoad, long nowNs) {
        if (nowNs < nextReviewNs) {
            return;
        }
        nextReviewNs = nowNs + REVIEW_INTERVAL_NS;
        clientsPerInterval = Math.min(recentClients.size(), MAX_CLIENTS_PER_INTERVAL);
        byte[] notice = leaderLoad == 0
                ? RelayFrame.encodeNotice(RelayFrame.Kind.RELEASE, shardId, 0)
                : context.findDecline(shardId, leaderLoad, nowNs);
        if (notice != null) {
            recentClients.forEach(client -> client.sendFrame(notice));
        }
        recentClients.clear();
    }

    private void handleReply(Replica replica, ReplyFrame reply, byte[] frame, long nowNs) {
        CallError error = reply.getError();
        if (reply.getCallId() < 0) {
            tracker.handleProbeReply(replica, error, nowNs);
        } else if (error == null || error.code() != ErrorCode.UNAVAILABLE || error.redirect() != null) {
            forwardedCalls.answerCall(reply.getCallId(), frame, reply.getReplyOffset(), reply.getReplyLength());
        } else if (error.equals(CallError.UNCHECKED_FUNCTION)) {
            // This node has missed a deploy, so the leader is unchanged and only another route helps.
            StreamConnection client = forwardedCalls.findClient(reply.getCallId());
            if (client != null) {
                client.sendFrame(
                        RelayFrame.encodeNotice(RelayFrame.Kind.DECLINE, shardId, RelayContext.BUSY_RETRY_DELAY_MS));
            }
            forwardedCalls.answerCall(reply.getCallId(), frame, reply.getReplyOffset(), reply.getReplyLength());
        } else {
            boolean leads = error.leaderNodeId() == replica.nodeId;
            if (!leads) {
                tracker.handleRedirect(replica, error.leaderNodeId(), nowNs);
            }
            // The client compares leaderNodeId with the node that answers it.
            byte[] bytes = error.withLeaderNodeId(leads ? context.nodeId : Frames.NO_NODE)
                    .encodeReply();
            forwardedCalls.answerCall(reply.getCallId(), bytes, 0, bytes.length);
        }
    }

    private void updateDestination() {
        if (destination != tracker.getLeader()) {
            destination = tracker.getLeader();
            sender.reset();
            forwardedCalls.answerCallsBelow(Integer.MAX_VALUE, NO_REPLY);
        }
    }

    private void updateReplicas(long nowNs) {
        List<Integer> nodeIds = context.directory.getReplicaNodeIds(shardId);
        if (!nodeIds.equals(replicaNodeIds)) {
            replicaNodeIds = nodeIds;
            tracker = createTracker(nodeIds, destination == null ? Frames.NO_NODE : destination.nodeId, nowNs);
        }
    }

    private LeaderTracker<Replica> createTracker(List<Integer> nodeIds, int leaderNodeId, long nowNs) {
        List<Replica> replicas = nodeIds.stream()
                .sorted(Comparator.comparing(nodeId -> nodeId != leaderNodeId))
                .map(Replica::new)
                .toList();
        return new LeaderTracker<>(shardId, replicas, nowNs);
    }

    /** A replica's node. Its link connects on demand, so it always accepts frames. */
    private final class Replica implements ReplicaNode {
        private final int nodeId;

        Replica(int nodeId) {
            this.nodeId = nodeId;
        }

        @Override
        public int getNodeId() {
            return nodeId;
        }

        @Override
        public void sendProbe(int probedShardId, long nowNs) {
            sendCalls(CallFrame.encodeProbe(probedShardId), false);
        }

        void sendCalls(byte[] calls, boolean hasHighFanIn) {
            context.sendFrame(nodeId, wrapCalls(calls, hasHighFanIn));
        }

        void sendBurst(List<byte[]> frames, boolean hasHighFanIn) {
            frames.replaceAll(calls -> wrapCalls(calls, hasHighFanIn));
            burstSender.accept(frames, nodeId);
        }

        private byte[] wrapCalls(byte[] calls, boolean hasHighFanIn) {
            return new RelayFrame(callKind, shardId, sessionId, hasHighFanIn ? 1 : 0, calls).encodeFrame();
        }
    }
}
