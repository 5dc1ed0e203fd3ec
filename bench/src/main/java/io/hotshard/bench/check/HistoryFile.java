package io.hotshard.bench.check;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.hotshard.protocol.json.StrictJson;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** A history as JSON Lines: a line with the format version, then one {@link CallRecord} per line. Thread-safe. */
final class HistoryFile implements Closeable {
    private static final String HEADER = "{\"historyVersion\":2}";
    private static final ObjectMapper MAPPER = StrictJson.createMapperBuilder().build();

    private final Writer writer;

    /** Creates path, which must not exist: a history that shows a violation cannot be recorded again. */
    HistoryFile(Path path) throws IOException {
        writer = Files.newBufferedWriter(path, StandardOpenOption.CREATE_NEW);
        writer.write(HEADER + "\n");
    }

    static List<CallRecord> readCalls(Path path) throws IOException {
        try (BufferedReader reader = Files.newBufferedReader(path)) {
            if (!HEADER.equals(reader.readLine())) {
                throw new IOException(path + " does not start with the line " + HEADER);
            }
            try (MappingIterator<CallRecord> calls =
                    MAPPER.readerFor(CallRecord.class).readValues(reader)) {
                return calls.readAll();
            }
        }
    }

    void appendCall(CallRecord call) {
        try {
            writer.write(MAPPER.writeValueAsString(call) + "\n");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        writer.close();
    }
}
