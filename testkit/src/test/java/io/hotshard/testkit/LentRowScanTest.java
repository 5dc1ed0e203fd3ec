package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.Catalog;
import io.hotshard.api.Empty;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.engine.loan.LoanMessage;
import io.hotshard.testkit.RequestIdentityTest.Version;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A scan meets the outdated value of a lent row, which a later version's constructor changes or refuses. */
final class LentRowScanTest {
    record Seat(@PartitionId long eventId, @Key long number) {}

    record RoundedSeat(@PartitionId long eventId, @Key long number) {
        RoundedSeat {
            number -= number % 10;
        }
    }

    record CheckedSeat(@PartitionId long eventId, @Key long number) {
        CheckedSeat {
            if (number % 10 != 0) {
                throw new IllegalArgumentException("number=" + number + " is no multiple of 10");
            }
        }
    }

    record Request(long homeId) {}

    record Count(int rowCount) {}

    private static final PartitionKind KIND = PartitionKind.define("event");
    private static final Table<Seat> SEATS = Table.defineLendable(1, "seats", KIND, Seat.class);
    private static final Seat SEAT = new Seat(1, 17);
    private static final TransactionFunction<Request, Empty> PUT = TransactionFunction.define(
                    "put", Request.class, Empty.class)
            .homeIn(KIND, Request::homeId)
            .writes((context, _) -> {
                context.put(SEATS, SEAT);
                return Result.ok();
            });

    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(
            1,
            new Version(List.of(SEATS), List.of(PUT)),
            new ClusterOptions(
                            2,
                            2,
                            1,
                            1,
                            0.2,
                            0.2,
                            ClusterOptions.createUnreplicated(1).shardOptions())
                    .withScripted(true));

    @ParameterizedTest
    @ValueSource(classes = {RoundedSeat.class, CheckedSeat.class})
    void waitsForAcknowledgedDeletion(Class<? extends Record> rowType) {
        Table<?> table = Table.defineLendable(1, "seats", KIND, rowType);
        TransactionFunction<Request, Empty> delete = TransactionFunction.define("delete", Request.class, Empty.class)
                .homeIn(KIND, Request::homeId)
                .writes((context, _) -> {
                    context.delete(table, SEAT.eventId(), SEAT.number());
                    return Result.ok();
                });
        TransactionFunction<Request, Count> scan = TransactionFunction.define("scan", Request.class, Count.class)
                .homeIn(KIND, Request::homeId)
                .reads((context, _) -> Result.ok(
                        new Count(context.scan(table, SEAT.eventId(), 0, 1).size())));
        ScriptedNetwork network = new ScriptedNetwork(cluster);
        cluster.getNetwork().setFrameFilter(network);
        cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
        Requests requests = cluster.getRequests();
        requests.executeRequest(PUT, new Request(SEAT.eventId())).requireResult();
        Catalog catalog = new Catalog(new Version(List.of(table), List.of(delete, scan)), 1, FunctionMonitor.NONE);
        cluster.getShards()
                .forEach(shard -> shard.findLeader().deliverInput(replica -> replica.updateCatalog(catalog)));
        long borrowerId = LongStream.iterate(0, id -> id + 1)
                .filter(id -> findShardId(id) != findShardId(SEAT.eventId()))
                .findFirst()
                .orElseThrow();
        HeldFrames returns = network.holdMessages(LoanMessage.Return.class);
        requests.executeRequest(delete, new Request(borrowerId)).requireResult();

        Supplier<CallOutcome<Count>> outcome = requests.submitCall(scan, new Request(SEAT.eventId()), null);
        cluster.runFor(100);
        returns.releaseFrames();

        assertEquals(Result.ok(new Count(0)), outcome.get().requireResult());
    }

    private int findShardId(long eventId) {
        return cluster.getDirectory().findShardId(KIND.hashPartition(eventId));
    }
}
