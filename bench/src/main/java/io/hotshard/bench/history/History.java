package io.hotshard.bench.history;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The answered calls of a run, off-heap so that the garbage collector never visits them. One thread appends; any
 * thread can read afterwards. Call indexes have gaps where histories were joined.
 */
public final class History implements AutoCloseable {
    /** Small, because a chunk that was not reserved is cleared on the request path. */
    private static final int CHUNK_CALLS = 1024;

    private static final class Chunk {
        final MemorySegment memory;
        int callCount;

        Chunk(MemorySegment memory) {
            this.memory = memory;
        }
    }

    private final List<Arena> arenas = new ArrayList<>(List.of(Arena.ofShared()));
    private final List<Chunk> chunks = new ArrayList<>();

    private final ArrayDeque<MemorySegment> reservedMemory = new ArrayDeque<>();

    /** Allocates and touches memory in advance. The first touch of a page is slow, above all in a virtual machine. */
    public void reserveCalls(long callCount) {
        for (long remaining = callCount; remaining > 0; remaining -= CHUNK_CALLS) {
            reservedMemory.add(allocateChunkMemory());
        }
    }

    public void appendCall(CallRecord call) {
        Chunk chunk = needsChunk() ? addChunk() : chunks.getLast();
        call.writeTo(chunk.memory, (long) chunk.callCount++ * CallRecord.BYTES);
    }

    public CallRecord getCall(int callIndex) {
        long offset = (long) (callIndex % CHUNK_CALLS) * CallRecord.BYTES;
        return CallRecord.readFrom(chunks.get(callIndex / CHUNK_CALLS).memory, offset);
    }

    /** Returns whether the next call starts a chunk of memory. */
    public boolean needsChunk() {
        return chunks.isEmpty() || chunks.getLast().callCount == CHUNK_CALLS;
    }

    public long getCallCount() {
        return chunks.stream().mapToLong(chunk -> chunk.callCount).sum();
    }

    /** Returns a bound above every call index. */
    public int getIndexLimit() {
        return Math.multiplyExact(chunks.size(), CHUNK_CALLS);
    }

    public IntStream streamCallIndexes() {
        return IntStream.range(0, getIndexLimit())
                .filter(index -> index % CHUNK_CALLS < chunks.get(index / CHUNK_CALLS).callCount);
    }

    /** Moves the calls of other, and the ownership of their memory, to this history. */
    public void transferFrom(History other) {
        chunks.addAll(other.chunks);
        arenas.addAll(other.arenas);
        other.chunks.clear();
        other.arenas.clear();
    }

    public void writeTo(DataOutput output) throws IOException {
        output.writeInt(chunks.size());
        for (Chunk chunk : chunks) {
            output.writeInt(chunk.callCount);
            output.write(chunk.memory.toArray(JAVA_BYTE), 0, chunk.callCount * CallRecord.BYTES);
        }
    }

    /** Writes the calls as {@link #writeTo} does, and removes them. Their memory serves later calls. */
    public void drainTo(DataOutput output) throws IOException {
        writeTo(output);
        chunks.forEach(chunk -> reservedMemory.add(chunk.memory));
        chunks.clear();
    }

    /** Appends the calls that {@link #writeTo} wrote. */
    public void mergeFrom(DataInput input) throws IOException {
        byte[] buffer = new byte[CHUNK_CALLS * CallRecord.BYTES];
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            Chunk chunk = addChunk();
            chunk.callCount = input.readInt();
            input.readFully(buffer, 0, chunk.callCount * CallRecord.BYTES);
            chunk.memory.copyFrom(MemorySegment.ofArray(buffer));
        }
    }

    @Override
    public void close() {
        arenas.forEach(Arena::close);
        arenas.clear();
        chunks.clear();
    }

    private Chunk addChunk() {
        Chunk chunk = new Chunk(reservedMemory.isEmpty() ? allocateChunkMemory() : reservedMemory.remove());
        chunks.add(chunk);
        return chunk;
    }

    private MemorySegment allocateChunkMemory() {
        return arenas.getFirst().allocate((long) CHUNK_CALLS * CallRecord.BYTES, Long.BYTES);
    }
}
