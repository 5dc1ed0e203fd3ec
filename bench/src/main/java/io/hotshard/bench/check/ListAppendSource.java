package io.hotshard.bench.check;

import io.hotshard.api.Call;
import io.hotshard.testkit.history.Transaction;
import io.hotshard.testkit.listappend.ListAppendApplication;
import io.hotshard.testkit.listappend.TransactionGenerator;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One group of list-append transactions, on the partitions from groupId on. */
final class ListAppendSource implements RequestSource {
    private static final int PARTITION_COUNT = 8;
    private static final int WINDOW_KEY_COUNT = 3;
    private static final int READ_BURST_SIZE = 8;
    private static final double READ_ONLY_FRACTION = 0.4;

    private final int workerCount;
    private final long groupId;
    private final TransactionGenerator generator;
    private @Nullable Request contendedRead;

    ListAppendSource(RandomGenerator random, int workerCount) {
        this.workerCount = workerCount;
        groupId = GroupIds.generateGroupId(random);
        generator = new TransactionGenerator(random, groupId, PARTITION_COUNT, WINDOW_KEY_COUNT, READ_ONLY_FRACTION);
    }

    @Override
    public int getWorkerCount() {
        return workerCount;
    }

    @Override
    public synchronized Request generateRequest() {
        Transaction transaction = generator.generateTransaction();
        transaction.findAppendedListRead().ifPresent(read -> contendedRead = createRequest(read));
        return createRequest(transaction);
    }

    @Override
    public synchronized Optional<Request> findContendedRead() {
        return Optional.ofNullable(contendedRead);
    }

    @Override
    public int getReadBurstSize() {
        return READ_BURST_SIZE;
    }

    @Override
    public synchronized List<Request> generateFinalReads() {
        return generator.generateFinalReads().stream().map(this::createRequest).toList();
    }

    @Override
    public boolean allowsDeferredRetries() {
        return true;
    }

    private Request createRequest(Transaction transaction) {
        return new Request(groupId, new Call<>(ListAppendApplication.selectFunction(transaction), transaction));
    }
}
