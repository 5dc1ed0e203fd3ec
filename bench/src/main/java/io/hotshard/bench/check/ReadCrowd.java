package io.hotshard.bench.check;

import static io.hotshard.bench.check.Tasks.runConcurrently;

import io.hotshard.bench.check.CallRecord.Phase;
import io.hotshard.bench.check.RequestSource.Request;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Repeats and watches a read whose rows other workers are writing, so that clients and nodes merge it. */
record ReadCrowd(Recorder recorder, RequestSource source, BooleanSupplier isLoadOver) {
    private static final int WATCH_WORKER_COUNT = 2;
    private static final int MAX_WATCH_DURATION_MS = 1_000;
    /** About the time of one read, so that some reads of a burst arrive while another is in flight. */
    private static final int MAX_STAGGER_NS = 3_000_000;

    private static final int PAUSE_NS = 20_000_000;
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

    void runWorkers() {
        runConcurrently(WATCH_WORKER_COUNT + 1, index -> repeatAction(index == 0 ? this::sendBurst : this::watchRead));
    }

    private void repeatAction(Consumer<Request> action) {
        while (!isLoadOver.getAsBoolean()) {
            source.findContendedRead().ifPresent(action);
            LockSupport.parkNanos(PAUSE_NS);
        }
    }

    private void sendBurst(Request read) {
        int clientIndex = selectClientIndex();
        runConcurrently(source.getReadBurstSize(), _ -> {
            LockSupport.parkNanos(ThreadLocalRandom.current().nextInt(MAX_STAGGER_NS));
            recorder.sendCall(Phase.LOAD, clientIndex, Submission.createWithNewId(source, read), CALL_TIMEOUT);
        });
    }

    private void watchRead(Request read) {
        Duration duration = Duration.ofMillis(ThreadLocalRandom.current().nextInt(MAX_WATCH_DURATION_MS));
        recorder.recordWatch(selectClientIndex(), read, duration);
    }

    private int selectClientIndex() {
        return ThreadLocalRandom.current().nextInt(recorder.getClientCount());
    }
}
