package io.hotshard.cli.importing;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Divides an input into chunks. One thread reads them in order, and any thread can then convert one. */
public interface RowSource {
    /** Consecutive rows of the input. */
    interface Chunk {
        /** Passes each row as a JSON object. Throws {@link LineException} at the first invalid one. */
        void convertRows(RowConsumer consumer);
    }

    interface RowConsumer {
        /** lineNumber is that of the row's first line, counted from 1. */
        void acceptRow(long lineNumber, byte[] json);
    }

    /** Returns null at the end of the input. Throws {@link LineException} once it has returned all earlier rows. */
    @Nullable
    Chunk readChunk() throws IOException;
}
