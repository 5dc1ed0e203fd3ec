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

    private final Content cached = new Content(List.of());
    private final Content durable = new Content(cached.pages);
    private final List<Change> unsyncedChanges = new ArrayList<>();

    MemoryFile(byte[] durableBytes) {
        durable.write(0, durableBytes, 0, durableBytes.length);
        dropCache();
    }

    int getSize() {
        return cached.size;
    }

    byte[] copyBytes() {
        byte[] bytes = new byte[cached.size];
        cached.read(0, ByteBuffer.wrap(bytes));
        return bytes;
    }

    void read(int position, ByteBuffer destination) {
        cached.read(position, destination);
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
        cached.pages.clear();
        cached.pages.addAll(durable.pages);
        cached.size = durable.size;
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

    /**
     * A growable byte array. The bytes beyond size are zero. Pages are immutable and shared, so that zero-filled ranges
     * take no memory and synced data is stored once: a simulation can have thousands of logs.
     */
    private static final class Content {
        private static final int PAGE_BYTES = 4096;
        private static final byte[] ZERO_PAGE = new byte[PAGE_BYTES];

        private final List<byte[]> pages = new ArrayList<>();
        private final List<byte[]> sharablePages;
        private int size;

        /** A written page is replaced by the element of sharablePages with the same index, if they are equal. */
        Content(List<byte[]> sharablePages) {
            this.sharablePages = sharablePages;
        }

        void apply(Change change) {
            switch (change) {
                case Write write -> write(write.position, write.bytes, 0, write.bytes.length);
                case Truncation truncation -> truncate(truncation.size);
            }
        }

        void read(int position, ByteBuffer destination) {
            for (int start = position; destination.hasRemaining(); ) {
                int byteCount = Math.min(destination.remaining(), PAGE_BYTES - start % PAGE_BYTES);
                destination.put(getPage(pages, start / PAGE_BYTES), start % PAGE_BYTES, byteCount);
                start += byteCount;
            }
        }

        void write(int position, byte[] source, int offset, int length) {
            int end = position + length;
            for (int start = position; start < end; ) {
                int byteCount = Math.min(end - start, PAGE_BYTES - start % PAGE_BYTES);
                byte[] page = getPage(pages, start / PAGE_BYTES).clone();
                System.arraycopy(source, offset + start - position, page, start % PAGE_BYTES, byteCount);
                setPage(start / PAGE_BYTES, page);
                start += byteCount;
            }
            size = Math.max(size, end);
        }

        void truncate(int newSize) {
            if (newSize < size) {
                write(newSize, ZERO_PAGE, 0, PAGE_BYTES - newSize % PAGE_BYTES);
                pages.subList(newSize / PAGE_BYTES + 1, pages.size()).clear();
                size = newSize;
            }
        }

        void flipBit(long bitIndex) {
            if (bitIndex / Byte.SIZE < size) {
                int position = (int) (bitIndex / Byte.SIZE);
                byte[] value = new byte[1];
                read(position, ByteBuffer.wrap(value));
                value[0] ^= (byte) (1 << (bitIndex % Byte.SIZE));
                write(position, value, 0, 1);
            }
        }

        private void setPage(int pageIndex, byte[] page) {
            while (pages.size() <= pageIndex) {
                pages.add(ZERO_PAGE);
            }
            byte[] sharablePage = Arrays.equals(page, ZERO_PAGE) ? ZERO_PAGE : getPage(sharablePages, pageIndex);
            pages.set(pageIndex, Arrays.equals(page, sharablePage) ? sharablePage : page);
        }

        private static byte[] getPage(List<byte[]> pages, int pageIndex) {
            return pageIndex < pages.size() ? pages.get(pageIndex) : ZERO_PAGE;
        }
    }
}
