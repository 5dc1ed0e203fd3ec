package io.hotshard.server.feed;

import io.hotshard.api.Catalog;
import io.hotshard.api.ChangeType;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.Outcome;
import io.hotshard.api.Table;
import io.hotshard.client.ChangeFeedOptions;
import io.hotshard.client.EncodedChangeFeed;
import io.hotshard.client.HotshardClient;
import io.hotshard.client.core.ChangeConsumer;
import io.hotshard.client.core.FeedCursor;
import io.hotshard.client.core.UnreadableShard;
import io.hotshard.protocol.LogText;
import io.hotshard.protocol.MemoryLease;
import io.hotshard.protocol.feed.ChangeReader;
import io.hotshard.protocol.json.ChangeJsonWriter;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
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
    private final Catalog initialCatalog;

    private final Map<Integer, String> selectedTableNamesById = new HashMap<>();

    /** The latest declaration of each table that a version has declared since this feed's start. */
    private final Map<Integer, Table<?>> declaredTablesById = new HashMap<>();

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
        this.source = source;
        this.initialCatalog = declarations.catalog();
        int[] tableIds = new int[tableNames.size()];
        for (int index = 0; index < tableIds.length; index++) {
            tableIds[index] = requireTableId(initialCatalog, tableNames.get(index), options.cursor() != null);
            selectedTableNamesById.put(tableIds[index], tableNames.get(index));
        }
        this.version = declarations.version();
        this.feed = client.openEncodedChangeFeed(tableIds, options, bufferBytes, pageLease);
    }

    /**
     * Returns only after the last page.
     *
     * @param isServing tells whether other nodes can read a shard. Unless it is null, this throws UNAVAILABLE if the reader
     *     should try another node, and also polls the source of declarations, which must not block.
     */
    public void writePages(ChangeJsonWriter output, @Nullable Predicate<UnreadableShard> isServing)
            throws IOException, InterruptedException {
        setTables(initialCatalog, output);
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
                    requireDeclaration(change);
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
                requireSelectedIds(source.fetchDeclarations(0).catalog());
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
        setTables(declarations.catalog(), output);
    }

    private void setTables(Catalog catalog, ChangeJsonWriter output) {
        requireSelectedIds(catalog);
        for (Table<?> table : catalog.getTables()) {
            declaredTablesById.put(table.getId(), table);
        }
        // A version that this feed has skipped can have appended fields to a table that catalog no longer declares.
        declaredTablesById.values().forEach(table -> output.setTable(table, catalog.getHistory()));
    }

    /** No deploy changes a table's name or ID, but a restore replaces all declarations. The token was checked for the selected name. */
    private void requireSelectedIds(Catalog catalog) {
        for (Table<?> table : catalog.getTables()) {
            selectedTableNamesById.forEach((tableId, name) -> {
                if ((tableId == table.getId()) != name.equals(table.getName())) {
                    throw new HotshardException(
                            ErrorCode.HISTORY_LOST,
                            Outcome.NOT_APPLIED,
                            "after a restore, tableId=" + tableId + " is no longer that of table '" + name
                                    + "'; start the feed again without a cursor");
                }
            });
        }
    }

    /** The history does not say how a table's keys are formatted. */
    private void requireDeclaration(ChangeReader change) {
        if (change.getType() != ChangeType.RESET && !declaredTablesById.containsKey(change.getTableId())) {
            throw new InvalidArgumentException("a rollback has removed table '"
                    + selectedTableNamesById.get(change.getTableId())
                    + "', whose changes follow the last cursor; deploy the table again, or omit it to skip them");
        }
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

    /** A cursor keeps a table that a rollback has removed, since it could not get that table back after the next deploy. */
    static int requireTableId(Catalog catalog, String name, boolean hasCursor) {
        return catalog.listTableSchemas()
                .filter(table -> table.name().equals(name) && (hasCursor || catalog.findTable(name) != null))
                .findFirst()
                .orElseThrow(() -> new InvalidArgumentException(
                        "table '" + LogText.abbreviateName(name) + "' is not one of " + catalog.getTables()))
                .id();
    }
}
