package io.hotshard.client;

import io.hotshard.api.ChangeType;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Table;
import io.hotshard.client.core.ChangeConsumer;
import io.hotshard.protocol.feed.ChangeReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The committed changes of some tables, in each partition's order. One thread reads it, and any can close it. */
public final class ChangeFeed implements AutoCloseable {
    private final EncodedChangeFeed feed;
    private final Map<Integer, Table<?>> tablesById = new TreeMap<>();
    private final PageCollector collector = new PageCollector();

    /** What has interrupted a page that was already taken. A later page's cursor would skip that one. */
    private @Nullable Throwable pageFailure;

    private boolean hasEnded;

    ChangeFeed(EncodedChangeFeed feed, Collection<? extends Table<?>> tables) {
        this.feed = feed;
        tables.forEach(table -> tablesById.put(table.getId(), table));
    }

    /**
     * Waits up to timeout for changes, and otherwise returns a page without any. It outlasts failures of the cluster.
     *
     * @throws HotshardException with CURSOR_EXPIRED or HISTORY_LOST, or with UNAVAILABLE once the feed is closed
     */
    public ChangePage readPage(Duration timeout) {
        if (pageFailure != null) {
            throw pageFailure instanceof RuntimeException failure
                    ? failure
                    : new IllegalStateException(
                            "the change feed has lost a page; continue from the last cursor", pageFailure);
        }
        ChangeConsumer.EncodedPage page = null;
        try {
            page = feed.readPage(timeout);
            return decodePage(page);
        } catch (RuntimeException | Error e) {
            // An Error can also occur between taking a page and returning it.
            pageFailure = page != null || e instanceof Error ? e : null;
            throw e;
        }
    }

    private ChangePage decodePage(ChangeConsumer.EncodedPage page) {
        if (page.discardsParts()) {
            collector.discardParts();
        }
        List<Change> changes = new ArrayList<>();
        for (byte[] chunk : page.chunks()) {
            for (ChangeReader reader = new ChangeReader(chunk); reader.readNextChange(); ) {
                decodeChange(reader, changes);
            }
        }
        hasEnded = page.isLast();
        if (page.isPartial()) {
            collector.addPart(changes);
            return new ChangePage(List.of(), page.cursor());
        }
        return new ChangePage(collector.completePage(changes), page.cursor());
    }

    /** Returns whether the last page has met the condition of {@link ChangeFeedOptions#withExitWhenIdle}. */
    public boolean hasEnded() {
        return hasEnded;
    }

    @Override
    public void close() {
        feed.close();
    }

    private void decodeChange(ChangeReader reader, List<Change> changes) {
        ChangeType type = reader.getType();
        long hash = reader.getPartitionHash();
        if (type == ChangeType.RESET) {
            for (Table<?> table : tablesById.values()) {
                changes.add(new Change(type, table, List.of(), null, hash, reader.getLastHash(), 0, 0));
            }
            return;
        }
        Table<?> table = Objects.requireNonNull(tablesById.get(reader.getTableId()));
        long partitionId = table.getPartitionKind().getPartitionId(hash);
        Object[] key = table.getKeyLayout()
                .decodeKey(partitionId, reader.getFirstKey(), reader.getSecondKey(), reader.getValue());
        Record row = type == ChangeType.DELETE ? null : table.getRowCodec().decodeColumns(key, reader.getValue());
        changes.add(new Change(type, table, List.of(key), row, hash, hash, reader.getTimeMs(), reader.getCommitId()));
    }
}
