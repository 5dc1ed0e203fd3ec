package io.hotshard.cluster.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.hotshard.api.Catalog;
import io.hotshard.api.codec.UnsupportedFormatException;
import io.hotshard.cluster.ShardEnvironment;
import io.hotshard.cluster.ShardOptions;
import io.hotshard.cluster.ShardReplica;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.protocol.Clock;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.RangeMap;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.disk.ManualDisk;
import io.hotshard.storage.disk.MemoryFileSystem;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Is the driver of one replica, and runs each of its blocking steps and timers on request. */
final class ReplicaLifecycleTest implements ReplicaDriver, Clock {
    private final MemoryFileSystem files = new MemoryFileSystem(1);
    private final Queue<Supplier<Runnable>> blockingWork = new ArrayDeque<>();
    private final Queue<Runnable> timers = new ArrayDeque<>();
    private final List<Long> timerDelaysMs = new ArrayList<>();
    private final List<String> events = new ArrayList<>();
    private final ReplicaLifecycle lifecycle = new ReplicaLifecycle(
            0,
            this,
            this,
            200,
            disk -> new ShardEnvironment((_, _) -> true, disk, this, new SplittableRandom(1)),
            this::loadReplica);

    private RuntimeException openFailure;
    private long nowNs;

    @AfterEach
    void freeReplica() {
        requestStop();
        finishBlockingWork();
    }

    @Test
    void closesReplicaThatWasStoppedWhileOpening() {
        lifecycle.startReplica();
        requestStop();
        assertEquals(List.of(), events);

        finishBlockingWork();

        assertEquals(List.of("open", "stopDisk", "close", "stopped"), events);
    }

    @Test
    void reopensNoReplicaThatWasStoppedWhileClosing() {
        startReplica();
        failReplica();
        assertFalse(lifecycle.deliverInput(_ -> events.add("input")));
        requestStop();

        finishBlockingWork();

        assertEquals(List.of("open", "stopDisk", "reportFailure", "close", "stopped"), events);
        assertEquals(List.of(), timerDelaysMs);
    }

    @Test
    void ignoresTimerOfBackoffThatWasStopped() {
        openFailure = new IllegalStateException("injected failure");
        startReplica();
        requestStop();
        startReplica();

        timers.remove().run();
        assertEquals(ReplicaState.BACKING_OFF, lifecycle.getState());

        requestStop();
        timers.remove().run();
        assertEquals(ReplicaState.STOPPED, lifecycle.getState());
    }

    @Test
    void doublesDelayUntilReplicaHasRunStably() {
        startReplica();
        for (long uptimeSeconds : List.of(0, 0, 29, 31)) {
            nowNs += TimeUnit.SECONDS.toNanos(uptimeSeconds);
            failReplica();
            finishBlockingWork();
            timers.remove().run();
            finishBlockingWork();
        }

        assertEquals(List.of(100L, 200L, 400L, 100L), timerDelaysMs);
    }

    @Test
    void stopsProcessIfFilesHaveUnsupportedFormat() {
        openFailure = assertThrows(
                UnsupportedFormatException.class, () -> UnsupportedFormatException.checkVersion("log", 2, 1, 1));

        startReplica();

        assertEquals(List.of("open", "stopProcess"), events);
        assertEquals(ReplicaState.STOPPED, lifecycle.getState());
    }

    private void startReplica() {
        lifecycle.startReplica();
        finishBlockingWork();
    }

    private void requestStop() {
        lifecycle.stopReplica(() -> events.add("stopped"));
    }

    private void failReplica() {
        lifecycle.deliverInput(_ -> {
            throw new IllegalStateException("injected failure");
        });
    }

    private void finishBlockingWork() {
        while (!blockingWork.isEmpty()) {
            blockingWork.remove().get().run();
        }
    }

    private ShardReplica loadReplica(ShardEnvironment environment) throws IOException {
        if (openFailure != null) {
            throw openFailure;
        }
        Directory directory = new Directory(1, List.of("localhost:1"), List.of(List.of(0)), RangeMap.divideEqually(1));
        return ShardReplica.open(
                0,
                0,
                directory,
                new Catalog(new DirectoryShard()),
                ShardOptions.createDefault(0, Long.MAX_VALUE),
                environment);
    }

    @Override
    public long getMonotonicNs() {
        return nowNs;
    }

    @Override
    public long getWallTimeMs() {
        return TimeUnit.NANOSECONDS.toMillis(nowNs);
    }

    @Override
    public void attachReplica(ReplicaLifecycle replica) {}

    @Override
    public void detachReplica() {}

    @Override
    public boolean isCurrentThread() {
        return true;
    }

    @Override
    public void executeTask(Runnable task) {
        task.run();
    }

    @Override
    public void executeBeforePoll(Runnable task) {
        task.run();
    }

    @Override
    public void scheduleTask(long delayMs, Runnable task) {
        timerDelaysMs.add(delayMs);
        timers.add(task);
    }

    @Override
    public void requestPoll() {}

    @Override
    public void runBlocking(String purpose, Supplier<Runnable> work) {
        blockingWork.add(work);
    }

    @Override
    public FileSystem getFiles() {
        return files;
    }

    @Override
    public Disk startDisk() {
        return new ManualDisk(files);
    }

    @Override
    public void stopDisk() {
        events.add("stopDisk");
    }

    @Override
    public ShardReplica openReplica(ShardEnvironment environment, Opener opener) throws IOException {
        events.add("open");
        return opener.openReplica(environment);
    }

    @Override
    public void closeReplica(ShardReplica replica) {
        events.add("close");
        replica.close();
    }

    @Override
    public void haltIfFatal(Throwable cause) {}

    @Override
    public void reportFailure(String message, Throwable cause) {
        events.add("reportFailure");
    }

    @Override
    public void stopProcess(String message, Throwable cause) {
        events.add("stopProcess");
    }
}
