package io.hotshard.bench.run;

import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.bench.history.CallPipeline;
import io.hotshard.bench.workload.Dataset;
import io.hotshard.client.HotshardClient;
import io.hotshard.ticketing.AddSectionRequest;
import io.hotshard.ticketing.CreateEventRequest;
import io.hotshard.ticketing.DepositRequest;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.SectionSpec;
import io.hotshard.ticketing.Tables;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Creates a run's events and wallets through the public functions. */
final class Loader {
    /** The seats of these sections fit in one createEvent call. */
    private static final int MAX_INITIAL_SECTIONS = 4;

    /** Gives each of a thousand shards several runs, and takes 16 MiB. */
    private static final int FANS_PER_BLOCK = 1 << 21;

    /** This many consecutive calls go to one shard and fill a frame, however many shards there are. */
    private static final int FANS_PER_RUN = 256;

    /** Consecutive runs come from this many parts of the hash space, so that several shards work at once. */
    private static final int STRIPE_COUNT = 32;

    private final HotshardClient client;
    private final Dataset dataset;
    private final CallPipeline pipeline;
    private final RandomGenerator random = RandomGenerator.getDefault();

    Loader(HotshardClient client, Dataset dataset) {
        this.client = client;
        this.dataset = dataset;
        pipeline = new CallPipeline(client);
    }

    /** Throws IllegalArgumentException, before it creates any wallet, if an event exists already. */
    void loadDataset() {
        for (int eventIndex = 0; eventIndex < dataset.getEventCount(); eventIndex++) {
            if (!dataset.isAdded(eventIndex)) {
                loadEvent(eventIndex);
            }
            if (eventIndex == 0) {
                pipeline.waitUntilDrained();
            }
        }
        pipeline.waitUntilDrained();
        for (long startIndex = 0; startIndex < dataset.getFanCount(); startIndex += FANS_PER_BLOCK) {
            loadWallets((int) startIndex, (int) Math.min(startIndex + FANS_PER_BLOCK, dataset.getFanCount()));
        }
        pipeline.waitUntilDrained();
    }

    /** In the order of their IDs, the calls for a large cluster would each take a packet. See journal/design/bulk-load.md. */
    private void loadWallets(int startFanIndex, int endFanIndex) {
        long[] hashes = IntStream.range(startFanIndex, endFanIndex)
                .mapToLong(fanIndex -> Tables.FAN.hashPartition(dataset.getFanId(fanIndex)))
                .sorted()
                .toArray();
        int stripeLength = Math.ceilDiv(hashes.length, STRIPE_COUNT * FANS_PER_RUN) * FANS_PER_RUN;
        for (int offset = 0; offset < stripeLength; offset += FANS_PER_RUN) {
            for (int runStart = offset; runStart < hashes.length; runStart += stripeLength) {
                for (int index = runStart; index < Math.min(runStart + FANS_PER_RUN, hashes.length); index++) {
                    loadWallet(Tables.FAN.getPartitionId(hashes[index]));
                }
            }
        }
    }

    private void loadWallet(long fanId) {
        long balanceCents = dataset.getInitialBalanceCents(dataset.findFanIndex(fanId));
        submitCall(Functions.DEPOSIT_FUNDS, new DepositRequest(fanId, balanceCents));
    }

    private void loadEvent(int eventIndex) {
        long eventId = dataset.getEventId(eventIndex);
        List<SectionSpec> sections = dataset.createSections(eventIndex);
        int initialCount = Math.min(sections.size(), MAX_INITIAL_SECTIONS);
        long holdTimeoutMs = dataset.getEventSettings(eventIndex).holdTimeoutMs();
        submitCall(
                Functions.CREATE_EVENT,
                new CreateEventRequest(eventId, sections.subList(0, initialCount), null, null, holdTimeoutMs));
        for (SectionSpec section : sections.subList(initialCount, sections.size())) {
            // The order of the sections determines the seat numbers.
            pipeline.waitUntilDrained();
            submitCall(Functions.ADD_SECTION, new AddSectionRequest(eventId, section));
        }
    }

    private <A extends Record, V extends Record> void submitCall(TransactionFunction<A, V> function, A arguments) {
        RequestId requestId = RequestId.create(System.currentTimeMillis(), random);
        pipeline.<Result<V>>submitCall(
                callback -> client.submitCall(function, arguments, requestId, callback), result -> {
                    if (!result.isOk()) {
                        String subject = arguments instanceof CreateEventRequest event
                                ? "eventId=" + event.eventId()
                                : "" + arguments;
                        throw new IllegalArgumentException(
                                "loading failed: " + function + " of " + subject + " returned " + result);
                    }
                });
    }
}
