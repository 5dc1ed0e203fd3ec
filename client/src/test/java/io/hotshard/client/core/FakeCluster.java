package io.hotshard.client.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.api.Priority;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.client.EchoApplication;
import io.hotshard.client.EchoApplication.Message;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.Clock;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.Hello;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.ReadLimits;
import io.hotshard.protocol.RelayFrame;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.protocol.StreamStatus;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** A client and three scripted nodes on simulated time. One node leads all shards. */
final class FakeCluster implements Connector, Clock {
    static final String TOKEN = "token";
    static final long ONE_WAY_DELAY_NS = 100_000;
    static final int CREDIT = 65_536;
    static final long TIMEOUT_MS = 10_000;
    static final List<String> ADDRESSES = List.of("node0:1", "node1:1", "node2:1");

    enum NodeState {
        UP,
        DOWN,
        /** Drops every frame and keeps its connections. */
        UNRESPONSIVE
    }

    /** A call as a node received it. */
    record Attempt(
            FakeConnection connection,
            long timeNs,
            int shardId,
            int sequence,
            int callId,
            RequestId requestId,
            Message message) {
        void sendReply(byte[] reply) {
            ByteWriter frame = new ByteWriter();
            ReplyFrame.writeHeader(
                    frame,
                    shardId,
                    new StreamStatus(
                            false, false, sequence, CREDIT, CREDIT, 0, timeNs, 0, 0, connection.getReadLimits()),
                    connection.getPosition());
            ReplyFrame.writeReply(frame, callId, reply, reply.length);
            connection.sendToClient(frame.toByteArray());
        }

        byte[] encodeEcho() {
            return EchoApplication.encodeReply(message);
        }
    }

    record ReceivedFrame(Priority priority, int callCount, int byteCount) {}

    /** Records how a call ended. */
    final class Completion implements CallCallback<Result<Message>> {
        Message result;
        CallException error;
        long timeNs = -1;

        @Override
        public void handleResult(Result<Message> value) {
            recordTime();
            result = value.getValue();
        }

        @Override
        public void handleError(CallException value) {
            recordTime();
            error = value;
        }

        private void recordTime() {
            if (timeNs >= 0) {
                throw new AssertionError("the call completed twice");
            }
            timeNs = nowNs;
        }
    }

    private record Event(long timeNs, long sequence, Runnable action) {}

    final ClientCore client;
    final NodeState[] nodeStates = {NodeState.UP, NodeState.UP, NodeState.UP};
    /** The node that each node takes for the leader. */
    final int[] leaderViews = {0, 0, 0};

    final List<Attempt> attempts = new ArrayList<>();
    final List<ReceivedFrame> frames = new ArrayList<>();
    final List<FakeConnection> connections = new ArrayList<>();
    /** Returns the leader's reply, or null for none. */
    Function<Attempt, byte[]> leaderScript = Attempt::encodeEcho;

    /** Gets each CALLS frame that reaches a node. */
    BiConsumer<FakeConnection, byte[]> callReceiver = FakeConnection::answerCalls;

    Directory directory = createDirectory(1, RangeMap.divideEqually(1));
    String acceptedToken = TOKEN;
    /** The nodes at whose addresses nodes of another cluster listen. */
    Set<Integer> foreignNodeIds = Set.of();

    /** The position in each frame of replies. */
    HistoryPosition position = HistoryPosition.NONE;
    /** That of each attempt. */
    final List<HistoryPosition> seenPositions = new ArrayList<>();

    ReadLimits readLimits = ReadLimits.NONE;
    boolean writable = true;
    int probeCount;
    long nowNs;

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::timeNs).thenComparingLong(Event::sequence));
    private long eventCount;

    FakeCluster(ClientOptions options, long seed) {
        this(options, seed, Map.of(0, ADDRESSES.get(0), 1, ADDRESSES.get(1), 2, ADDRESSES.get(2)));
    }

    FakeCluster(ClientOptions options, long seed, Map<Integer, String> seeds) {
        client = new ClientCore(seeds, null, TOKEN, options, this, this, new SplittableRandom(seed));
    }

    static FakeCluster startConnected(ClientOptions options) {
        FakeCluster cluster = new FakeCluster(options, 1);
        cluster.client.connectToAllNodes();
        cluster.advanceMs(10);
        return cluster;
    }

    static Directory createDirectory(long version, RangeMap ranges) {
        return new Directory(version, ADDRESSES, List.of(List.of(0, 1, 2), List.of(0, 1, 2)), ranges);
    }

    static byte[] encodeError(ErrorCode code, Outcome outcome) {
        return new CallError(code, outcome, "scripted " + code).encodeReply();
    }

    Completion submitCall(long accountId) {
        return submitCall(EchoApplication.ECHO, new Message(accountId, ""), TIMEOUT_MS);
    }

    Completion submitCall(TransactionFunction<Message, Message> function, Message message, long timeoutMs) {
        Completion completion = new Completion();
        client.submitCall(function, message, null, MILLISECONDS.toNanos(timeoutMs), completion);
        return completion;
    }

    List<Completion> submitCalls(int callCount) {
        List<Completion> completions = new ArrayList<>();
        while (completions.size() < callCount) {
            completions.add(submitCall(completions.size()));
        }
        return completions;
    }

    void setLeader(int nodeId) {
        Arrays.fill(leaderViews, nodeId);
    }

    void killNode(int nodeId) {
        nodeStates[nodeId] = NodeState.DOWN;
        connections.stream().filter(connection -> connection.nodeId == nodeId).forEach(FakeConnection::closeFromNode);
    }

    void advanceMs(long durationMs) {
        advanceNs(MILLISECONDS.toNanos(durationMs));
    }

    /** Polls the client only after events and at the times that it asks for, so a missed timer shows as a delay. */
    void advanceNs(long durationNs) {
        long endTimeNs = nowNs + durationNs;
        while (true) {
            long wakeTimeNs = client.poll();
            long nextTimeNs = Math.min(
                    wakeTimeNs,
                    events.isEmpty() ? Long.MAX_VALUE : events.peek().timeNs());
            if (nextTimeNs > endTimeNs) {
                nowNs = endTimeNs;
                return;
            }
            nowNs = Math.max(nowNs + 1, nextTimeNs);
            while (!events.isEmpty() && events.peek().timeNs() <= nowNs) {
                events.remove().action().run();
            }
        }
    }

    @Override
    public Connection openConnection(int nodeId, String address, Listener listener) {
        FakeConnection connection = new FakeConnection(nodeId, listener);
        connections.add(connection);
        return connection;
    }

    @Override
    public long getMonotonicNs() {
        return nowNs;
    }

    @Override
    public long getWallTimeMs() {
        return 1_700_000_000_000L + nowNs / 1_000_000;
    }

    private void transmit(Runnable action) {
        events.add(new Event(nowNs + ONE_WAY_DELAY_NS, eventCount++, action));
    }

    final class FakeConnection implements Connection {
        final int nodeId;
        private final Listener listener;
        boolean closed;

        FakeConnection(int nodeId, Listener listener) {
            this.nodeId = nodeId;
            this.listener = listener;
        }

        @Override
        public void sendFrame(byte[] frame) {
            transmit(() -> receiveAtNode(frame));
        }

        @Override
        public boolean isWritable() {
            return writable;
        }

        @Override
        public void close() {
            closed = true;
        }

        ReadLimits getReadLimits() {
            return readLimits;
        }

        HistoryPosition getPosition() {
            return position;
        }

        void sendToClient(byte[] frame) {
            transmit(() -> listener.receiveFrame(frame));
        }

        void sendPartialFrame() {
            transmit(listener::recordPartialFrame);
        }

        void closeFromNode() {
            closed = true;
            transmit(() -> listener.handleClose("connection refused"));
        }

        private void receiveAtNode(byte[] frame) {
            if (closed || nodeStates[nodeId] == NodeState.UNRESPONSIVE) {
                return;
            }
            FrameType type = Frames.getType(frame);
            if (nodeStates[nodeId] == NodeState.DOWN) {
                closeFromNode();
            } else if (type == FrameType.CALLS) {
                callReceiver.accept(this, frame);
            } else if (type == FrameType.RELAY) {
                answerCalls(RelayFrame.decodeFrame(frame).payload());
            } else if (type == FrameType.HELLO
                    && (foreignNodeIds.contains(nodeId)
                            || !Hello.decodeFrame(frame).token().equals(acceptedToken))) {
                ByteWriter writer = new ByteWriter();
                Frames.writeHeader(writer, FrameType.CONNECTION_ERROR, Frames.NO_SHARD);
                new CallError(ErrorCode.UNAUTHENTICATED, Outcome.NOT_APPLIED, "wrong token").encode(writer);
                sendToClient(writer.toByteArray());
                closeFromNode();
            } else {
                sendToClient(directory.encodeFrame());
            }
        }

        private void answerCalls(byte[] frame) {
            int shardId = Frames.getShardId(frame);
            CallFrame calls = new CallFrame(frame);
            int callCount = 0;
            while (calls.hasNextCall()) {
                calls.readNextCall();
                if (calls.getFunctionId() == CallFrame.PROBE_FUNCTION_ID) {
                    probeCount++;
                    byte[] reply = leaderViews[nodeId] == nodeId
                            ? encodeError(ErrorCode.UNKNOWN_FUNCTION, Outcome.NOT_APPLIED)
                            : encodeRedirect(leaderViews[nodeId], 0);
                    sendToClient(EchoApplication.encodeReplyFrame(shardId, calls.getCallId(), reply));
                    return;
                }
                RequestId requestId = new RequestId(calls.getRequestIdHigh(), calls.getRequestIdLow());
                seenPositions.add(calls.getSeenPosition());
                answerCall(new Attempt(
                        this,
                        nowNs,
                        shardId,
                        calls.getSequence(),
                        calls.getCallId(),
                        requestId,
                        EchoApplication.decodeMessage(calls)));
                callCount++;
            }
            frames.add(new ReceivedFrame(calls.getPriority(), callCount, frame.length));
        }

        private void answerCall(Attempt attempt) {
            attempts.add(attempt);
            byte[] reply;
            if (directory.findShardId(EchoApplication.ECHO.hashHomePartition(attempt.message())) != attempt.shardId()) {
                reply = encodeRedirect(Frames.NO_NODE, directory.getVersion());
            } else {
                reply = leaderViews[nodeId] == nodeId
                        ? leaderScript.apply(attempt)
                        : encodeRedirect(leaderViews[nodeId], 0);
            }
            if (reply != null) {
                attempt.sendReply(reply);
            }
        }

        private static byte[] encodeRedirect(int leaderNodeId, long directoryVersion) {
            return new CallError(
                            ErrorCode.UNAVAILABLE, Outcome.NOT_APPLIED, "redirect", 0, leaderNodeId, directoryVersion)
                    .encodeReply();
        }
    }
}
