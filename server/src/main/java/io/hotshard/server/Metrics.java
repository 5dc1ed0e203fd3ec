package io.hotshard.server;

import io.hotshard.api.Catalog;
import io.hotshard.api.TransactionFunction;
import io.hotshard.cluster.ShardStatus;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.cluster.directory.ReplicaSet;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.node.DroppedFrames;
import io.hotshard.engine.call.InvalidCall;
import io.hotshard.engine.statistics.Latencies;
import io.hotshard.engine.statistics.ReplyCounter;
import io.hotshard.replication.ReplicaStatus;
import io.hotshard.replication.ReplicaStatus.FollowerStatus;
import io.hotshard.server.admin.NodeStatus;
import io.hotshard.server.http.ApiResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts a node's status to Prometheus metrics. The request path keeps no counters besides those of the status. */
final class Metrics {
    private static final String PREFIX = "hotshard_";
    private static final double MICROSECONDS_PER_SECOND = 1e6;
    private static final List<Double> UPPER_BOUNDS_SECONDS = IntStream.range(0, Latencies.BUCKET_COUNT)
            .mapToObj(bucket -> bucket == Latencies.BUCKET_COUNT - 1
                    ? Double.POSITIVE_INFINITY
                    : Latencies.getUpperBoundUs(bucket) / MICROSECONDS_PER_SECOND)
            .toList();

    private final List<ShardStatus> shards;
    private final Catalog catalog;
    private final MetricSnapshots.Builder snapshots = MetricSnapshots.builder();

    private Metrics(
            NodeStatus status,
            ClusterState state,
            Catalog catalog,
            DroppedFrames droppedFrames,
            @Nullable Instant certificateExpiry) {
        this.catalog = catalog;
        // The creation of a shard can be abandoned, after which its missing leader would look like an outage.
        Set<Integer> newShardIds = state.getShards().stream()
                .filter(shard -> shard.replicas().phase() == ReplicaSet.Phase.INITIAL
                        || shard.getDataNodeIds().isEmpty())
                .map(ShardRecord::shardId)
                .collect(Collectors.toSet());
        shards = status.shards().stream()
                .filter(shard -> !newShardIds.contains(shard.shardId()))
                .toList();
        addNodeGauge(
                "shards",
                "The cluster's shards that must have a leader, with the directory",
                state.getShards().size() - newShardIds.size());
        addNodeGauge("client_connections", "Authenticated client connections", status.clientConnectionCount());
        addNodeGauge(
                "closed_replicas",
                "Replicas that are loading or have failed",
                status.closedShards().size());
        if (certificateExpiry != null) {
            addNodeGauge(
                    "certificate_expiry_timestamp_seconds",
                    "When the certificate of the node or of its authority expires",
                    certificateExpiry.getEpochSecond());
        }
        addNodeGauge("warming_up", "1 until the node has compiled its request paths", status.warmingUp() ? 1 : 0);
        addNodeGauge(
                "cpu_speed",
                "The approximate MHz that an event loop can get",
                status.cpu().speed());
        addNodeGauge(
                "cpu_stolen_percent",
                "The CPU time that the hypervisor withholds",
                status.cpu().stolenPercent());
        addNodeGauge(
                "cpu_contended_percent",
                "The time that other processes or a quota keep an event loop waiting",
                status.cpu().contendedPercent());
        addNodeGauge("application_version", "The version that the node's shards run", status.applicationVersion());
        addNodeGauge(
                "quarantined_functions",
                "Functions that the node refuses to run",
                status.quarantines().size());
        addHttpErrorCounter(status.httpErrorCounts());
        addDroppedFrameCounter(droppedFrames);
        addReplicaMetrics();
        addEngineMetrics();
        addReplyCounter();
        addLatencyHistogram();
    }

    /** certificateExpiry is null without TLS. */
    static ApiResponse createResponse(
            NodeStatus status,
            ClusterState state,
            Catalog catalog,
            DroppedFrames droppedFrames,
            @Nullable Instant certificateExpiry) {
        PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try {
            writer.write(text, new Metrics(status, state, catalog, droppedFrames, certificateExpiry).snapshots.build());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new ApiResponse(HttpResponseStatus.OK, writer.getContentType(), text.toByteArray());
    }

    private void addDroppedFrameCounter(DroppedFrames droppedFrames) {
        CounterSnapshot.Builder counter = CounterSnapshot.builder()
                .name(PREFIX + "dropped_frames")
                .help("Frames between nodes that this node refused or discarded");
        for (DroppedFrames.Reason reason : DroppedFrames.Reason.values()) {
            counter.dataPoint(
                    createCounterPoint(Labels.of("reason", reason.name()), droppedFrames.getFrameCount(reason)));
        }
        snapshots.metricSnapshot(counter.build());
    }

    private void addReplicaMetrics() {
        addGauge("leader", "1 if the replica leads and executes calls", shard -> shard.serving() ? 1 : 0);
        addGauge(
                "verified",
                "1 if the replica is verified",
                shard -> shard.replica().verified() ? 1 : 0);
        addGauge(
                "refusing_writes",
                "1 if memory or disk space is exhausted",
                shard -> shard.writeRefusal() != null ? 1 : 0);
        addGauge(
                "arbiter",
                "1 if the replica only votes, in place of an unavailable one",
                shard -> shard.replica().role() == ReplicaStatus.Role.ARBITER ? 1 : 0);
        addGauge("term", "The current election term", shard -> shard.replica().term());
        addGauge(
                "commit_index",
                "The last committed log entry",
                shard -> shard.replica().commitIndex());
        addGauge("follower_lag_entries", "The lag of the leader's slowest follower", Metrics::computeMaxLag);
        addGauge("rows", "Stored rows", ShardStatus::rowCount);
        addGauge("row_memory_bytes", "Memory of the rows", ShardStatus::rowMemoryBytes);
        addGauge(
                "spare_row_memory_bytes",
                "The growth of the rows after which writes are refused",
                ShardStatus::spareRowMemoryBytes);
        addGauge("result_memory_bytes", "Memory of the request results", ShardStatus::resultMemoryBytes);
        addGauge("log_bytes", "The size of the uncompacted log", ShardStatus::logBytes);
        addGauge(
                "change_retained_bytes",
                "The compacted log that is kept for the change feed",
                shard -> shard.feed().retainedBytes());
        addGauge(
                "change_lag_seconds",
                "The greatest recent lag of a consumer of the change feed",
                shard -> shard.feed().lagMs() / 1e3);
        addCounter(
                "change_pages",
                "Pages sent to consumers of the change feed",
                shard -> shard.feed().pageCount());
        addGauge(
                "archive_timestamp_seconds",
                "The time through which the shard is archived, if a worker reads this replica, or 0",
                shard -> shard.archivedTimeMs() / 1e3);
    }

    private void addEngineMetrics() {
        addGauge(
                "queued_calls",
                "Calls that wait for the executor",
                shard -> shard.engine().queuedCallCount());
        addGauge(
                "parked_calls",
                "Calls that wait for a row",
                shard -> shard.engine().parkedCallCount());
        addGauge(
                "lent_rows",
                "Rows lent to other shards",
                shard -> shard.engine().lentRowCount());
        addGauge(
                "borrowed_rows",
                "Rows borrowed from other shards",
                shard -> shard.engine().borrowedRowCount());
        addGauge(
                "unacknowledged_returns",
                "Returns of rows in the outbox",
                shard -> shard.engine().unacknowledgedReturnCount());
        addCounter(
                "batches", "Batches appended as leader", shard -> shard.engine().batchCount());
        addCounter(
                "batch_bytes",
                "Bytes appended as leader",
                shard -> shard.engine().batchBytes());
        addCounter(
                "refused_calls",
                "Calls refused without execution",
                shard -> shard.engine().refusedCallCount());
        addCounter(
                "failed_scheduled_calls",
                "Executions of scheduled calls that failed",
                shard -> shard.engine().failedScheduledCallCount());
        addGauge(
                "failing_scheduled_calls",
                "Scheduled calls that have failed and await a retry",
                shard -> shard.engine().failingScheduledCalls().callCount());
    }

    private void addHttpErrorCounter(Map<String, Long> counts) {
        CounterSnapshot.Builder counter =
                CounterSnapshot.builder().name(PREFIX + "http_errors").help("HTTP calls that ended without a result");
        counts.forEach((code, count) -> counter.dataPoint(createCounterPoint(Labels.of("error", code), count)));
        snapshots.metricSnapshot(counter.build());
    }

    /** Includes zeros, because Prometheus computes no increase from the first sample of a series. */
    private void addReplyCounter() {
        CounterSnapshot.Builder counter =
                CounterSnapshot.builder().name(PREFIX + "replies").help("Replies by function and status");
        forEachFunction((shard, function) -> {
            Map<String, Long> counts = shard.engine().replyCounts().getOrDefault(function.getName(), Map.of());
            for (String status : new LinkedHashSet<>(ReplyCounter.listStatusNames(function))) {
                counter.dataPoint(createCounterPoint(
                        createLabels(shard, function).add("status", status), counts.getOrDefault(status, 0L)));
            }
        });
        snapshots.metricSnapshot(counter.build());
    }

    private void addLatencyHistogram() {
        HistogramSnapshot.Builder histogram = HistogramSnapshot.builder()
                .name(PREFIX + "reply_latency_seconds")
                .help("Time from the arrival of a call to the release of its reply");
        forEachFunction((shard, function) -> {
            Latencies latencies = shard.engine().latencies().getOrDefault(function.getName(), Latencies.EMPTY);
            histogram.dataPoint(HistogramDataPointSnapshot.builder()
                    .labels(createLabels(shard, function))
                    .classicHistogramBuckets(ClassicHistogramBuckets.of(UPPER_BOUNDS_SECONDS, latencies.bucketCounts()))
                    .sum(latencies.sumUs() / MICROSECONDS_PER_SECOND)
                    .build());
        });
        snapshots.metricSnapshot(histogram.build());
    }

    private void forEachFunction(BiConsumer<ShardStatus, TransactionFunction<?, ?>> action) {
        for (ShardStatus shard : shards) {
            if (shard.shardId() != DirectoryShard.SHARD_ID) {
                catalog.getFunctions().forEach(function -> action.accept(shard, function));
                if (catalog.findFunction(InvalidCall.FUNCTION.getName()) == null) {
                    action.accept(shard, InvalidCall.FUNCTION);
                }
            }
        }
    }

    private void addNodeGauge(String name, String help, long value) {
        snapshots.metricSnapshot(GaugeSnapshot.builder()
                .name(PREFIX + name)
                .help(help)
                .dataPoint(createGaugePoint(Labels.EMPTY, (double) value))
                .build());
    }

    private void addGauge(String name, String help, ToDoubleFunction<ShardStatus> value) {
        GaugeSnapshot.Builder gauge =
                GaugeSnapshot.builder().name(PREFIX + name).help(help);
        shards.forEach(shard -> gauge.dataPoint(createGaugePoint(createLabels(shard), value.applyAsDouble(shard))));
        snapshots.metricSnapshot(gauge.build());
    }

    private void addCounter(String name, String help, ToLongFunction<ShardStatus> value) {
        CounterSnapshot.Builder counter =
                CounterSnapshot.builder().name(PREFIX + name).help(help);
        shards.forEach(shard -> counter.dataPoint(createCounterPoint(createLabels(shard), value.applyAsLong(shard))));
        snapshots.metricSnapshot(counter.build());
    }

    private static GaugeDataPointSnapshot createGaugePoint(Labels labels, double value) {
        return GaugeDataPointSnapshot.builder().labels(labels).value(value).build();
    }

    private static CounterDataPointSnapshot createCounterPoint(Labels labels, long value) {
        return CounterDataPointSnapshot.builder()
                .labels(labels)
                .value((double) value)
                .build();
    }

    private static Labels createLabels(ShardStatus shard) {
        return Labels.of("shard", String.valueOf(shard.shardId()));
    }

    private static Labels createLabels(ShardStatus shard, TransactionFunction<?, ?> function) {
        return createLabels(shard).add("function", function.getName());
    }

    private static long computeMaxLag(ShardStatus shard) {
        return shard.replica().followers().stream()
                .mapToLong(FollowerStatus::lagEntries)
                .max()
                .orElse(0);
    }
}
