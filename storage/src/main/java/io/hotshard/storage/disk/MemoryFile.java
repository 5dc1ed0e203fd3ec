package io.hotshard.storage.disk;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** The content of one {@link MemoryFileSystem} file, both in the page cache and on the device. */
final class MemoryFile {
    private static final int SECTOR_BYTES = 512;

    private sealed interface Change {}

    private record Write(int position, byte[] bytes) implements Change {}

    private record Truncation(int size) implements Change {}

    private final Content cached = new Content();
    private final Content durable = new Content();
    private final List<Change> unsyncedChanges = new ArrayList<>();

    MemoryFile(byte[] durableBytes) {
        durable.write(0, durableBytes, 0, durableBytes.length);
        dropCache();
    }

    int getSize() {
        return cached.size;
    }

    byte[] copyBytes() {
        return Arrays.copyOf(cached.bytes, cached.size);
    }

    void read(int position, ByteBuffer destination) {
        destination.put(cached.bytes, position, destination.remaining());
    }

    void write(int position, ByteBuffer source) {
        byte[] bytes = new byte[source.remaining()];
        source.get(bytes);
        addChange(new Write(position, bytes));
    }

    void truncate(int size) {
        addChange(new Truncation(size));
    }

    void sync() {
        unsyncedChanges.forEach(durable::apply);
        unsyncedChanges.clear();
    }

    /** Persists a random part of the unsynced changes and forgets the rest, which stay visible in the cache. */
    void syncPartially(RandomGenerator random) {
        // Losing everything and losing nothing are as likely as a mixture.
        double survivalProbability = Math.clamp(random.nextDouble(-0.5, 1.5), 0, 1);
        for (Change change : unsyncedChanges) {
            if (change instanceof Write write) {
                persistSomeSectors(write, survivalProbability, random);
            } else if (random.nextDouble() < survivalProbability) {
                durable.apply(change);
            }
        }
        unsyncedChanges.clear();
    }

    void dropCache() {
        cached.truncate(0);
        cached.write(0, durable.bytes, 0, durable.size);
    }

    void flipBit(long bitIndex) {
        cached.flipBit(bitIndex);
        durable.flipBit(bitIndex);
    }

    private void addChange(Change change) {
        cached.apply(change);
        unsyncedChanges.add(change);
    }

    private void persistSomeSectors(Write write, double survivalProbability, RandomGenerator random) {
        int offset = 0;
        while (offset < write.bytes.length) {
            int position = write.position + offset;
            int length = Math.min(SECTOR_BYTES - position % SECTOR_BYTES, write.bytes.length - offset);
            if (random.nextDouble() < survivalProbability) {
                boolean torn = random.nextDouble() > survivalProbability && random.nextBoolean();
                durable.write(position, write.bytes, offset, torn ? random.nextInt(length) : length);
            }
            offset += length;
        }
    }

    /** A growable byte array. The bytes beyond size are zero. */
    private static final class Content {
        private byte[] bytes = new byte[0];
        private int size;

        void apply(Change change) {
            switch (change) {
                case Write write -> write(write.position, write.bytes, 0, write.bytes.length);
                case Truncation truncation -> truncate(truncation.size);
            }
        }

        void write(int position, byte[] source, int offset, int length) {
            int end = position + length;
            if (end > bytes.length) {
                bytes = Arrays.copyOf(bytes, Math.max(end, 2 * bytes.length));
            }
            System.arraycopy(source, offset, bytes, position, length);
            size = Math.max(size, end);
        }

        void truncate(int newSize) {
            if (newSize < size) {
                Arrays.fill(bytes, newSize, size, (byte) 0);
                size = newSize;
            }
        }

        void flipBit(long bitIndex) {
            if (bitIndex / Byte.SIZE < size) {
                bytes[(int) (bitIndex / Byte.SIZE)] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            }
        }
    }
}
