package io.hotshard.engine.statistics;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.Empty;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.engine.call.InvalidCall;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.ReplyFrame;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class CallStatisticsTest {
    private static final long MS = 1_000_000;
    private static final PartitionKind EVENT = PartitionKind.define("event");
    private static final TransactionFunction<Empty, Empty> BUY = defineFunction("buy");
    private static final TransactionFunction<Empty, Empty> REFUND = defineFunction("refund");
    private static final byte[] OK = {ReplyFrame.RESULT, 0};
    private static final byte[] REJECTION = {ReplyFrame.RESULT, 3};
    private static final byte[] FIRST_REJECTION = {ReplyFrame.RESULT, 1};
    private static final byte[] ERROR = new CallError(ErrorCode.OVERLOADED, Outcome.NOT_APPLIED, "").encodeReply();

    private final CallStatistics statistics = new CallStatistics();
    private final PendingLatencies batch = new PendingLatencies();

    @Test
    void separatesLatenciesOfFunctionsAndOverlappingBatches() {
        PendingLatencies nextBatch = new PendingLatencies();
        addReply(batch, BUY, 1, 0, OK);
        addReply(batch, REFUND, 1, 0, ERROR);
        addReply(batch, BUY, 1, 0, OK);
        addReply(batch, BUY, 1, 4 * MS, OK);
        addReply(nextBatch, REFUND, 1, 0, OK);
        batch.recordRelease(10 * MS);
        nextBatch.recordRelease(100 * MS);

        assertEquals(26_000, statistics.getLatencies().get("buy").sumUs());
        assertEquals(110_000, statistics.getLatencies().get("refund").sumUs());
        assertEquals(
                Map.of("buy", Map.of("OK", 3L), "refund", Map.of("OK", 1L, "OVERLOADED", 1L)),
                statistics.getReplyCounts());
    }

    @Test
    void countsRareRepliesOfHotPartitionExactlyUntilItCools() {
        for (long nowNs = 0; nowNs <= 2_000 * MS; nowNs += 100 * MS) {
            statistics.advanceTime(nowNs, 118 * nowNs / MS, false);
            addReply(batch, BUY, 42, nowNs, OK);
            addReply(batch, REFUND, 42, nowNs, OK);
            addReply(batch, BUY, 42, nowNs, ERROR);
            for (int index = 0; index < 500; index++) {
                addReply(batch, BUY, 42, nowNs, REJECTION);
                addReply(batch, BUY, 100 + index, nowNs - 90 * MS, OK);
            }
            batch.recordRelease(nowNs + 3 * MS);
        }

        assertEquals(1, statistics.getHotPartitions().size());
        HotPartition hot = statistics.getHotPartitions().getFirst();
        assertEquals("event:42", hot.partition());
        assertEquals(5_030.0, (double) hot.callsPerSecond(), 1_000.0);
        assertEquals(new HotPartition.Replies(20, 5_000, 10, 2.048 * 1.5, 2.048 * 1.99), hot.replies());
        assertEquals(118_000, hot.shardRefusalsPerSecond());

        statistics.advanceTime(3_000 * MS, 236_000, true);
        assertEquals(List.of(hot.withoutReplies(0)), statistics.getHotPartitions(), "while its calls are stalled");
        statistics.advanceTime(4_000 * MS, 236_000, false);
        assertEquals(List.of(), statistics.getHotPartitions());
    }

    @Test
    void addsCountsOfRejectionAndErrorWithTheSameName() {
        TransactionFunction<Empty, Empty> function = defineRejectingFunction("reserve");
        addReply(batch, function, 1, 0, ERROR);
        addReply(batch, function, 1, 0, ERROR);
        addReply(batch, function, 1, 0, FIRST_REJECTION);
        batch.recordRelease(MS);

        assertEquals(Map.of("reserve", Map.of("OVERLOADED", 3L)), statistics.getReplyCounts());
    }

    @Test
    void keepsRejectionsOfFunctionNamedInvalidCall() {
        addReply(batch, defineRejectingFunction("invalidCall"), 1, 0, FIRST_REJECTION);
        addReply(batch, InvalidCall.FUNCTION, 1, 0, OK);
        batch.recordRelease(MS);

        assertEquals(Map.of("invalidCall", Map.of("OK", 1L, "OVERLOADED", 1L)), statistics.getReplyCounts());
    }

    private enum Rejection {
        OVERLOADED
    }

    private static TransactionFunction<Empty, Empty> defineRejectingFunction(String name) {
        return TransactionFunction.define(name, Empty.class, Empty.class)
                .rejectWith(Rejection.class)
                .homeIn(EVENT, _ -> 0)
                .writes((_, _) -> Result.ok());
    }

    private void addReply(
            PendingLatencies latencies,
            TransactionFunction<?, ?> function,
            long eventId,
            long arrivalNs,
            byte[] reply) {
        long hash = EVENT.hashPartition(eventId);
        statistics.sampleCall(function, hash);
        statistics.countReply(function, hash, arrivalNs, latencies, reply, 0, reply.length);
    }

    private static TransactionFunction<Empty, Empty> defineFunction(String name) {
        return TransactionFunction.define(name, Empty.class, Empty.class)
                .homeIn(EVENT, _ -> 0)
                .writes((_, _) -> Result.ok());
    }
}
