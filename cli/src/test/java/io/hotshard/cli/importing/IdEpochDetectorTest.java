package io.hotshard.cli.importing;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Table;
import io.hotshard.engine.batch.IdEpochs;
import java.time.Duration;
import java.time.Instant;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class IdEpochDetectorTest {
    record Payment(@PartitionId long shopId, @Key long paymentId) {}

    record Ticket(
            @PartitionId long shopId, @Key String code, @Key long ticketId) {}

    private static final PartitionKind SHOP = PartitionKind.define("shop");
    private static final Table<Payment> PAYMENTS = Table.define(1, "payments", SHOP, Payment.class);
    private static final Table<Ticket> TICKETS = Table.define(2, "tickets", SHOP, Ticket.class);

    private static final long TIME_MS = Instant.parse("2027-01-10T00:00:00Z").toEpochMilli();
    private static final long COUNTER = IdEpochs.computeClockCounter(TIME_MS - 60_000);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 16, 17, 32, 128})
    void infersGreatestEpochBesideEarlierKeys(int epoch) {
        long id = IdEpochs.createId(epoch, COUNTER);

        assertEquals(epoch, inferEpoch(0, 7, COUNTER, IdEpochs.createId(1, 5), id, Long.MAX_VALUE, Long.MIN_VALUE));
        assertEquals(epoch, inferEpoch(-id));
        assertEquals(epoch, inferEpoch(Long.MAX_VALUE - id));
    }

    @Test
    void infersEveryEpochOfConsecutiveIds() {
        for (int epoch = 0; epoch <= 128; epoch++) {
            long id = IdEpochs.createId(epoch, COUNTER);
            assertEquals(epoch, inferEpoch(LongStream.range(id, id + 4096).toArray()));
        }
    }

    @Test
    void inspectsOnlyLongKeys() {
        IdEpochDetector detector = new IdEpochDetector(TICKETS);

        detector.recordKeys(IdEpochs.createId(32, COUNTER), IdEpochs.createId(16, COUNTER));

        assertEquals(16, IdEpochs.getEpoch(detector.inferLastId(TIME_MS)));
    }

    @Test
    void ignoresKeysOfOtherGenerators() {
        assertEquals(0, inferEpoch(new Random(1).longs(100_000).toArray()));
        assertEquals(0, inferEpoch(new Random(1).longs(100_000, 0, 1L << 58).toArray()));
        assertEquals(0, inferEpoch((1L << 57) + 1, (1L << 57) + 2));
        assertEquals(0, inferEpoch(IdEpochs.createId(16, COUNTER), IdEpochs.createId(3, 2 * COUNTER)));
        assertEquals(0, inferEpoch(IdEpochs.createId(IdEpochs.MAX_EPOCH, COUNTER)));
    }

    @ParameterizedTest
    @ValueSource(ints = {256, 1000, 1024, 4096})
    void ignoresMultiplesOfRecentIds(int factor) {
        for (int ageHours = 0; ageHours < 180 * 24; ageHours++) {
            long id = IdEpochs.computeClockCounter(
                    TIME_MS - Duration.ofHours(ageHours).toMillis());
            assertEquals(0, inferEpoch(factor * id + 3), "ageHours=" + ageHours);
        }
    }

    @Test
    @ExpectedToFail("a multiple of an ID cannot be told from another number")
    void infersEpochOfMultipliedId() {
        assertEquals(16, inferEpoch(10 * IdEpochs.createId(16, COUNTER)));
    }

    private static int inferEpoch(long... keys) {
        IdEpochDetector detector = new IdEpochDetector(PAYMENTS);
        LongStream.of(keys).forEach(key -> detector.recordKeys(key, 0));
        return IdEpochs.getEpoch(detector.inferLastId(TIME_MS));
    }
}
