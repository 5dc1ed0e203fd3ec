package io.hotshard.testkit;

import io.hotshard.cluster.ShardReplica;
import io.hotshard.cluster.ShardStatus;
import io.hotshard.cluster.node.ReplicaLifecycle;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.MemoryFileSystem;
import io.hotshard.testkit.DiskImage.ReplicaImage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One replica's files on one machine, which outlast its processes, and a scenario's access to the running replica. */
final class ReplicaHost {
    private static final int MAX_DISK_DELAY_MS = 1000;

    private final SimulatedCluster cluster;
    private final SimulatedNode node;
    private final int shardId;

    private final SplittableRandom random;
    private final MemoryFileSystem files;
    private final SplittableRandom diskRandom;

    /** Null unless the running process hosts the replica. */
    private @Nullable SimulatedReplicaDriver driver;

    private final List<Runnable> hungDiskSteps = new ArrayList<>();
    private boolean fsyncHung;
    private long readDelayNs;
    private double diskSlowdown = 1;
    private boolean everCorrupted;
    private boolean openable = true;
    private int openCount;
    /** The highest index that these files have stored. A restored image brings its own. */
    private long maxDurableIndex;

    ReplicaHost(SimulatedCluster cluster, SimulatedNode node, int shardId, SplittableRandom random) {
        this.cluster = cluster;
        this.node = node;
        this.shardId = shardId;
        this.random = random;
        files = new MemoryFileSystem(random.nextLong());
        diskRandom = random.split();
    }

    void formatAsInitialVoter() {
        try {
            ShardReplica.format(
                    files, cluster.getInitialState().getShard(shardId).getDataNodeIds());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    SimulatedNode getNode() {
        return node;
    }

    int getShardId() {
        return shardId;
    }

    MemoryFileSystem getFiles() {
        return files;
    }

    int getOpenCount() {
        return openCount;
    }

    @Nullable
    ShardReplica findReplica() {
        return driver == null ? null : driver.getLifecycle().findReplica();
    }

    @Nullable
    ShardStatus findStatus() {
        ShardReplica replica = findReplica();
        return replica == null ? null : replica.getStatus();
    }

    /** Adds delayNs to each step of a task in the READ queue. */
    void setReadDelayNs(long delayNs) {
        readDelayNs = delayNs;
    }

    long getAddedDelayNs(Disk.Queue queue) {
        return queue == Disk.Queue.READ ? readDelayNs : 0;
    }

    /** While hung is true, no task of a queue that writes makes progress. */
    void setFsyncHung(boolean hung) {
        fsyncHung = hung;
        while (!hung && !hungDiskSteps.isEmpty()) {
            node.execute(hungDiskSteps.removeFirst());
        }
    }

    /** Executes a step of a task in queue, at once or after a hung fsync. */
    void executeDiskStep(Disk.Queue queue, Runnable step) {
        if (fsyncHung && queue != Disk.Queue.READ) {
            hungDiskSteps.add(step);
        } else {
            node.execute(step);
        }
    }

    void setDiskSlowdown(double factor) {
        diskSlowdown = factor;
    }

    long drawDiskDelayNs() {
        double maxDelayMs =
                Math.min(MAX_DISK_DELAY_MS, diskSlowdown * cluster.getOptions().maxDiskDelayMs());
        return EventQueue.drawDurationNs(diskRandom, maxDelayMs / 50, maxDelayMs);
    }

    /** Makes all reads of the existing files whose names start with namePrefix fail. */
    void failReads(String namePrefix) throws IOException {
        for (String name : files.listFiles()) {
            if (name.startsWith(namePrefix)) {
                files.failReads(name);
            }
        }
    }

    /** Flips one bit in every intervalBytes bytes of a file. */
    void flipBits(String name, int intervalBytes) throws IOException {
        everCorrupted = true;
        int sizeBytes = Objects.requireNonNull(files.copyFiles().get(name)).length;
        for (long offset = intervalBytes; offset < sizeBytes; offset += intervalBytes) {
            files.flipBit(name, offset * Byte.SIZE);
        }
    }

    void flipRandomBit() {
        everCorrupted = true;
        files.flipRandomBit();
    }

    ReplicaImage copyFiles() {
        // An image also has the entries that are not synced yet.
        ShardReplica replica = findReplica();
        long lastIndex = replica == null || replica.isArbiter()
                ? 0
                : replica.getStatus().replica().lastIndex();
        return new ReplicaImage(files.copyFiles(), everCorrupted, Math.max(maxDurableIndex, lastIndex));
    }

    void restoreFiles(ReplicaImage image) {
        everCorrupted |= image.corrupted();
        files.restoreFiles(image.files());
        maxDurableIndex = image.maxDurableIndex();
    }

    void recordDurableIndex(long index) {
        maxDurableIndex = Math.max(maxDurableIndex, index);
    }

    long getMaxDurableIndex() {
        return maxDurableIndex;
    }

    boolean wasEverCorrupted() {
        return everCorrupted;
    }

    SplittableRandom splitRandom() {
        return random.split();
    }

    SimulatedReplicaDriver createDriver(SimulatedProcess process) {
        driver = new SimulatedReplicaDriver(cluster, process, this);
        return driver;
    }

    void removeDriver() {
        driver = null;
    }

    /** Frees the replica's memory, because its process has ended. */
    void discardReplica() {
        if (driver != null) {
            driver.detachReplica();
        }
    }

    void countOpening() {
        openCount++;
    }

    boolean isOpenable() {
        return openable && node.allowsRestarts();
    }

    /** Returns whether the replica is closed, and its process will try to open it. */
    boolean isReopening() {
        return driver != null
                && isOpenable()
                && switch (driver.getLifecycle().getState()) {
                    case OPENING, CLOSING_TO_REOPEN, BACKING_OFF -> true;
                    case OPEN, OPENING_TO_STOP, CLOSING_TO_STOP, STOPPED -> false;
                };
    }

    /** Closes the replica and makes every later opening fail, as a lack of memory would. */
    void preventOpening() {
        openable = false;
        closeReplica();
    }

    /** Opens the replica without delay, if the process runs and any agent of it wants the replica. */
    void openReplica() {
        if (driver == null && node.isRunning() && !cluster.getOptions().runsAgents()) {
            node.getRuntime().addReplica(shardId, false);
        }
        changeStateNow(ReplicaLifecycle::startReplica);
    }

    /** Does what {@link ReplicaLifecycle#abandonIncompleteReplica} does, without delay. */
    void abandonReplica() {
        changeStateNow(ReplicaLifecycle::abandonIncompleteReplica);
        openReplica();
    }

    /** Closes the replica without delay, until {@link #openReplica} or a restart of the process. */
    void closeReplica() {
        changeStateNow(lifecycle -> lifecycle.stopReplica(() -> {}));
    }

    /** Passes the replica to input and then polls it, unless it is closed. */
    void deliverInput(Consumer<ShardReplica> input) {
        if (driver != null) {
            driver.getLifecycle().deliverInput(input);
        }
    }

    void requestPoll() {
        if (driver != null) {
            driver.requestPoll();
        }
    }

    @Override
    public String toString() {
        return "shard " + shardId + " on " + node;
    }

    private void changeStateNow(Consumer<ReplicaLifecycle> change) {
        finishBlockingWork();
        if (driver != null) {
            change.accept(driver.getLifecycle());
        }
        finishBlockingWork();
    }

    private void finishBlockingWork() {
        if (driver != null) {
            driver.finishBlockingWork();
        }
    }
}
