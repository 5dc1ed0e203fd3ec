package io.hotshard.server.feed;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.Outcome;
import io.hotshard.api.Table;
import io.hotshard.api.schema.Schema;
import io.hotshard.client.ChangeFeedOptions;
import io.hotshard.client.EncodedChangeFeed;
import io.hotshard.client.HotshardClient;
import io.hotshard.client.core.ChangeConsumer;
import io.hotshard.client.core.FeedCursor;
import io.hotshard.protocol.MemoryLease;
import io.hotshard.protocol.feed.ChangeReader;
import io.hotshard.protocol.json.ChangeJsonWriter;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A change feed as JSON Lines, for the changes command and the HTTP route. It follows the deploys of the application. */
public final class JsonChangeFeed implements AutoCloseable {
    private static final Duration CURSOR_INTERVAL = Duration.ofMillis(500);
    private static final Duration VERSION_POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration VERSION_TIMEOUT = Duration.ofSeconds(60);

    public record Declarations(long version, Catalog catalog) {}

    @FunctionalInterface
    public interface DeclarationSource {
        /** Returns those of a version that is at least minVersion, if one is available yet. */
        Declarations fetchDeclarations(long minVersion) throws IOException;
    }

    private final DeclarationSource source;
    private final List<Table<?>> tables = new ArrayList<>();
    private final List<Schema> initialHistory;
    private final EncodedChangeFeed feed;
    private long version;

    /** Blocks until the feed has started. Large pages wait for pageLease, if there is one. */
    public JsonChangeFeed(
            HotshardClient client,
            DeclarationSource source,
            List<String> tableNames,
            ChangeFeedOptions options,
            int bufferBytes,
            @Nullable MemoryLease pageLease)
            throws IOException {
        Declarations declarations = source.fetchDeclarations(0);
        tableNames.forEach(name -> tables.add(requireTable(declarations.catalog(), name)));
        this.source = source;
        this.initialHistory = declarations.catalog().getHistory();
        this.version = declarations.version();
        this.feed = client.openEncodedChangeFeed(tables, options, bufferBytes, pageLease);
    }

    /**
     * Returns only after the last page.
     *
     * @param isServing tells whether other nodes can read a shard. Unless it is null, this throws UNAVAILABLE if the reader
     *     should try another node.
     */
    public void writePages(ChangeJsonWriter output, @Nullable IntPredicate isServing)
            throws IOException, InterruptedException {
        tables.forEach(table -> output.setTable(table, initialHistory));
        long nextCheckNs = System.nanoTime();
        ChangeConsumer.EncodedPage page;
        do {
            page = feed.readPage(CURSOR_INTERVAL);
            if (page.discardsParts()) {
                throw new HotshardException(
                        ErrorCode.UNAVAILABLE,
                        Outcome.NOT_APPLIED,
                        "a shard has failed within a commit; discard the lines after the last cursor, and continue from it");
            }
            for (byte[] chunk : page.chunks()) {
                for (ChangeReader change = new ChangeReader(chunk); change.readNextChange(); ) {
                    if (change.getCatalogVersion() > version) {
                        switchVersion(change.getCatalogVersion(), output);
                    }
                    output.writeChange(change);
                }
            }
            if (page.isPartial()) {
                output.flushPartialPage(isServing != null && page.chunks().isEmpty());
            } else {
                output.writeCursor(page.cursor(), page.isLast());
            }
            boolean isIdle = page.chunks().isEmpty();
            if (isServing != null && !page.isLast() && (isIdle || System.nanoTime() - nextCheckNs >= 0)) {
                nextCheckNs = System.nanoTime() + CURSOR_INTERVAL.toNanos();
                feed.requireReadableShards(isIdle, isServing);
            }
        } while (!page.isLast());
    }

    @Override
    public void close() {
        feed.close();
    }

    /** Writes only a cursor from which a snapshot follows, and then every later change. This feed must not have a snapshot. */
    void writeSnapshotCursor(ChangeJsonWriter output) throws IOException {
        output.writeCursor(
                FeedCursor.parseText(feed.readPage(Duration.ZERO).cursor())
                        .restartSnapshot()
                        .formatText(),
                true);
    }

    /** An older version would omit the fields that minVersion has appended. */
    private void switchVersion(long minVersion, ChangeJsonWriter output) throws IOException, InterruptedException {
        Declarations declarations = waitForDeclarations(minVersion);
        version = declarations.version();
        Catalog catalog = declarations.catalog();
        catalog.getTables().forEach(table -> output.setTable(table, catalog.getHistory()));
    }

    private Declarations waitForDeclarations(long minVersion) throws InterruptedException {
        long deadlineNs = System.nanoTime() + VERSION_TIMEOUT.toNanos();
        while (true) {
            String failure = "";
            try {
                Declarations declarations = source.fetchDeclarations(minVersion);
                if (declarations.version() >= minVersion) {
                    return declarations;
                }
            } catch (IOException e) {
                failure = ": " + e.getMessage();
            }
            if (System.nanoTime() > deadlineNs) {
                throw new HotshardException(
                        ErrorCode.UNAVAILABLE,
                        Outcome.NOT_APPLIED,
                        "the next change needs version=" + minVersion + " of the application, which has not arrived"
                                + failure);
            }
            Thread.sleep(VERSION_POLL_INTERVAL);
        }
    }

    static Table<?> requireTable(Catalog catalog, String name) {
        Table<?> table = catalog.findTable(name);
        if (table == null) {
            throw new InvalidArgumentException("table '" + name + "' is not one of " + catalog.getTables());
        }
        return table;
    }
}
