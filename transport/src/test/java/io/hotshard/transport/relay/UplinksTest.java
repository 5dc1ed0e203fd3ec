package io.hotshard.transport.relay;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.RelayFrame;
import io.hotshard.protocol.RelayFrame.Kind;
import io.hotshard.transport.relay.RoutedLinkFrame.Reason;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A relay has forwarded the leader's frames to four owners. */
final class UplinksTest {
    private static final int LEADER_NODE_ID = 0;
    private static final int OWNER_COUNT = 4;

    private final MockRelayHost host = new MockRelayHost();
    private final RelayContext context = new RelayContext(1, RelayRouter.DEFAULT_FRAMES_PER_SECOND, host);
    private final Uplinks uplinks =
            new Uplinks(context, new MergedStreams(context, new RelaySelector(context, new DirectPaths(context))));

    @BeforeEach
    void startRound() {
        uplinks.startRound(LEADER_NODE_ID, OWNER_COUNT, 0);
    }

    @Test
    void sendsWithTheLastAnswer() {
        addAnswers(OWNER_COUNT - 1, 1_000_000);
        assertEquals(List.of(), sendDueFrames(1_000_000));
        addAnswers(1, 1_100_000);
        assertEquals(List.of(Kind.LINKS), sendDueFrames(1_100_000));
    }

    @Test
    void givesSlowOwnerHalfTheRoundTripOfTheMajority() {
        addAnswers(OWNER_COUNT - 1, 2_000_000);
        assertEquals(List.of(), sendDueFrames(2_999_999));
        assertEquals(List.of(Kind.LINKS), sendDueFrames(3_000_000));
        addAnswers(1, 5_000_000);
        assertEquals(List.of(), sendDueFrames(5_000_000 + Uplinks.LATE_GATHER_NS));
        assertEquals(List.of(Kind.LINKS), sendDueFrames(3_000_000 + Uplinks.MIN_LATE_INTERVAL_NS));
    }

    @Test
    void sendsGrantsAndCallsTogetherWhicheverAreReadyFirst() {
        uplinks.expectCalls(LEADER_NODE_ID, 4_000_000);
        addAnswers(OWNER_COUNT, 1_000_000);
        assertEquals(List.of(), sendDueFrames(1_000_000));
        addCalls(2_000_000);
        assertEquals(List.of(Kind.LINKS, Kind.CALLS), sendDueFrames(2_000_000));

        uplinks.startRound(LEADER_NODE_ID, OWNER_COUNT, 10_000_000);
        addAnswers(1, 11_000_000);
        addCalls(11_000_000);
        assertEquals(List.of(), sendDueFrames(11_000_000));
        addAnswers(OWNER_COUNT - 1, 12_000_000);
        assertEquals(List.of(Kind.LINKS, Kind.CALLS), sendDueFrames(12_000_000));
    }

    @Test
    void sendsGrantsWithoutCallsThatNeverCome() {
        uplinks.expectCalls(LEADER_NODE_ID, 4_000_000);
        addAnswers(OWNER_COUNT, 1_000_000);
        assertEquals(List.of(Kind.LINKS), sendDueFrames(1_000_000 + Uplinks.MAX_GATHER_NS));
    }

    @Test
    void sendsCallsAtOnceWhileNoOwnerHasAnswered() {
        addCalls(1_000_000);
        assertEquals(List.of(Kind.CALLS), sendDueFrames(1_000_000));
    }

    @Test
    void holdsGrantsForTheNextCallsOfALongCycle() {
        long intervalNs = Uplinks.MIN_BURST_INTERVAL_NS;
        uplinks.expectCalls(LEADER_NODE_ID, intervalNs);
        addCalls(0);
        assertEquals(List.of(Kind.CALLS), sendDueFrames(0));
        addAnswers(OWNER_COUNT, 1_000_000);
        assertEquals(List.of(), sendDueFrames(intervalNs));
        addCalls(intervalNs);
        assertEquals(List.of(Kind.LINKS, Kind.CALLS), sendDueFrames(intervalNs));

        uplinks.startRound(LEADER_NODE_ID, OWNER_COUNT, intervalNs);
        addAnswers(OWNER_COUNT, intervalNs + 1);
        assertEquals(List.of(), sendDueFrames(intervalNs * 5 / 2 - 1));
        assertEquals(List.of(Kind.LINKS), sendDueFrames(intervalNs * 5 / 2));
    }

    private void addAnswers(int answerCount, long nowNs) {
        for (int index = 0; index < answerCount; index++) {
            uplinks.addLinkFrame(
                    LEADER_NODE_ID,
                    new RoutedLinkFrame(2 + index, LEADER_NODE_ID, Reason.TARGET_BUSY, 1, new byte[8]),
                    nowNs);
        }
    }

    private void addCalls(long nowNs) {
        byte[] frame = new RelayFrame(Kind.CALLS, 0, 1, 0, CallFrame.encodeProbe(0)).encodeFrame();
        uplinks.addCallFrames(LEADER_NODE_ID, List.of(frame), nowNs);
    }

    private List<Kind> sendDueFrames(long nowNs) {
        host.sentFrames.clear();
        uplinks.sendDueFrames(nowNs);
        return host.sentFrames.stream().map(sent -> sent.frame().kind()).toList();
    }
}
