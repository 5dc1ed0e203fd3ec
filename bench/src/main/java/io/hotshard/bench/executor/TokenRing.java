package io.hotshard.bench.executor;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;

/** Lets benchmark processes run one at a time, by passing a token through a ring of named pipes. */
final class TokenRing {
    private final RandomAccessFile inputPipe;
    private final RandomAccessFile outputPipe;

    TokenRing(String inputPath, String outputPath) throws IOException {
        // Opening a pipe for both directions does not wait for its other end.
        inputPipe = new RandomAccessFile(inputPath, "rw");
        outputPipe = new RandomAccessFile(outputPath, "rw");
    }

    void runExclusively(Runnable action) {
        try {
            int token = inputPipe.read();
            action.run();
            outputPipe.write(token);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
