package io.hotshard.server.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Catalog;
import io.hotshard.client.net.SystemClock;
import io.hotshard.cluster.ShardEnvironment;
import io.hotshard.cluster.ShardOptions;
import io.hotshard.cluster.ShardReplica;
import io.hotshard.cluster.node.ReplicaLifecycle;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.RangeMap;
import io.hotshard.replication.ReplicaSupersededException;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.LocalFileSystem;
import io.hotshard.ticketing.TicketingApplication;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
final class LoopReplicaDriverTest {
    private final NodeLoop loop = NodeLoop.startLoop("test-loop");
    private final AtomicInteger openCount = new AtomicInteger();
    private final AtomicInteger remainingOpenFailures = new AtomicInteger();
    private final CompletableFuture<String> fatalError = new CompletableFuture<>();
    private volatile Disk disk;
    private ReplicaLifecycle lifecycle;

    @BeforeEach
    void startReplica(@TempDir Path directory) throws Exception {
        LocalFileSystem files = new LocalFileSystem(directory);
        ShardReplica.format(files, List.of(0));
        LoopReplicaDriver driver = new LoopReplicaDriver(
                "test", loop, files, (environment, opener) -> opener.openReplica(environment), fatalError);
        lifecycle = new ReplicaLifecycle(
                0,
                driver,
                SystemClock.INSTANCE,
                200,
                newDisk -> new ShardEnvironment((_, _) -> true, newDisk, SystemClock.INSTANCE, new SplittableRandom()),
                this::openReplica);
        driver.attachReplica(lifecycle);
        driver.executeTask(lifecycle::startReplica);
        waitUntilServing(1);
    }

    @AfterEach
    void stopReplica() {
        CompletableFuture<Void> stopped = new CompletableFuture<>();
        loop.execute(() -> lifecycle.stopReplica(() -> stopped.complete(null)));
        stopped.join();
        loop.stopLoop();
    }

    @Test
    void reopensAfterDiskFailureAndRunsNoLaterTask() throws InterruptedException {
        AtomicBoolean laterWorkRan = new AtomicBoolean();
        remainingOpenFailures.set(2);
        Node.submitAction(lifecycle, replica -> {
                    disk.submit(
                            Disk.Queue.LOG,
                            _ -> {
                                throw new IOException("No space left on device");
                            },
                            _ -> laterWorkRan.set(true));
                    disk.submit(Disk.Queue.LOG, _ -> laterWorkRan.getAndSet(true), _ -> {});
                    return replica;
                })
                .join();
        waitUntilServing(2);
        assertEquals(false, laterWorkRan.get());
        assertEquals(-1, remainingOpenFailures.get());
    }

    @Test
    void reopensAfterExceptionOnItsThread() throws InterruptedException {
        assertThrows(
                CompletionException.class,
                () -> Node.submitAction(lifecycle, _ -> {
                            throw new IllegalStateException("violated invariant");
                        })
                        .join());
        waitUntilServing(2);
        assertEquals(2, openCount.get());
    }

    @Test
    void stopsTheProcessWhenTheReplicaIsSuperseded() {
        CompletableFuture<?> action = Node.submitAction(lifecycle, _ -> {
            throw new ReplicaSupersededException(0, 0);
        });
        assertEquals(new ReplicaSupersededException(0, 0).getMessage(), fatalError.join());
        CompletionException error = assertThrows(CompletionException.class, action::join);
        assertTrue(error.getMessage().contains("superseded"), error.getMessage());
    }

    @Test
    void interruptsNoDiskTaskWhenItStops() {
        Semaphore taskStarted = new Semaphore(0);
        Semaphore stopRequested = new Semaphore(0);
        CompletableFuture<Boolean> interrupted = new CompletableFuture<>();
        ThreadDisk threadDisk =
                new ThreadDisk(disk.getFileSystem(), "test", Runnable::run, interrupted::completeExceptionally);
        threadDisk.submit(
                Disk.Queue.LOG,
                _ -> {
                    taskStarted.release();
                    stopRequested.acquireUninterruptibly();
                    return interrupted.complete(Thread.currentThread().isInterrupted());
                },
                _ -> {});
        taskStarted.acquireUninterruptibly();
        threadDisk.stopTasks();
        stopRequested.release();
        assertEquals(false, interrupted.join());
    }

    private ShardReplica openReplica(ShardEnvironment environment) throws IOException {
        if (remainingOpenFailures.getAndDecrement() > 0) {
            throw new IOException("No space left on device");
        }
        disk = environment.disk();
        openCount.incrementAndGet();
        return ShardReplica.open(
                0,
                0,
                new Directory(1, List.of("localhost:1"), List.of(List.of(0)), RangeMap.divideEqually(1)),
                new Catalog(new TicketingApplication()),
                ShardOptions.createDefault(System.currentTimeMillis(), Long.MAX_VALUE),
                environment);
    }

    private void waitUntilServing(int expectedOpenCount) throws InterruptedException {
        while (openCount.get() < expectedOpenCount
                || !Node.submitAction(lifecycle, replica -> replica.getStatus().serving())
                        .exceptionally(_ -> false)
                        .join()) {
            Thread.sleep(5);
        }
    }
}
