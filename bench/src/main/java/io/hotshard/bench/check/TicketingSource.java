package io.hotshard.bench.check;

import io.hotshard.api.Call;
import io.hotshard.api.Result;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.random.RandomGenerator;

/** A sequence of {@link TicketingGroup}s. Each is short, which bounds the search for its serial order. */
final class TicketingSource implements RequestSource {
    private static final int REQUESTS_PER_GROUP = 250;
    private static final int WORKER_COUNT = 6;
    private static final int READ_BURST_SIZE = 2;

    private final RandomGenerator random;
    private final SequencedMap<Long, TicketingGroup> groupsById = new LinkedHashMap<>();
    private long requestCount;

    TicketingSource(RandomGenerator random) {
        this.random = random;
    }

    @Override
    public int getWorkerCount() {
        return WORKER_COUNT;
    }

    @Override
    public synchronized Request generateRequest() {
        if (requestCount++ % REQUESTS_PER_GROUP == 0) {
            long groupId = GroupIds.generateGroupId(random);
            groupsById.put(groupId, new TicketingGroup(groupId, random));
        }
        Map.Entry<Long, TicketingGroup> current = groupsById.lastEntry();
        return new Request(current.getKey(), current.getValue().generateCall());
    }

    @Override
    public synchronized void observeResult(Request request, Result<?> result) {
        if (result.isOk()) {
            Objects.requireNonNull(groupsById.get(request.groupId()))
                    .observeSuccess(request.call().arguments(), result.getValue());
        }
    }

    @Override
    public synchronized Optional<Request> findContendedRead() {
        return Optional.ofNullable(groupsById.lastEntry()).map(group -> {
            List<Call<?, ?>> reads = group.getValue().generateFinalReads();
            return new Request(group.getKey(), reads.get(random.nextInt(reads.size())));
        });
    }

    @Override
    public int getReadBurstSize() {
        return READ_BURST_SIZE;
    }

    @Override
    public synchronized List<Request> generateFinalReads() {
        List<Request> reads = new ArrayList<>();
        groupsById.forEach(
                (groupId, group) -> group.generateFinalReads().forEach(call -> reads.add(new Request(groupId, call))));
        return reads;
    }

    @Override
    public boolean allowsDeferredRetries() {
        return false;
    }
}
