package io.hotshard.protocol;

/** One user's part of a memory limit that several share. A refused user tries again later. */
public interface MemoryLease {
    MemoryLease UNLIMITED = new MemoryLease() {
        @Override
        public boolean tryAcquireBytes(long byteCount) {
            return true;
        }

        @Override
        public void releaseBytes(long byteCount) {}
    };

    /** Charges byteCount, unless the limit is reached. It admits any size once all users have released their bytes. */
    boolean tryAcquireBytes(long byteCount);

    void releaseBytes(long byteCount);
}
