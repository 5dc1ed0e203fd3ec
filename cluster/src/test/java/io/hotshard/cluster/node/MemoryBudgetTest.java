package io.hotshard.cluster.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.engine.heap.HeapPool;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class MemoryBudgetTest {
    private static final long MIB = 1 << 20;
    private static final long GIB = 1 << 30;

    @ParameterizedTest(name = "heapMib={0}, oldGenerationMib={1}, replicaCount={2}")
    @CsvSource({
        "998,768,6,12",
        "998,768,150,187",
        "998,768,300,300",
        "998,768,503,503",
        "486,256,6,12",
        "4070,3840,6,12",
        "256,256,3,6",
        "188,144,15,29"
    })
    void fitsAllHeapPoolsInOldGeneration(long heapMib, long oldGenerationMib, int replicaCount, long replicaMib) {
        MemorySizes sizes = new MemorySizes(heapMib * MIB, oldGenerationMib * MIB, GIB, 8 * GIB);

        long poolBytes = sumHeapPools(MemoryBudget.deriveBudget(sizes, replicaCount, 0));

        long expectedMib = Math.min(oldGenerationMib, heapMib * 3 / 4) - 48 - replicaMib;
        assertEquals((double) expectedMib, (double) poolBytes / MIB, 1);
    }

    @ParameterizedTest(name = "directMib={0}, machineMib={1}")
    @CsvSource({"1000000,8192,400", "1000000,2048,256", "400,8192,236", "1000000,256,64"})
    void derivesSocketPoolsFromDirectMemoryAndMachine(long directMib, long machineMib, double expectedMib) {
        MemoryBudget budget =
                MemoryBudget.deriveBudget(new MemorySizes(GIB, GIB, directMib * MIB, machineMib * MIB), 6, 0);

        long poolBytes = Arrays.stream(SocketPool.values())
                .mapToLong(budget::getLimitBytes)
                .sum();

        assertEquals(expectedMib, (double) poolBytes / MIB, 0.01);
    }

    @Test
    void namesEachPartOfHeapThatIsTooSmall() {
        MemorySizes sizes = new MemorySizes(GIB, 768 * MIB, GIB, 8 * GIB);

        var error = assertThrows(IllegalArgumentException.class, () -> MemoryBudget.deriveBudget(sizes, 800, 0));

        assertEquals(
                "the heap is too small: heapBytes=1073741824 is less than the sum of collectorBytes=268435456,"
                        + " processBytes=50331648, poolBytes=67108800 and replicaBytes=838860800 for replicaCount=800;"
                        + " raise -Xmx in HOTSHARD_SERVER_OPTS",
                error.getMessage());
    }

    @Test
    void refusesDirectMemoryThatIsTooSmall() {
        MemorySizes sizes = new MemorySizes(GIB, GIB, 128 * MIB, 8 * GIB);

        var error = assertThrows(IllegalArgumentException.class, () -> MemoryBudget.deriveBudget(sizes, 6, 0));

        assertTrue(error.getMessage().contains("directBytes=134217728 is less than the sum of"), error.getMessage());
    }

    private static long sumHeapPools(MemoryBudget budget) {
        return Arrays.stream(HeapPool.values()).mapToLong(budget::getLimitBytes).sum();
    }
}
