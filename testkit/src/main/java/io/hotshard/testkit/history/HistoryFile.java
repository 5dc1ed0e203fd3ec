package io.hotshard.testkit.history;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Stores a history as JSON Lines: a line with the format version, then one {@link Attempt} per line. */
public final class HistoryFile {
    private static final String HEADER = "{\"listAppendHistoryVersion\":1}";
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private HistoryFile() {}

    public static void saveHistory(Path path, List<Attempt> attempts) throws IOException {
        try (Writer writer = Files.newBufferedWriter(path)) {
            writer.write(HEADER + "\n");
            for (Attempt attempt : attempts) {
                writer.write(MAPPER.writeValueAsString(attempt) + "\n");
            }
        }
    }

    public static List<Attempt> loadHistory(Path path) throws IOException {
        try (BufferedReader reader = Files.newBufferedReader(path)) {
            if (!HEADER.equals(reader.readLine())) {
                throw new IOException(path + " does not start with the line " + HEADER);
            }
            try (MappingIterator<Attempt> attempts =
                    MAPPER.readerFor(Attempt.class).readValues(reader)) {
                return attempts.readAll();
            }
        }
    }
}
