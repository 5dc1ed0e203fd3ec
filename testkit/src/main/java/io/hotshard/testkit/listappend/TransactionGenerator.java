package io.hotshard.testkit.listappend;

import io.hotshard.testkit.history.ListKey;
import io.hotshard.testkit.history.Operation;
import io.hotshard.testkit.history.Operation.Kind;
import io.hotshard.testkit.history.Transaction;
import io.hotshard.testkit.history.Transaction.Guard;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Draws the transactions of one history. They use a window of keys in each partition, which advances so that lists
 * stay short however long the history is. One thread at a time.
 */
public final class TransactionGenerator {
    private static final int MAX_OPERATION_COUNT = 4;
    private static final int MEAN_APPENDS_PER_LIST = 24;
    private static final int MAX_SCHEDULE_DELAY_MS = 500;

    private final RandomGenerator random;
    private final long firstPartitionId;
    private final int partitionCount;
    private final int windowKeyCount;
    private final double readOnlyFraction;
    private final Map<ListKey, Integer> appendCounts = new HashMap<>();
    private long lastElement;

    public TransactionGenerator(
            RandomGenerator random,
            long firstPartitionId,
            int partitionCount,
            int windowKeyCount,
            double readOnlyFraction) {
        this.readOnlyFraction = readOnlyFraction;
        this.random = random;
        this.firstPartitionId = firstPartitionId;
        this.partitionCount = partitionCount;
        this.windowKeyCount = windowKeyCount;
    }

    public Transaction generateTransaction() {
        long homePartitionId = generatePartitionId();
        boolean readOnly = random.nextDouble() < readOnlyFraction;
        List<Operation> operations = new ArrayList<>();
        for (int remaining = random.nextInt(MAX_OPERATION_COUNT); remaining >= 0; remaining--) {
            operations.add(generateOperation(homePartitionId, readOnly));
        }
        List<Operation> scheduledOperations = !readOnly && random.nextInt(10) == 0
                ? List.of(generateAppend(homePartitionId), generateAppend(homePartitionId))
                : List.of();
        Guard guard = random.nextInt(4) == 0 ? Guard.values()[random.nextInt(Guard.values().length)] : Guard.NONE;
        // A guard near the current length makes the rejection depend on the transaction's exact position.
        int appendCount = appendCounts.getOrDefault(operations.getFirst().list(), 0);
        int guardLength = 1 + random.nextInt(appendCount / 2, appendCount + 1);
        int delayMs = random.nextInt(MAX_SCHEDULE_DELAY_MS);
        return new Transaction(homePartitionId, operations, guard, guardLength, scheduledOperations, delayMs);
    }

    /** Returns transactions that together read every list used so far. */
    public List<Transaction> generateFinalReads() {
        List<Transaction> reads = new ArrayList<>();
        for (long partitionId = firstPartitionId; partitionId < firstPartitionId + partitionCount; partitionId++) {
            for (long key = 0; key < getWindowStart() + windowKeyCount; key += windowKeyCount) {
                Operation lendableScan = new Operation(Kind.SCAN, new ListKey(true, partitionId, key), windowKeyCount);
                Operation homeScan = new Operation(Kind.SCAN, new ListKey(false, partitionId, key), windowKeyCount);
                reads.add(new Transaction(partitionId, List.of(lendableScan, homeScan)));
            }
        }
        return reads;
    }

    private Operation generateOperation(long homePartitionId, boolean readOnly) {
        if (!readOnly && random.nextInt(3) > 0) {
            return generateAppend(homePartitionId);
        }
        if (random.nextInt(4) == 0) {
            ListKey first = new ListKey(random.nextBoolean(), homePartitionId, generateKey());
            return new Operation(Kind.SCAN, first, 1 + random.nextInt(windowKeyCount));
        }
        return new Operation(Kind.READ, generateList(homePartitionId), 0);
    }

    private Operation generateAppend(long homePartitionId) {
        ListKey list = generateList(homePartitionId);
        appendCounts.merge(list, 1, Integer::sum);
        return new Operation(Kind.APPEND, list, ++lastElement);
    }

    private ListKey generateList(long homePartitionId) {
        return random.nextInt(4) == 0
                ? new ListKey(false, homePartitionId, generateKey())
                : new ListKey(true, generatePartitionId(), generateKey());
    }

    private long generatePartitionId() {
        return firstPartitionId + random.nextInt(partitionCount);
    }

    private long generateKey() {
        return getWindowStart() + random.nextInt(windowKeyCount);
    }

    private long getWindowStart() {
        return lastElement / ((long) partitionCount * MEAN_APPENDS_PER_LIST);
    }
}
