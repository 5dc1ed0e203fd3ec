package io.hotshard.client.core;

import static io.hotshard.client.EchoApplication.ECHO;
import static io.hotshard.client.EchoApplication.URGENT_ECHO;
import static io.hotshard.client.core.FakeCluster.ONE_WAY_DELAY_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Limits;
import io.hotshard.api.Priority;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.client.EchoApplication.Message;
import io.hotshard.client.core.FakeCluster.Completion;
import io.hotshard.client.core.FakeCluster.ReceivedFrame;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.protocol.StreamStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BatchingTest {
    private final FakeCluster cluster = FakeCluster.startConnected(ClientOptions.DEFAULT.withMaxCallsPerFrame(100));

    @Test
    void addsNoDelayToSequentialCalls() {
        for (int index = 0; index < 5; index++) {
            long startTimeNs = cluster.nowNs;
            Completion call = cluster.submitCall(index);
            cluster.advanceNs(2 * ONE_WAY_DELAY_NS);
            assertEquals(startTimeNs + 2 * ONE_WAY_DELAY_NS, call.timeNs);
        }
    }

    @Test
    void sendsBatchOnAnswerOrElseAfterTheShardsInterval() {
        startUnansweredBurst(false);
        cluster.submitCall(2);
        cluster.advanceMs(3);
        assertEquals(2, cluster.frames.size());

        acknowledgeFrames(false);
        assertEquals(3, cluster.frames.size());

        cluster.submitCall(3);
        cluster.advanceMs(8);
        assertEquals(3, cluster.frames.size());
        cluster.advanceMs(2);
        assertEquals(4, cluster.frames.size());
    }

    @Test
    void keepsOneBurstUnansweredAtBusyLeader() {
        startUnansweredBurst(true);
        cluster.submitCalls(150);
        cluster.advanceMs(20);
        assertEquals(2, cluster.frames.size());
        acknowledgeFrames(true);
        assertEquals(152, cluster.attempts.size());
    }

    private void startUnansweredBurst(boolean busy) {
        cluster.leaderScript = attempt -> null;
        cluster.submitCall(0);
        cluster.advanceMs(1);
        acknowledgeFrames(busy);
        cluster.submitCall(1);
        cluster.advanceMs(1);
    }

    private void acknowledgeFrames(boolean busy) {
        ByteWriter frame = new ByteWriter();
        ReplyFrame.writeHeader(
                frame, 0, new StreamStatus(busy, false, cluster.frames.size(), 1_000, 1_000, 0, 0, 8_000, 0));
        cluster.attempts.get(0).connection().sendToClient(frame.toByteArray());
        cluster.advanceMs(1);
    }

    @Test
    void splitsBatchByPriorityAndFrameLimit() {
        cluster.submitCalls(250);
        cluster.submitCall(URGENT_ECHO, new Message(1, ""), 1_000);
        cluster.advanceMs(1);
        assertEquals(
                List.of(1, 100, 100, 50),
                cluster.frames.stream().map(ReceivedFrame::callCount).toList());
        assertEquals(Priority.HIGH, cluster.frames.get(0).priority());
    }

    @Test
    void mergesCallsWithoutWaitingForParkedCall() {
        cluster.leaderScript = attempt -> attempt.message().accountId() == 0 ? null : attempt.encodeEcho();
        cluster.submitCall(0);
        List<Completion> laterCalls = new ArrayList<>();
        for (int index = 1; index <= 1_000; index++) {
            cluster.advanceNs(10_000);
            laterCalls.add(cluster.submitCall(index));
        }
        cluster.advanceMs(1);
        assertTrue(laterCalls.stream().allMatch(call -> call.result != null));
        assertTrue(cluster.frames.size() <= 22, "frame count=" + cluster.frames.size());
    }

    @Test
    void matchesRepliesInAnyOrder() {
        cluster.leaderScript = attempt -> null;
        List<Completion> calls = cluster.submitCalls(1_000);
        cluster.advanceMs(1);
        Collections.shuffle(cluster.attempts, new Random(1));
        cluster.attempts.forEach(attempt -> attempt.sendReply(attempt.encodeEcho()));
        cluster.advanceMs(1);
        for (int index = 0; index < calls.size(); index++) {
            assertEquals(index, calls.get(index).result.accountId());
        }
    }

    @Test
    void routesByHomePartition() {
        FakeCluster twoShards = new FakeCluster(ClientOptions.DEFAULT, 1);
        twoShards.directory = FakeCluster.createDirectory(1, RangeMap.divideEqually(2));
        List<Completion> calls = twoShards.submitCalls(100);
        twoShards.advanceMs(2);
        assertTrue(calls.stream().allMatch(call -> call.result != null));
        assertEquals(100, twoShards.attempts.size());
        assertEquals(2, twoShards.frames.size());
    }

    @Test
    void keepsFramesOfLargestCallsWithinProtocolLimit() {
        Message message = new Message(1, "x".repeat(Limits.MAX_ARGUMENT_BYTES - 16));
        for (int index = 0; index < 8; index++) {
            cluster.submitCall(ECHO, message, 1_000);
        }
        cluster.advanceMs(1);
        assertEquals(8, cluster.attempts.size());
        assertTrue(cluster.frames.stream().allMatch(frame -> frame.byteCount() <= Frames.MAX_CLIENT_FRAME_BYTES));
    }

    @Test
    void holdsCallsWhileConnectionIsUnwritable() {
        cluster.writable = false;
        Completion call = cluster.submitCall(1);
        cluster.advanceMs(10);
        assertEquals(List.of(), cluster.attempts);
        cluster.writable = true;
        cluster.advanceMs(2);
        assertNotNull(call.result);
    }

    @Test
    void wakesOnlyToCheckTheDirectoryWhenIdle() {
        cluster.submitCall(1);
        cluster.advanceMs(10_000);
        cluster.advanceNs(cluster.client.poll() - cluster.nowNs);
        cluster.advanceMs(5_000);
        assertEquals(5_000, Math.round((cluster.client.poll() - cluster.nowNs) / 1e6));
        assertEquals(0, cluster.probeCount);
    }
}
