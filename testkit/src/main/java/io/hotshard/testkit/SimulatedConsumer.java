package io.hotshard.testkit;

import io.hotshard.api.ChangeType;
import io.hotshard.api.Table;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.client.core.ChangeConsumer;
import io.hotshard.client.core.FeedCursor;
import io.hotshard.client.core.Subscription;
import io.hotshard.client.core.UnreadableShard;
import io.hotshard.engine.key.RowKey;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.ShardRange;
import io.hotshard.protocol.feed.ChangeMessage;
import io.hotshard.protocol.feed.ChangeReader;
import io.hotshard.protocol.feed.RangeCursor;
import io.hotshard.protocol.feed.SnapshotKey;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Runs the production consumer of the change feed, and stores each page atomically with its cursor. */
final class SimulatedConsumer {
    /**
     * A stored change.
     *
     * @param value null for a DELETE
     * @param followsFinalization whether any node had cluster version 3 when the change was stored
     */
    record RowChange(
            ChangeType type, RowKey key, @Nullable ByteBuffer value, long commitId, boolean followsFinalization) {}

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final @Nullable ShardRange slice;
    private final boolean snapshot;
    private final NavigableMap<Long, List<RowChange>> changesByHash = new TreeMap<>();

    /** How many changes each partition had at the first page after which its snapshot was complete. */
    private final NavigableMap<Long, Integer> snapshotChangeCountsByHash = new TreeMap<>();

    private final List<ShardRange> resetRanges = new ArrayList<>();

    /** The highest commit ID through which the consumer has passed each range's log without loan updates. */
    private final Map<ShardRange, Long> lastIdsWithoutLoansByRange = new HashMap<>();

    private final BitSet tableIds = new BitSet();
    private final BitSet omittedTableIds = new BitSet();
    private final PollTimer pollTimer;
    private @Nullable ChangeConsumer consumer;
    private @Nullable String cursor;
    private UUID clusterId = new UUID(1, 1);
    private boolean hasEnded;
    private long pauseEndNs = Long.MIN_VALUE;
    private @Nullable ByteWriter partialPage;
    private int partialPageCount;
    private Consumer<byte[]> chunkListener = _ -> {};

    SimulatedConsumer(SimulatedCluster cluster, RandomGenerator random, @Nullable ShardRange slice, boolean snapshot) {
        this.cluster = cluster;
        this.random = random;
        this.slice = slice;
        this.snapshot = snapshot;
        this.pollTimer = new PollTimer(cluster.getEvents(), random, Runnable::run, this::pollConsumer);
    }

    void setClusterId(UUID newClusterId) {
        clusterId = newClusterId;
    }

    /** Also reads a table that the cluster's first application lacks. */
    void addTable(int tableId) {
        tableIds.set(tableId);
    }

    /** Reads this table no more from the next start on. */
    void omitTable(int tableId) {
        omittedTableIds.set(tableId);
    }

    /** listener gets each stored chunk in the format of {@link ChangeReader}. */
    void setChunkListener(Consumer<byte[]> listener) {
        chunkListener = listener;
    }

    /** Starts a process from the stored cursor. A running one loses its buffer. */
    void restartProcess(boolean reset, boolean exitWhenIdle, int bufferBytes) {
        stopProcess();
        cluster.getCatalog().getTables().forEach(table -> tableIds.set(table.getId()));
        tableIds.andNot(omittedTableIds);
        consumer = new ChangeConsumer(
                SimulatedClient.listSeedAddresses(cluster),
                clusterId,
                "token",
                new Subscription((BitSet) tableIds.clone(), slice, cursor, snapshot, reset, exitWhenIdle, bufferBytes),
                SimulatedClient.createConnector(
                        cluster.getNetwork(),
                        cluster.getClientEndpoints().getLast(),
                        this::recordFrame,
                        pollTimer::requestPoll),
                cluster.getEvents(),
                random);
        hasEnded = false;
        partialPage = null;
        pollTimer.requestPoll();
    }

    /** Lets the consumer send nothing for durationMs. */
    void pauseProcess(long durationMs) {
        pauseEndNs = cluster.getEvents().getMonotonicNs() + durationMs * EventQueue.MS;
    }

    void stopProcess() {
        if (consumer != null) {
            consumer.close();
            consumer = null;
        }
    }

    /** Stores the buffered changes, and returns whether the consumer has started. Throws the feed's error. */
    boolean storePage() {
        if (consumer == null || !consumer.isStarted()) {
            return false;
        }
        ChangeConsumer.EncodedPage page = consumer.takePage();
        pollTimer.requestPoll();
        List<byte[]> chunks = page.chunks();
        partialPage = page.discardsParts() ? null : partialPage;
        if (page.isPartial() || partialPage != null) {
            partialPage = Objects.requireNonNullElseGet(partialPage, ByteWriter::new);
            chunks.forEach(partialPage::writeBytes);
            if (page.isPartial()) {
                return true;
            }
            chunks = List.of(partialPage.toByteArray());
            partialPage = null;
            partialPageCount++;
        }
        chunks.forEach(this::storeChunk);
        chunks.forEach(chunkListener);
        cursor = page.cursor();
        hasEnded = page.isLast();
        recordCompleteSnapshots(getCursor());
        return true;
    }

    boolean hasEnded() {
        return hasEnded;
    }

    FeedCursor getCursor() {
        return FeedCursor.parseText(Objects.requireNonNull(cursor));
    }

    void setCursor(FeedCursor newCursor) {
        cursor = newCursor.formatText();
    }

    /** Returns how many stored pages have arrived in parts. */
    int getPartialPageCount() {
        return partialPageCount;
    }

    /** Returns whether the consumer has received changes of a page whose end is outstanding. */
    boolean hasPartialPage() {
        return partialPage != null && partialPage.getLength() > 0;
    }

    boolean detectUnreachableShard(boolean isServing) {
        return Objects.requireNonNull(consumer).detectUnreachableShard(_ -> isServing);
    }

    List<UnreadableShard> listUnreadableShards() {
        List<UnreadableShard> shards = new ArrayList<>();
        Objects.requireNonNull(consumer).detectUnreachableShard(shards::add);
        return shards;
    }

    String describeWait() {
        return Objects.requireNonNull(consumer).describeWait();
    }

    /** Returns each partition's changes since its last RESET. */
    NavigableMap<Long, List<RowChange>> getChangesByHash() {
        return changesByHash;
    }

    List<ShardRange> getResetRanges() {
        return resetRanges;
    }

    boolean wasReset(long partitionHash) {
        return resetRanges.stream().anyMatch(range -> range.containsHash(partitionHash));
    }

    /** Returns whether the consumer has read the partition's log through commitId from a node below cluster version 3. */
    boolean hasReadWithoutLoans(long partitionHash, long commitId) {
        return lastIdsWithoutLoansByRange.entrySet().stream()
                .anyMatch(entry -> entry.getKey().containsHash(partitionHash) && entry.getValue() >= commitId);
    }

    /** Applies all changes to rows. */
    void applyChanges(Map<RowKey, ByteBuffer> rows) {
        changesByHash.values().stream()
                .flatMap(List::stream)
                .forEach(change -> rows.compute(change.key(), (_, _) -> change.value()));
    }

    /** Returns the state after each commit of a partition whose snapshot was complete. */
    List<FeedState> listStates(long startNs) {
        List<FeedState> states = new ArrayList<>();
        snapshotChangeCountsByHash.forEach((hash, snapshotChangeCount) -> {
            List<RowChange> changes = Objects.requireNonNull(changesByHash.get(hash));
            Map<RowKey, ByteBuffer> rows = new TreeMap<>();
            for (int count = 1; count <= changes.size(); count++) {
                RowChange change = changes.get(count - 1);
                rows.compute(change.key(), (_, _) -> change.value());
                boolean isLast = count == changes.size();
                if (count == snapshotChangeCount
                        || isLast
                        || (count > snapshotChangeCount && changes.get(count).commitId() != change.commitId())) {
                    states.add(
                            new FeedState(hash, isLast && hasEnded ? startNs : 0, new StoredRows(new TreeMap<>(rows))));
                }
            }
        });
        return states;
    }

    private record StoredRows(Map<RowKey, ByteBuffer> valuesByKey) implements BackupContent.TableExporter {
        @Override
        public <R extends Record> List<R> exportTable(Table<R> table) {
            List<R> rows = new ArrayList<>();
            valuesByKey.forEach((key, value) -> {
                if (key.tableId() == table.getId()) {
                    ByteReader reader = new ByteReader(value.array(), value.arrayOffset(), value.remaining());
                    long partitionId = table.getPartitionKind().getPartitionId(key.partitionHash());
                    Object[] components =
                            table.getKeyLayout().decodeKey(partitionId, key.firstKey(), key.secondKey(), reader);
                    rows.add(table.getRowCodec().decodeColumns(components, reader));
                }
            });
            return rows;
        }
    }

    private long pollConsumer() {
        if (consumer == null) {
            return Long.MAX_VALUE;
        }
        return cluster.getEvents().getMonotonicNs() < pauseEndNs ? pauseEndNs : consumer.poll();
    }

    private void recordFrame(byte[] frame) {
        if (cluster.getInitialClusterVersion() >= ClusterVersions.V3 || Frames.getType(frame) != FrameType.CHANGES) {
            return;
        }
        ChangeMessage reply = ChangeMessage.decodeFrame(frame);
        if (reply instanceof ChangeMessage.Page page && page.loanUpdates() == null) {
            page.ranges()
                    .forEach(range -> lastIdsWithoutLoansByRange.merge(
                            range.range(), range.position().lastId(), Math::max));
        } else if (reply instanceof ChangeMessage.Present present && present.replayStart() == null) {
            // Below version 3, the loans that began during the leader's wait are not replayed.
            present.claims().stream()
                    .filter(range -> range.shardId() == Frames.getShardId(frame))
                    .forEach(range -> lastIdsWithoutLoansByRange.merge(
                            range, present.position().lastId(), Math::max));
        }
    }

    private void recordCompleteSnapshots(FeedCursor pageCursor) {
        for (RangeCursor range : pageCursor.ranges()) {
            SnapshotKey key = range.snapshotKey();
            changesByHash
                    .subMap(
                            range.range().firstHash(),
                            true,
                            key == null ? range.range().lastHash() : key.partitionHash(),
                            key == null)
                    .forEach((hash, changes) -> snapshotChangeCountsByHash.putIfAbsent(
                            hash, snapshot || wasReset(hash) ? changes.size() : 0));
        }
    }

    private void storeChunk(byte[] chunk) {
        Set<Long> changedHashes = new HashSet<>();
        for (ChangeReader reader = new ChangeReader(chunk); reader.readNextChange(); ) {
            long hash = reader.getPartitionHash();
            if (reader.getType() == ChangeType.RESET) {
                resetRanges.add(new ShardRange(hash, reader.getLastHash(), Frames.NO_SHARD));
                changesByHash.subMap(hash, true, reader.getLastHash(), true).clear();
                snapshotChangeCountsByHash
                        .subMap(hash, true, reader.getLastHash(), true)
                        .clear();
                continue;
            }
            RowChange change = decodeChange(reader);
            List<RowChange> changes = changesByHash.computeIfAbsent(hash, _ -> new ArrayList<>());
            // A batch arrives once and whole, so only a snapshot repeats the commit ID of an earlier chunk.
            boolean startsBatch = changedHashes.add(hash) && change.type() != ChangeType.SNAPSHOT;
            if (!changes.isEmpty() && change.commitId() < changes.getLast().commitId() + (startsBatch ? 1 : 0)) {
                throw new AssertionError("the change feed has " + change + " after " + changes.getLast());
            }
            changes.add(change);
        }
    }

    private RowChange decodeChange(ChangeReader reader) {
        ByteReader value = reader.getValue();
        return new RowChange(
                reader.getType(),
                new RowKey(reader.getPartitionHash(), reader.getTableId(), reader.getFirstKey(), reader.getSecondKey()),
                reader.getType() == ChangeType.DELETE
                        ? null
                        : ByteBuffer.wrap(value.readBytes(value.getRemainingBytes())),
                reader.getCommitId(),
                cluster.getNodes().stream().anyMatch(node -> node.getClusterVersion() >= ClusterVersions.V3));
    }
}
