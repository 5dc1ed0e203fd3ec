package io.hotshard.cluster.archive;

import io.hotshard.cluster.archive.ArchiveWorker.SupersededException;
import io.hotshard.cluster.backup.BackupEnvironment;
import io.hotshard.cluster.backup.ShardClient;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;

/** Retries a worker's writes, and makes room for them. One thread at a time. */
final class StreamWriter {
    /** Longer than the interval in which a worker that is still active writes. */
    private static final long RECLAIM_INTERVAL_NS = 5_000_000_000L;

    @FunctionalInterface
    interface SpaceReclaimer {
        /** hasTimedOut tells whether the write has failed for the whole timeout. */
        void reclaimSpace(boolean hasTimedOut) throws IOException;
    }

    private enum Outcome {
        CREATED,
        EXISTS,
        LACKS_PREDECESSOR
    }

    private final ArchiveStream stream;
    private final BackupEnvironment environment;
    private final ShardClient client;
    private final SpaceReclaimer reclaimer;

    StreamWriter(ArchiveStream stream, BackupEnvironment environment, ShardClient client, SpaceReclaimer reclaimer) {
        this.stream = stream;
        this.environment = environment;
        this.client = client;
        this.reclaimer = reclaimer;
    }

    /** An object must follow its predecessor, which an emptied or unmounted store lacks. */
    void writeLogObject(long sequence, byte[] content) throws IOException {
        String name = stream.getLogName(sequence);
        Outcome outcome = retryWrite("the archive", () -> {
            if (sequence > 0 && stream.objects().store().readObject(stream.getLogName(sequence - 1), 0, 1) == null) {
                return Outcome.LACKS_PREDECESSOR;
            }
            return stream.objects().createObject(name, content) ? Outcome.CREATED : Outcome.EXISTS;
        });
        if (outcome != Outcome.CREATED) {
            throw new SupersededException(
                    outcome == Outcome.EXISTS
                            ? "another worker has written object=" + name
                            : "the predecessor of object=" + name + " has disappeared");
        }
    }

    /** Stores report a lack of space in many ways, so any lasting failure counts as one. */
    <T> T retryWrite(String subject, ShardClient.Attempt<T> attempt) throws IOException {
        long startNs = environment.getMonotonicNs();
        AtomicLong nextReclaimNs = new AtomicLong(startNs + RECLAIM_INTERVAL_NS);
        return client.retryUntilTimeout(subject, () -> {
            try {
                return attempt.run();
            } catch (IOException e) {
                boolean hasTimedOut = environment.getMonotonicNs() - startNs >= client.getTimeoutNs();
                if (hasTimedOut || environment.getMonotonicNs() >= nextReclaimNs.get()) {
                    nextReclaimNs.set(environment.getMonotonicNs() + RECLAIM_INTERVAL_NS);
                    reclaimer.reclaimSpace(hasTimedOut);
                }
                throw e;
            }
        });
    }
}
