package io.hotshard.engine.request;

import io.hotshard.engine.call.ClientCall;
import io.hotshard.engine.heap.HeapAccount;
import io.hotshard.storage.results.ResultStore;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The calls whose result may be on disk. A result's size is unknown until it has been read, so few are read at a time. */
final class DiskLookups {
    private static final int MAX_CALL_COUNT = 4096;
    private static final int MAX_READ_COUNT = 16;
    private static final int MAX_COMPLETED_BYTES = 1024 * 1024;

    /** storedResult is empty if the request has none, and null if it could not be read. */
    record Completion(ClientCall call, byte @Nullable [] storedResult) {
        int getByteCount() {
            return storedResult == null ? 0 : storedResult.length;
        }
    }

    private final ResultStore results;
    private final HeapAccount heap;
    private final Runnable onReadError;
    private final ArrayDeque<ClientCall> unstartedCalls = new ArrayDeque<>();
    private final ArrayDeque<Completion> completions = new ArrayDeque<>();
    private int readCount;
    private int completedBytes;

    DiskLookups(ResultStore results, HeapAccount heap, Runnable onReadError) {
        this.onReadError = onReadError;
        this.results = results;
        this.heap = heap;
    }

    boolean hasCapacity() {
        return unstartedCalls.size() + readCount + completions.size() < MAX_CALL_COUNT && heap.hasCapacity();
    }

    void addCall(ClientCall call) {
        heap.addBytes(call.getParkedBytes());
        unstartedCalls.add(call);
        startReads();
    }

    boolean hasCompletions() {
        return !completions.isEmpty();
    }

    Completion takeCompletion() {
        Completion completion = completions.removeFirst();
        completedBytes -= completion.getByteCount();
        heap.addBytes(-completion.call().getParkedBytes() - completion.getByteCount());
        startReads();
        return completion;
    }

    private void startReads() {
        while (!unstartedCalls.isEmpty() && readCount < MAX_READ_COUNT && completedBytes < MAX_COMPLETED_BYTES) {
            ClientCall call = unstartedCalls.removeFirst();
            readCount++;
            results.findOnDisk(
                    call.partitionHash,
                    call.requestIdHigh,
                    call.requestIdLow,
                    storedResult -> addCompletion(new Completion(call, storedResult)),
                    () -> {
                        addCompletion(new Completion(call, null));
                        onReadError.run();
                        return true;
                    });
        }
    }

    private void addCompletion(Completion completion) {
        readCount--;
        completedBytes += completion.getByteCount();
        heap.addBytes(completion.getByteCount());
        completions.add(completion);
    }
}
