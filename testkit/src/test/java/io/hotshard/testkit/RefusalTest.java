package io.hotshard.testkit;

import static io.hotshard.testkit.TicketingScenario.BALANCE_CENTS;
import static io.hotshard.testkit.TicketingScenario.DAY_MS;
import static io.hotshard.testkit.TicketingScenario.MIB;
import static io.hotshard.testkit.TicketingScenario.MIN_USABLE_DISK_BYTES;
import static io.hotshard.testkit.TicketingScenario.assertAtMost;
import static io.hotshard.testkit.TicketingScenario.assertError;
import static io.hotshard.testkit.TicketingScenario.awaitMaxLatencyMs;
import static io.hotshard.testkit.TicketingScenario.requireOk;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.api.Priority;
import io.hotshard.api.RequestId;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.ticketing.Balance;
import io.hotshard.ticketing.DepositRequest;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.HeldSeats;
import io.hotshard.ticketing.HoldRequest;
import io.hotshard.ticketing.SeatRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** When a shard refuses a call, what it says, and that it serves again afterwards. */
final class RefusalTest {
    private static final long HOUR_MS = 3_600_000;

    @Test
    void neverExecutesExpiredRequestId() {
        long retentionMs = 5_000;
        try (TicketingScenario scenario = new TicketingScenario(1, 3, 1, retentionMs, 1024 * MIB)) {
            long fanId = scenario.createWallets(0, 1)[0];
            RequestId executedId = createRequestId(scenario, 0, "executed");
            RequestId unusedId = createRequestId(scenario, 0, "unused");
            CallOutcome<?> original = scenario.depositOneCent(fanId, executedId);
            scenario.cluster.runFor(retentionMs - 500);
            assertEquals(
                    original.requireResult(),
                    scenario.depositOneCent(fanId, executedId).requireResult());

            scenario.cluster.runFor(1_000);
            // This write logs the expiry floor, which lets the replicas drop the result.
            requireOk(scenario.depositOneCent(fanId, createRequestId(scenario, 0, "fresh")));
            assertExpired(scenario, fanId, executedId, unusedId);
            scenario.cluster.getNodes().forEach(node -> node.setWallOffsetMs(-HOUR_MS));
            scenario.cluster.restartAfterPowerLoss();
            assertExpired(scenario, fanId, executedId, unusedId);
            assertEquals(BALANCE_CENTS + 2, scenario.readBalance(fanId));
        }
    }

    @Test
    void blamesTheClocksWhenShardTimeLags() {
        try (TicketingScenario scenario = new TicketingScenario(1, 3, 1)) {
            long fanId = scenario.createWallets(0, 1)[0];
            List<SimulatedNode> nodes = scenario.cluster.getNodes();
            nodes.get(1).setWallOffsetMs(-HOUR_MS);
            nodes.get(2).setWallOffsetMs(-HOUR_MS);
            scenario.cluster.runFor(65_000);

            RequestId requestId = createRequestId(scenario, 0, "fresh");
            CallOutcome<?> refusal = scenario.depositOneCent(fanId, requestId);
            assertEquals(
                    Outcome.NOT_APPLIED,
                    assertError(ErrorCode.UNAVAILABLE, "check their clocks", refusal)
                            .getOutcome());
            assertError(
                    ErrorCode.INVALID_REQUEST_ID,
                    "ahead of the shard's time",
                    scenario.depositOneCent(fanId, createRequestId(scenario, HOUR_MS, "future")));

            nodes.get(2).setWallOffsetMs(0);
            requireOk(scenario.depositOneCent(fanId, requestId));
            assertEquals(BALANCE_CENTS + 1, scenario.readBalance(fanId));
        }
    }

    @Test
    void refusesGrowthWithoutMemoryUntilRowsAreDeleted() {
        try (TicketingScenario scenario = new TicketingScenario(1, 3, 1, DAY_MS, MIB)) {
            long eventId = scenario.createEvent(0);
            SeatRequest seats = SeatRequest.ofQuantity(eventId, scenario.createWallets(0, 1)[0], 1);
            List<HoldRequest> holds = new ArrayList<>();
            while (scenario.cluster
                            .getShards()
                            .getFirst()
                            .findLeader()
                            .findStatus()
                            .writeRefusal()
                    == null) {
                Stream.generate(() -> scenario.submitCall(Functions.HOLD_SEATS, seats)).limit(200).toList().stream()
                        .map(Supplier::get)
                        .filter(outcome -> outcome.error() == null)
                        .forEach(outcome -> holds.add(
                                new HoldRequest(eventId, requireOk(outcome).holdId(), seats.fanId())));
            }
            CallOutcome<HeldSeats> refusal =
                    scenario.submitCall(Functions.HOLD_SEATS, seats).get();
            assertError(ErrorCode.OVERLOADED, "out of memory", refusal);
            assertEquals(BALANCE_CENTS, scenario.readBalance(seats.fanId()));

            awaitMaxLatencyMs(holds.stream()
                    .map(hold -> scenario.submitCall(Functions.RELEASE_HOLD, hold))
                    .toList());
            requireOk(scenario.requests
                    .submitCall(Functions.HOLD_SEATS, seats, refusal.requestId())
                    .get());
        }
    }

    @Test
    void refusesWritesWithoutDiskSpaceUntilItReturns() {
        try (TicketingScenario scenario = new TicketingScenario(1, 3, 1)) {
            long fanId = scenario.createWallets(0, 1)[0];
            List<ReplicaHost> hosts = scenario.cluster.getShards().getFirst().getHosts();
            hosts.forEach(host -> host.getFiles().setCapacityBytes(MIN_USABLE_DISK_BYTES));
            scenario.cluster.runFor(500);
            RequestId requestId = createRequestId(scenario, 0, "deposit");
            assertError(ErrorCode.OVERLOADED, "out of disk space", scenario.depositOneCent(fanId, requestId));
            assertEquals(BALANCE_CENTS, scenario.readBalance(fanId));

            hosts.forEach(host -> host.getFiles().setCapacityBytes(1024 * MIB));
            requireOk(scenario.depositOneCent(fanId, requestId));
            assertEquals(BALANCE_CENTS + 1, scenario.readBalance(fanId));
        }
    }

    @Test
    void refusesNoneOfTheRetriesAfterFailover() {
        int callCount = 40_000;
        try (TicketingScenario scenario = new TicketingScenario(1, 3, 1)) {
            long fanId = scenario.createWallets(0, 1)[0];
            SimulatedShard shard = scenario.cluster.getShards().getFirst();
            ReplicaHost leader = shard.findLeader();
            leader.deliverInput(replica -> replica.stallExecutor(1_000));
            List<Supplier<CallOutcome<Balance>>> calls = new ArrayList<>();
            scenario.runOpenLoop(500, _ -> {
                for (int count = 0; count < callCount / 500; count++) {
                    calls.add(scenario.submitCall(Functions.DEPOSIT_FUNDS, new DepositRequest(fanId, 1)));
                }
            });
            leader.getNode().crashProcess(false);
            assertAtMost(1_000, awaitMaxLatencyMs(calls), "latencyMs");
            assertEquals(0, shard.findLeader().findStatus().engine().refusedCallCount());
            assertEquals(BALANCE_CENTS + callCount, scenario.readBalance(fanId));
        }
    }

    @Test
    void holdsProbeUntilElectionOrTimeout() {
        try (TicketingScenario scenario = new TicketingScenario(1, 3, 1)) {
            SimulatedShard shard = scenario.cluster.getShards().getFirst();
            ReplicaHost leader = shard.findLeader();
            assertNotNull(leader);
            List<ErrorCode> answers = new ArrayList<>();
            shard.getHosts().stream().filter(host -> host != leader).forEach(host -> sendProbe(host, answers));
            scenario.cluster.runFor(100);
            assertTrue(answers.isEmpty());
            leader.getNode().crashProcess(false);
            scenario.cluster.runFor(100);
            assertEquals(List.of(ErrorCode.UNKNOWN_FUNCTION), answers);
            scenario.cluster.runFor(100);
            assertEquals(List.of(ErrorCode.UNKNOWN_FUNCTION, ErrorCode.UNAVAILABLE), answers);
        }
    }

    private static void sendProbe(ReplicaHost host, List<ErrorCode> answers) {
        ByteWriter probe = new ByteWriter();
        CallFrame.writeHeader(probe, 0, Priority.HIGH, 1_000);
        CallFrame.writeCall(probe, -1, CallFrame.PROBE_FUNCTION_ID, 0, 0, 0, new byte[0]);
        ClientConnection connection = new ClientConnection() {
            @Override
            public void sendFrame(byte[] frame) {
                ReplyFrame replies = new ReplyFrame(frame);
                replies.readNextReply();
                answers.add(replies.getError().code());
            }

            @Override
            public boolean isWritable() {
                return true;
            }
        };
        host.deliverInput(replica -> replica.receiveClientFrame(connection, probe.toByteArray()));
    }

    private static void assertExpired(TicketingScenario scenario, long fanId, RequestId... requestIds) {
        for (RequestId requestId : requestIds) {
            CallOutcome<?> outcome = scenario.depositOneCent(fanId, requestId);
            assertEquals(
                    Outcome.UNKNOWN,
                    assertError(ErrorCode.REQUEST_EXPIRED, "expiry floor", outcome)
                            .getOutcome());
        }
    }

    private static RequestId createRequestId(TicketingScenario scenario, long leadMs, String businessKey) {
        return RequestId.derive(scenario.cluster.getEvents().getWallTimeMs() + leadMs, businessKey);
    }
}
