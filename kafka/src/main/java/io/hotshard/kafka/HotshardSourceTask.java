package io.hotshard.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;
import org.apache.kafka.connect.source.TransactionContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns each page of one slice into records. Only the last, which holds the page's cursor, advances the offset. */
@SuppressWarnings("NullAway.Init") // The worker calls start first.
public final class HotshardSourceTask extends SourceTask {
    private static final Logger LOGGER = LoggerFactory.getLogger(HotshardSourceTask.class);
    private static final long RETRY_DELAY_MS = 500;
    private static final String CURSOR_TOPIC = "cursors";

    /** Keeps the stored cursor of tables without changes from expiring. */
    private static final long IDLE_CURSOR_INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);

    private ConnectorSettings settings;
    private RecordSizeLimit sizeLimit;
    private ChangeStream stream;
    private SliceOffsets offsets;

    /** That of the last returned page, or empty before the first. A null offset would delete the stored one. */
    private String cursor;

    private long cursorTimeNs;

    /** Until an offset is stored, a restart takes another snapshot, which would have no tombstones for the delivered rows. */
    private boolean awaitsFirstOffset;

    private volatile boolean isTransactionPending;
    private volatile boolean hasDroppedCursor;

    @Override
    public String version() {
        return HotshardSourceConnector.readVersion();
    }

    @Override
    public void start(Map<String, String> properties) {
        settings = ConnectorSettings.parseProperties(properties);
        sizeLimit = RecordSizeLimit.parseProperties(properties);
        offsets = new SliceOffsets(context.offsetStorageReader(), settings);
        cursor = offsets.readCursor();
        cursorTimeNs = System.nanoTime() - IDLE_CURSOR_INTERVAL_NS;
        try {
            stream = new ChangeStream(Path.of(settings.clusterFile()), settings);
        } catch (IOException e) {
            throw new ConnectException(
                    "cannot use the cluster file " + settings.clusterFile() + ": " + e.getMessage(), e);
        }
    }

    @Override
    public List<SourceRecord> poll() throws InterruptedException {
        if (hasDroppedCursor) {
            throw new ConnectException("a transformation or errors.tolerance has dropped a record of the topic "
                    + settings.topicPrefix() + "." + CURSOR_TOPIC + ", without which the worker stores no offset");
        }
        awaitsFirstOffset = awaitsFirstOffset && offsets.readCursor().isEmpty();
        if (awaitsFirstOffset) {
            Thread.sleep(RETRY_DELAY_MS);
            return List.of();
        }
        ChangeStream.Page page;
        try {
            page = stream.readPage(cursor);
        } catch (IOException e) {
            LOGGER.warn("Slice {} continues on the next node: {}", settings.formatSlice(), e.toString());
            Thread.sleep(RETRY_DELAY_MS);
            return List.of();
        }
        if (page.changes().isEmpty() && System.nanoTime() - cursorTimeNs < IDLE_CURSOR_INTERVAL_NS) {
            return List.of();
        }
        List<SourceRecord> records = new ArrayList<>();
        page.changes().forEach(change -> records.add(createChangeRecord(change)));
        if (cursor.isEmpty()) {
            awaitsFirstOffset = true;
            LOGGER.info(
                    "The snapshot of slice {} begins once the worker has stored its offset", settings.formatSlice());
        }
        cursor = page.cursor();
        cursorTimeNs = System.nanoTime();
        records.add(createCursorRecord());
        return records;
    }

    @Override
    public void commitRecord(SourceRecord record, @Nullable RecordMetadata metadata) {
        if (record.topic().equals(settings.topicPrefix() + "." + CURSOR_TOPIC)) {
            isTransactionPending = false;
            if (metadata == null) {
                hasDroppedCursor = true;
            }
        }
    }

    /** If all records of a transaction were dropped, the worker reports none of them to commitRecord. */
    @Override
    public void commit() {
        if (isTransactionPending) {
            hasDroppedCursor = true;
        }
    }

    @Override
    public void stop() {
        if (stream != null) {
            stream.close();
        }
    }

    /** The record ends a transaction. */
    private SourceRecord createCursorRecord() {
        SourceRecord record = createRecord(CURSOR_TOPIC, settings.formatSlice(), cursor);
        TransactionContext transactions = context.transactionContext();
        if (transactions != null) {
            isTransactionPending = true;
            transactions.commitTransaction(record);
        }
        return record;
    }

    private SourceRecord createChangeRecord(JsonNode change) {
        JsonNode row = change.get("row");
        String table = change.required("table").asText();
        String key = change.required("key").toString();
        String value = row == null ? null : row.toString();
        if (value != null && sizeLimit.isExceededBy(key, value)) {
            // The producer's exception names no row.
            LOGGER.warn(
                    "The row with table={} key={} has {} characters of JSON. If the task fails with RecordTooLargeException,"
                            + " raise {} above {}, and restart it",
                    table,
                    key,
                    value.length(),
                    RecordSizeLimit.MAX_REQUEST_SIZE,
                    sizeLimit.maxBytes());
        }
        SourceRecord record = createRecord(table, key, value);
        for (String name : List.of("type", "commitId", "timeMs")) {
            record.headers().addString("hotshard." + name, change.required(name).asText());
        }
        return record;
    }

    private SourceRecord createRecord(String topicSuffix, String key, @Nullable String value) {
        return new SourceRecord(
                offsets.getPartition(),
                offsets.createOffset(cursor),
                settings.topicPrefix() + "." + topicSuffix,
                Schema.STRING_SCHEMA,
                key,
                // JsonConverter writes a tombstone only if the schema is null too.
                value == null ? null : Schema.OPTIONAL_STRING_SCHEMA,
                value);
    }
}
