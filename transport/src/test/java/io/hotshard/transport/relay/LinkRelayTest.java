package io.hotshard.transport.relay;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.RelayCandidates;
import io.hotshard.protocol.RelayFrame;
import io.hotshard.protocol.RelayFrame.Kind;
import io.hotshard.transport.relay.MockRelayHost.SentFrame;
import io.hotshard.transport.relay.RoutedLinkFrame.Reason;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Sends link frames from one of 300 nodes. Shard 0 is a sale on the reserved nodes 0 to 2, and shard 1 is ordinary. */
final class LinkRelayTest {
    private static final int NODE_COUNT = 300;
    private static final int SALE_NODE_ID = 0;
    private static final int ORDINARY_NODE_ID = 3;

    /** A neighbor of neither. */
    private static final int TARGET_NODE_ID = 100;

    private static final Directory DIRECTORY = new Directory(
            1,
            Collections.nCopies(NODE_COUNT, ""),
            List.of(List.of(0, 1, 2), List.of(3, 4, 5)),
            RangeMap.divideEqually(2),
            new RelayCandidates(
                    List.of(), IntStream.range(3, NODE_COUNT).boxed().toList(), List.of(0)));

    private final MockRelayHost host = new MockRelayHost();

    /** The IDs 3 to 34 are removed, so nodes 35 and 36 have no other neighbor than each other. */
    @Test
    void routesAroundCutLinkThroughNodeThatIsNoNeighbor() {
        RelayRouter router =
                new RelayRouter(35, RelayRouter.DEFAULT_FRAMES_PER_SECOND, host, host, new SplittableRandom(1));
        router.updateDirectory(new Directory(
                1,
                Collections.nCopies(37, ""),
                List.of(List.of(35, 0, 1), List.of(36, 1, 2)),
                RangeMap.divideEqually(2),
                new RelayCandidates(List.of(), List.of(0, 1, 2, 35, 36), List.of())));
        List.of(0, 1, 2, 36).forEach(router::handlePeerConnect);
        router.reportUnresponsivePeer(36);

        assertTrue(router.offerLinkFrame(36, encodeLinkFrame()));
        host.advanceMs(10);
        assertTrue(
                host.sentFrames.stream().anyMatch(sent -> sent.frame().kind() == Kind.LINKS && sent.nodeId() <= 2),
                host.sentFrames::toString);
    }

    @Test
    void relaysFirstFrameOfSaleOverConnectionThatWasOpenedInAdvance() {
        SentFrame sent = sendLinkFrame(createRouter(SALE_NODE_ID));
        assertEquals(RelayAssignment.listPeerNodeIds(DIRECTORY, 0, TARGET_NODE_ID), List.of(sent.nodeId()));
        assertEquals(Reason.SOURCE_BUSY, getReason(sent));
        assertEquals(Integer.MAX_VALUE, sent.frame().fanInLoad());
    }

    @Test
    void answersSaleThroughItsRelayAlthoughTheNodeHasRelaysOfItsOwn() {
        RelayRouter router = createRouter(ORDINARY_NODE_ID);
        for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
            router.handlePeerConnect(nodeId);
            router.recordDirectLinkFrame(nodeId, encodeLinkFrame());
        }
        ByteWriter payload = new ByteWriter();
        new RoutedLinkFrame(SALE_NODE_ID, ORDINARY_NODE_ID, Reason.SOURCE_BUSY, 1, encodeLinkFrame()).encode(payload);
        router.receivePeerFrame(
                TARGET_NODE_ID, new RelayFrame(Kind.LINKS, Frames.NO_SHARD, 0, 0, payload.toByteArray()).encodeFrame());
        assertTrue(router.offerLinkFrame(SALE_NODE_ID, encodeLinkFrame()));
        host.advanceMs(10);

        assertEquals(1, host.deliveredFrameCount);
        assertEquals(
                List.of(TARGET_NODE_ID),
                host.sentFrames.stream().map(SentFrame::nodeId).toList());
    }

    @Test
    void mergesLargeBurstsThroughNeighborsOnceAllRelaysDecline() {
        RelayRouter router = createRouter(ORDINARY_NODE_ID);
        for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
            router.handlePeerConnect(nodeId);
            router.recordDirectLinkFrame(nodeId, encodeLinkFrame());
            router.receivePeerFrame(nodeId, RelayFrame.encodeNotice(Kind.DECLINE, Frames.NO_SHARD, 0));
        }
        for (int burstIndex = 0; burstIndex < 10; burstIndex++) {
            host.sentFrames.clear();
            IntStream.range(100, NODE_COUNT)
                    .forEach(nodeId -> assertTrue(router.offerLinkFrame(nodeId, encodeLinkFrame())));
            host.advanceMs(10);
        }
        assertEquals(
                28 + 6, host.sentFrames.size(), "one for each general node of the row, and each target in the column");
    }

    @Test
    void keepsRelayWithoutReturningFramesUntilItIgnoresPing() {
        RelayRouter router = createRouter(SALE_NODE_ID);
        int relayNodeId = sendLinkFrame(router).nodeId();
        for (int index = 0; index < 5; index++) {
            router.receivePeerFrame(relayNodeId, RelayFrame.encodeNotice(Kind.PONG, Frames.NO_SHARD, 0));
            assertEquals(relayNodeId, sendLinkFrame(router).nodeId());
            host.advanceMs(1_000);
            assertEquals(relayNodeId, sendLinkFrame(router).nodeId());
            assertEquals(Kind.PING, host.sentFrames.get(0).frame().kind());
        }
        host.advanceMs(100);
        assertNotEquals(relayNodeId, sendLinkFrame(router).nodeId());
    }

    /** Nodes 4 and 99 are the common neighbors. The nodes after 4 can have failed with it. */
    @Test
    void triesOtherCommonNeighborAfterFirstHasFailed() {
        RelayRouter router = createRouter(ORDINARY_NODE_ID);
        assertEquals(4, sendLinkFrame(router).nodeId());

        router.reportUnresponsivePeer(TARGET_NODE_ID);

        assertEquals(99, sendLinkFrame(router).nodeId());
    }

    @Test
    void prefersNeighborWithLatestAnswerOnlyAfterFailure() {
        RelayRouter router = createRouter(ORDINARY_NODE_ID);
        for (int nodeId : List.of(4, 99)) {
            router.receivePeerFrame(nodeId, RelayFrame.encodeNotice(Kind.DECLINE, Frames.NO_SHARD, 0));
        }
        for (int nodeId : List.of(10, 20)) {
            router.receivePeerFrame(nodeId, RelayFrame.encodeNotice(Kind.PONG, Frames.NO_SHARD, 0));
            host.advanceMs(1);
        }
        assertEquals(5, sendLinkFrame(router).nodeId());

        router.reportUnresponsivePeer(TARGET_NODE_ID);

        assertEquals(20, sendLinkFrame(router).nodeId());
    }

    /** Relays with adjacent IDs share a row of the grid, and so one of their common neighbors with the target. */
    @Test
    void changesRelayAndSecondHopForUnresponsiveTarget() {
        RelayRouter router = createRouter(SALE_NODE_ID);
        SentFrame first = sendLinkFrame(router);
        router.reportUnresponsivePeer(TARGET_NODE_ID);
        SentFrame second = sendLinkFrame(router);

        NodeGrid grid = new NodeGrid(DIRECTORY);
        assertNotEquals(first.nodeId(), second.nodeId());
        assertEquals(grid.findCommonNeighborId(TARGET_NODE_ID, first.nodeId()), findSecondHopNodeId(first));
        assertEquals(grid.findCommonNeighborId(second.nodeId(), TARGET_NODE_ID), findSecondHopNodeId(second));
    }

    @Test
    void forwardsToNeighborOfTargetAlthoughBothAreBusy() {
        RelayRouter router = createRouter(ORDINARY_NODE_ID);
        for (int nodeId : List.of(4, 99)) {
            router.receivePeerFrame(nodeId, RelayFrame.encodeNotice(Kind.DECLINE, Frames.NO_SHARD, 0));
        }

        assertEquals(99, forwardLinkFrame(router, 5, 5, TARGET_NODE_ID).nodeId());
    }

    @Test
    void stopsForwardingThroughNeighborThatIgnoresPing() {
        RelayRouter router = createRouter(ORDINARY_NODE_ID);
        for (int index = 0; index < 2; index++) {
            assertEquals(4, forwardLinkFrame(router, 200, 200, TARGET_NODE_ID).nodeId());
            host.advanceMs(100);
        }

        assertEquals(99, forwardLinkFrame(router, 200, 200, TARGET_NODE_ID).nodeId());
    }

    @Test
    void returnsNoFrameToItsSender() {
        RelayRouter router = createRouter(ORDINARY_NODE_ID);
        // This makes node 5 the return path to the target.
        forwardLinkFrame(router, 5, TARGET_NODE_ID, 6);

        assertEquals(99, forwardLinkFrame(router, 5, 6, TARGET_NODE_ID).nodeId());
    }

    @Test
    void requestsConnectionOnlyForSustainedTraffic() {
        RelayRouter router = createRouter(ORDINARY_NODE_ID);
        assertEquals(0, countConnectRequests(router, 50, 2_000));
        assertEquals(1, countConnectRequests(router, 10, 500));
    }

    @Test
    void givesOrdinaryShardHalfAsManyRelaysAsSale() {
        assertEquals(17, DIRECTORY.getRelayNodeIds(0).size());
        assertEquals(8, DIRECTORY.getRelayNodeIds(1).size());
    }

    private RelayRouter createRouter(int nodeId) {
        RelayRouter router =
                new RelayRouter(nodeId, RelayRouter.DEFAULT_FRAMES_PER_SECOND, host, host, new SplittableRandom(1));
        router.updateDirectory(DIRECTORY);
        return router;
    }

    private int countConnectRequests(RelayRouter router, int frameCount, int intervalMs) {
        int connectRequestCount = 0;
        for (int index = 0; index < frameCount; index++) {
            connectRequestCount += getReason(sendLinkFrame(router)) == Reason.CONNECT_REQUEST ? 1 : 0;
            host.advanceMs(intervalMs);
        }
        return connectRequestCount;
    }

    /** Returns the last frame that router sends for it. */
    private SentFrame sendLinkFrame(RelayRouter router) {
        host.sentFrames.clear();
        assertTrue(router.offerLinkFrame(TARGET_NODE_ID, encodeLinkFrame()));
        host.advanceMs(5);
        return host.sentFrames.get(host.sentFrames.size() - 1);
    }

    /** Returns the last frame that router sends for a frame that senderNodeId passes to it. */
    private SentFrame forwardLinkFrame(RelayRouter router, int senderNodeId, int sourceNodeId, int targetNodeId) {
        ByteWriter payload = new ByteWriter();
        new RoutedLinkFrame(sourceNodeId, targetNodeId, Reason.UNCONNECTED, 0, encodeLinkFrame()).encode(payload);
        host.sentFrames.clear();
        router.receivePeerFrame(
                senderNodeId, new RelayFrame(Kind.LINKS, Frames.NO_SHARD, 0, 0, payload.toByteArray()).encodeFrame());
        host.advanceMs(5);
        return host.sentFrames.get(host.sentFrames.size() - 1);
    }

    /** Returns the node to which the receiver of sent forwards that frame of the sale. */
    private static int findSecondHopNodeId(SentFrame sent) {
        MockRelayHost relayHost = new MockRelayHost();
        RelayRouter relay = new RelayRouter(
                sent.nodeId(), RelayRouter.DEFAULT_FRAMES_PER_SECOND, relayHost, relayHost, new SplittableRandom(1));
        relay.updateDirectory(DIRECTORY);
        relay.receivePeerFrame(SALE_NODE_ID, sent.frame().encodeFrame());
        relayHost.advanceMs(5);
        return relayHost.sentFrames.stream()
                .filter(forwarded -> forwarded.frame().kind() == Kind.LINKS)
                .findFirst()
                .orElseThrow()
                .nodeId();
    }

    private static byte[] encodeLinkFrame() {
        ByteWriter writer = new ByteWriter();
        Frames.writeHeader(writer, FrameType.LOANS, 1);
        return writer.toByteArray();
    }

    private static Reason getReason(SentFrame sent) {
        return RoutedLinkFrame.decodeAll(sent.frame().payload()).get(0).reason();
    }
}
