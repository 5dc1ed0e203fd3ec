package io.hotshard.testkit;

import static io.hotshard.testkit.TallyApplication.ADD_RAW_ENTRY;

import io.hotshard.api.Catalog;
import io.hotshard.api.RequestId;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.testkit.TallyApplication.RawEntry;
import io.hotshard.testkit.TallyApplication.Tally;
import java.util.List;
import java.util.function.Supplier;

/** A simulated cluster that runs a {@link TallyApplication}. All calls are for one entry. */
final class TallyCluster implements AutoCloseable {
    static final long ENTRY_ID = 100;

    final SimulatedCluster cluster;

    TallyCluster(Catalog catalog) {
        this(catalog, ClusterVersions.SUPPORTED.latest());
    }

    TallyCluster(Catalog catalog, int clusterVersion) {
        cluster = new SimulatedCluster(1, catalog, ClusterOptions.createUnreplicated(4), clusterVersion);
        cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
    }

    void deployCatalog(Catalog catalog) {
        cluster.getShards()
                .forEach(shard ->
                        shard.getHosts().forEach(host -> host.deliverInput(replica -> replica.updateCatalog(catalog))));
    }

    RequestId createRequestId() {
        return cluster.getRequests().createRequestId(ADD_RAW_ENTRY);
    }

    Supplier<CallOutcome<Tally>> submitEntry(long amount, RequestId requestId) {
        return cluster.getRequests().submitCall(ADD_RAW_ENTRY, new RawEntry(ENTRY_ID, amount), requestId);
    }

    CallOutcome<Tally> addEntry(long amount, RequestId requestId) {
        return submitEntry(amount, requestId).get();
    }

    Supplier<CallOutcome<Tally>> submitCancellation(long amount, RequestId requestId) {
        return cluster.getRequests().submitCancellation(ADD_RAW_ENTRY, new RawEntry(ENTRY_ID, amount), requestId);
    }

    List<Tally> exportTallies() {
        return cluster.getRequests().exportTable(TallyApplication.TALLIES);
    }

    @Override
    public void close() {
        cluster.close();
    }
}
