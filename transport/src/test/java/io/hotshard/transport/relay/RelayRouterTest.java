package io.hotshard.transport.relay;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.api.Priority;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.MachineLoad;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.RelayCandidates;
import io.hotshard.protocol.RelayFrame;
import io.hotshard.protocol.RelayFrame.Kind;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.transport.StreamConnection;
import io.hotshard.transport.StreamReceiver;
import io.hotshard.transport.relay.MockRelayHost.SentFrame;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Drives the router of one relay. Nodes 0 to 2 hold the only shard, and node 0 leads it. */
final class RelayRouterTest {
    private static final int RELAY_NODE_ID = 3;
    private static final int CLIENT_CALL_ID = 7;
    private static final CallError FIRST_REPLY = new CallError(ErrorCode.FUNCTION_FAILED, Outcome.NOT_APPLIED, "first");
    private static final CallError SECOND_REPLY =
            new CallError(ErrorCode.FUNCTION_FAILED, Outcome.NOT_APPLIED, "second");

    private record Attempt(int nodeId, long sessionId, int callId) {}

    private final SplittableRandom random = new SplittableRandom(1);
    private MockRelayHost host = new MockRelayHost();
    private RelayRouter router = createRouter();

    @Test
    void mergesCallsIntoOneFrameAndSplitsReplies() {
        Client first = new Client().sendCall();
        Client second = new Client().sendCall();
        List<Attempt> attempts = collectAttempts();
        assertEquals(1, host.sentFrames.size());

        sendReply(attempts.get(1), SECOND_REPLY);
        sendReply(attempts.get(0), FIRST_REPLY);
        assertEquals(List.of(FIRST_REPLY), first.replies);
        assertEquals(List.of(SECOND_REPLY), second.replies);
    }

    @Test
    void holdsBurstUntilAllAnsweredClientsHaveSent() {
        Client first = new Client().sendCall();
        Client second = new Client().sendCall();
        assertEquals(2, collectAttempts().size());
        answerLastFrame(1, 12);

        first.sendCall();
        assertEquals(2, collectAttempts().size());
        second.sendCall();
        assertEquals(4, collectAttempts().size());
    }

    @Test
    void holdsBurstForAtMostHalfOfIntervalAfterFirstAnswer() {
        Client client = new Client().sendCall();
        new Client().sendCall();
        assertEquals(2, collectAttempts().size());
        answerLastFrame(1, 4);

        client.sendCall();
        assertEquals(2, collectAttempts().size());
        answerLastFrame(1, 4);
        assertEquals(3, collectAttempts().size());
    }

    @Test
    void answersUnknownAfterLosingLeaderAndNeverForwardsAgain() {
        Client client = new Client().sendCall();
        Attempt attempt = collectAttempts().get(0);
        router.handlePeerDisconnect(0);
        announceLeader(1, attempt.sessionId());
        host.advanceMs(30_000);

        assertEquals(List.of(attempt), collectAttempts());
        assertEquals(
                List.of(Outcome.UNKNOWN),
                client.replies.stream().map(CallError::outcome).toList());
    }

    @Test
    void forwardsNoHeldCallAfterClosingSessions() {
        new Client().sendCall();
        Attempt attempt = collectAttempts().get(0);
        router.handlePeerDisconnect(0);
        Client heldClient = new Client().sendCall();
        List<Boolean> completions = new ArrayList<>();

        router.closeSessions(() -> completions.add(true));
        announceLeader(1, attempt.sessionId());
        host.advanceMs(100);

        assertEquals(List.of(true), completions);
        assertEquals(List.of(attempt), collectAttempts());
        assertEquals(
                List.of(Outcome.NOT_APPLIED),
                heldClient.replies.stream().map(CallError::outcome).toList());
    }

    @Test
    void ignoresLateReplyToAbandonedCall() {
        new Client().sendCall();
        Attempt abandoned = collectAttempts().get(0);
        router.handlePeerDisconnect(0);
        announceLeader(0, abandoned.sessionId());
        // The later calls reuse every slot of the table.
        for (int index = 1; index < 1_000; index++) {
            Client client = new Client().sendCall();
            Attempt attempt = collectAttempts().get(index);
            sendReply(abandoned, FIRST_REPLY);
            sendReply(attempt, SECOND_REPLY);
            assertEquals(List.of(SECOND_REPLY), client.replies);
        }
    }

    @Test
    void ignoresReplyToEarlierProcess() {
        new Client().sendCall();
        Attempt earlier = collectAttempts().get(0);
        host = new MockRelayHost();
        router = createRouter();
        Client client = new Client().sendCall();
        Attempt attempt = collectAttempts().get(0);
        assertEquals(earlier.callId(), attempt.callId());

        sendReply(earlier, FIRST_REPLY);
        sendReply(attempt, SECOND_REPLY);
        assertEquals(List.of(SECOND_REPLY), client.replies);
    }

    @Test
    void followsLeaderHintAndKeepsOutcome() {
        Client client = new Client().sendCall();
        CallError redirect = new CallError(ErrorCode.UNAVAILABLE, Outcome.UNKNOWN, "deposed", 0, 2, 0);
        sendReply(collectAttempts().get(0), redirect);
        assertEquals(List.of(redirect.withLeaderNodeId(Frames.NO_NODE)), client.replies);

        client.sendCall();
        assertEquals(2, collectAttempts().get(1).nodeId());
    }

    @Test
    void declinesOnlyClientWhoseFunctionThisNodeLacks() {
        Client refusedClient = new Client().sendCall();
        Client otherClient = new Client().sendCall();
        List<Attempt> attempts = collectAttempts();

        sendReply(attempts.get(0), CallError.UNCHECKED_FUNCTION);
        sendReply(attempts.get(1), SECOND_REPLY);

        assertEquals(List.of(Kind.DECLINE), refusedClient.notices);
        assertEquals(List.of(CallError.UNCHECKED_FUNCTION), refusedClient.replies);
        assertEquals(List.of(), otherClient.notices);
        assertEquals(List.of(SECOND_REPLY), otherClient.replies);
    }

    @Test
    void declinesWhileLeaderIsUnreachable() {
        Client client = new Client().sendCall();
        host.advanceMs(300);
        assertEquals(List.of(), client.sendCall().notices);
        host.advanceMs(200);
        assertEquals(List.of(Kind.DECLINE), client.sendCall().notices);
    }

    @Test
    void redirectsEachClientOnceAtHighFanInAndThenRelaysOnlyForBusierNode() {
        List<Client> crowd = Stream.generate(Client::new).limit(100).toList();
        for (int round = 0; round < 30; round++) {
            crowd.forEach(client -> router.recordDirectCalls(client, encodeCall()));
            host.advanceMs(10);
        }
        crowd.forEach(client -> assertEquals(List.of(Kind.REDIRECT), client.notices));
        int ownLoad = 10_000 * encodeCall().length / 1024;
        assertEquals(List.of(), collectNotices(3 * ownLoad));
        assertEquals(List.of(Kind.DECLINE), collectNotices(ownLoad));
        assertEquals(List.of(Kind.RELEASE), collectNotices(0));
    }

    @Test
    void declinesEquallyLoadedNodeAtHalfOfFanInThreshold() {
        List<Client> clients = Stream.generate(Client::new).limit(25).toList();
        for (int round = 0; round < 12; round++) {
            clients.forEach(client -> router.recordDirectCalls(client, encodeCall()));
            host.advanceMs(25);
        }
        clients.forEach(client -> assertEquals(List.of(), client.notices));

        int ownLoad = 1_000 * encodeCall().length / 1024;
        assertEquals(List.of(), collectNotices(3 * ownLoad));
        assertEquals(List.of(Kind.DECLINE), collectNotices(ownLoad));
    }

    @ParameterizedTest
    @CsvSource({
        "300, 70, 30, 1000, false",
        "300, 85, 0, 1000, true",
        "300, 40, 60, 1000, true",
        "300, 85, 60, 10000, false",
        "8, 85, 60, 1000, false"
    })
    void declinesLightLoadOnMachineWithoutSpareCpu(
            int nodeCount, int utilizationPercent, int stolenPercent, int leaderLoad, boolean expectsDecline) {
        router.updateDirectory(new Directory(
                2, Collections.nCopies(nodeCount, ""), List.of(List.of(0, 1, 2)), RangeMap.divideEqually(1)));
        router.watchMachineLoad(() -> new MachineLoad(3_000, utilizationPercent, stolenPercent));
        assertEquals(expectsDecline ? List.of(Kind.DECLINE) : List.of(), collectNotices(leaderLoad));
    }

    @Test
    void acceptsOnlyCallsFromClients() {
        ByteWriter export = new ByteWriter();
        Frames.writeHeader(export, FrameType.EXPORT, 0);
        assertThrows(
                MalformedDataException.class, () -> new Client().sendToRelay(Kind.CLIENT_CALLS, export.toByteArray()));
        assertThrows(MalformedDataException.class, () -> new Client().sendToRelay(Kind.CALLS, encodeCall()));
        assertThrows(MalformedDataException.class, () -> new Client().sendToRelay(Kind.LINKS, new byte[0]));
        assertEquals(List.of(), collectAttempts());
    }

    @Test
    void derivesRelaysFromDirectory() {
        assertEquals(List.of(0, 1, 2), createDirectory(3, List.of()).getRelayNodeIds(0));
        assertEquals(List.of(3, 4, 5, 6, 7), createDirectory(8, List.of()).getRelayNodeIds(0));
        List<Integer> relayNodeIds = createDirectory(300, 3, List.of(298, 299)).getRelayNodeIds(0);
        assertEquals(17, relayNodeIds.size());
        assertTrue(relayNodeIds.containsAll(List.of(298, 299)) && Collections.disjoint(relayNodeIds, List.of(0, 1, 2)));
    }

    @Test
    void givesNoSpareNodeToShardOnGeneralNodes() {
        List<Integer> relayNodeIds = createDirectory(300, List.of(298, 299)).getRelayNodeIds(0);
        assertEquals(IntStream.range(3, 11).boxed().toList(), relayNodeIds);
    }

    @Test
    void connectsReplicasToAllRelaysAndOtherNodesToOne() {
        Directory directory = createDirectory(300, 3, List.of(298, 299));
        List<Integer> relayNodeIds = directory.getRelayNodeIds(0);
        for (int nodeId = 0; nodeId < 300; nodeId++) {
            if (!relayNodeIds.contains(nodeId)) {
                List<Integer> peerNodeIds = RelayAssignment.listPeerNodeIds(directory, 0, nodeId);
                assertEquals(nodeId < 3 ? 17 : 1, peerNodeIds.size());
                for (int peerNodeId : peerNodeIds) {
                    assertTrue(RelayAssignment.listPeerNodeIds(directory, 0, peerNodeId)
                            .contains(nodeId));
                }
            }
        }
    }

    @Test
    void boundsQueuedCallsOfAllShards() {
        int shardCount = 64;
        int callsPerShard = 64;
        int argumentBytes = 64 * 1024;
        router.updateDirectory(new Directory(
                2,
                Collections.nCopies(8, ""),
                Collections.nCopies(shardCount, List.of(0, 1, 2)),
                RangeMap.divideEqually(shardCount),
                new RelayCandidates(List.of(), List.of(RELAY_NODE_ID), List.of())));
        Client client = new Client();

        for (int index = 0; index < shardCount * callsPerShard; index++) {
            ByteWriter calls = new ByteWriter();
            CallFrame.writeHeader(calls, index % shardCount, Priority.NORMAL, 2_000);
            CallFrame.writeCall(calls, CLIENT_CALL_ID, 100, 0, 0, 0, new byte[argumentBytes]);
            byte[] frame =
                    new RelayFrame(Kind.CLIENT_CALLS, index % shardCount, 0, 0, calls.toByteArray()).encodeFrame();
            router.receiveClientFrame(client, frame, error -> {
                throw error;
            });
        }
        host.advanceMs(60);

        long queuedBytes = (long) (shardCount * callsPerShard - client.replies.size()) * argumentBytes;
        assertTrue(queuedBytes > 0 && queuedBytes <= 64L << 20, "queuedBytes=" + queuedBytes);
    }

    private static Directory createDirectory(int nodeCount, List<Integer> spareNodeIds) {
        return createDirectory(nodeCount, 0, spareNodeIds);
    }

    private static Directory createDirectory(int nodeCount, int firstGeneralNodeId, List<Integer> spareNodeIds) {
        List<Integer> generalNodeIds = IntStream.range(firstGeneralNodeId, nodeCount - spareNodeIds.size())
                .boxed()
                .toList();
        return new Directory(
                1,
                Collections.nCopies(nodeCount, ""),
                List.of(List.of(0, 1, 2)),
                RangeMap.divideEqually(1),
                new RelayCandidates(spareNodeIds, generalNodeIds, firstGeneralNodeId > 0 ? List.of(0) : List.of()));
    }

    private static byte[] encodeCall() {
        ByteWriter writer = new ByteWriter();
        CallFrame.writeHeader(writer, 0, Priority.NORMAL, 2_000);
        CallFrame.writeCall(writer, CLIENT_CALL_ID, 100, 0, 0, 0, new byte[1]);
        return writer.toByteArray();
    }

    private RelayRouter createRouter() {
        RelayRouter created =
                new RelayRouter(RELAY_NODE_ID, RelayRouter.DEFAULT_FRAMES_PER_SECOND, host, host, random.split());
        created.updateDirectory(createDirectory(8, List.of()));
        return created;
    }

    /** Returns all calls that the router has forwarded, without its probes. */
    private List<Attempt> collectAttempts() {
        host.advanceMs(1);
        List<Attempt> attempts = new ArrayList<>();
        for (SentFrame sent : host.sentFrames) {
            for (CallFrame calls = new CallFrame(sent.frame().payload()); calls.hasNextCall(); ) {
                calls.readNextCall();
                if (calls.getCallId() >= 0) {
                    attempts.add(new Attempt(sent.nodeId(), sent.frame().argument(), calls.getCallId()));
                }
            }
        }
        return attempts;
    }

    /** Returns the notices that a new client gets once the leader has acknowledged its call and reported leaderLoad. */
    private List<Kind> collectNotices(int leaderLoad) {
        Client client = new Client().sendCall();
        host.advanceMs(60);
        answerLastFrame(leaderLoad, 0);
        return client.notices;
    }

    private void answerLastFrame(int leaderLoad, int intervalMs) {
        RelayFrame calls = host.sentFrames.get(host.sentFrames.size() - 1).frame();
        StreamReceiver<StreamConnection> leader = new StreamReceiver<>(0, 1 << 20, functionId -> false);
        StreamConnection relay = new StreamConnection() {
            @Override
            public void sendFrame(byte[] replies) {
                router.receivePeerFrame(
                        0, new RelayFrame(Kind.REPLIES, 0, calls.argument(), leaderLoad, replies).encodeFrame());
            }

            @Override
            public boolean isWritable() {
                return true;
            }
        };
        leader.setIntervalNs(intervalMs * 1_000_000L);
        leader.offerFrame(relay, calls.payload(), host.getMonotonicNs());
        leader.refuseAll(FIRST_REPLY, host.getMonotonicNs());
    }

    private void announceLeader(int nodeId, long sessionId) {
        sendReply(
                new Attempt(nodeId, sessionId, -1), new CallError(ErrorCode.UNKNOWN_FUNCTION, Outcome.NOT_APPLIED, ""));
    }

    private void sendReply(Attempt attempt, CallError error) {
        ByteWriter writer = new ByteWriter();
        ReplyFrame.writeHeader(writer, 0);
        byte[] reply = error.encodeReply();
        ReplyFrame.writeReply(writer, attempt.callId(), reply, reply.length);
        router.receivePeerFrame(
                attempt.nodeId(),
                new RelayFrame(Kind.REPLIES, 0, attempt.sessionId(), 1, writer.toByteArray()).encodeFrame());
        host.advanceMs(1);
    }

    private final class Client implements StreamConnection {
        final List<CallError> replies = new ArrayList<>();
        final List<Kind> notices = new ArrayList<>();

        Client sendCall() {
            sendToRelay(Kind.CLIENT_CALLS, encodeCall());
            return this;
        }

        void sendToRelay(Kind kind, byte[] payload) {
            router.receiveClientFrame(this, new RelayFrame(kind, 0, 0, 0, payload).encodeFrame(), error -> {
                throw error;
            });
        }

        @Override
        public void sendFrame(byte[] frame) {
            if (Frames.getType(frame) == FrameType.RELAY) {
                notices.add(RelayFrame.decodeFrame(frame).kind());
                return;
            }
            for (ReplyFrame reader = new ReplyFrame(frame); reader.hasNextReply(); ) {
                reader.readNextReply();
                assertEquals(CLIENT_CALL_ID, reader.getCallId());
                replies.add(reader.getError());
            }
        }

        @Override
        public boolean isWritable() {
            return true;
        }
    }
}
