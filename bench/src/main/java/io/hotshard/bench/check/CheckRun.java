package io.hotshard.bench.check;

import io.hotshard.api.RequestId;
import io.hotshard.bench.check.CallRecord.Phase;
import io.hotshard.bench.check.Recorder.Reply;
import io.hotshard.bench.check.RequestSource.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Records one history: a load during which the operator injects faults, then new requests, retries and final reads. */
final class CheckRun {
    private static final int WORKERS_PER_SOURCE = 6;
    private static final int RECOVERY_WORKER_COUNT = 128;
    private static final int RECOVERY_REQUESTS_PER_SOURCE = 30;
    private static final int MAX_PAUSE_NS = 20_000_000;
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);
    /** Several times the longest delay of a scheduled call. */
    private static final Duration SCHEDULED_CALL_TIMEOUT = Duration.ofSeconds(3);

    private static final Executor VIRTUAL_THREADS = Thread::startVirtualThread;

    private record Submission(
            RequestSource source, Request request, @Nullable RequestId requestId) {
        static Submission createWithNewId(RequestSource source, Request request) {
            return new Submission(
                    source, request, request.call().function().isReadOnly() ? null : RequestId.generate());
        }
    }

    private final Recorder recorder;
    private final List<RequestSource> sources;
    private final Duration recoveryTimeout;
    /** The writes that may have executed. The others are never sent again, which tests their NOT_APPLIED. */
    private final Queue<Submission> executedWrites = new ConcurrentLinkedQueue<>();

    private volatile @Nullable String livenessViolation;

    CheckRun(Recorder recorder, List<RequestSource> sources, Duration recoveryTimeout) {
        this.recorder = recorder;
        this.sources = sources;
        this.recoveryTimeout = recoveryTimeout;
    }

    /** Sends requests until isLoadOver returns true. */
    void runLoad(BooleanSupplier isLoadOver) {
        runConcurrently(sources.size() * WORKERS_PER_SOURCE, workerIndex -> {
            RequestSource source = sources.get(workerIndex / WORKERS_PER_SOURCE);
            while (!isLoadOver.getAsBoolean()) {
                submitUnderFaults(Submission.createWithNewId(source, source.generateRequest()), isLoadOver);
                LockSupport.parkNanos(ThreadLocalRandom.current().nextInt(MAX_PAUSE_NS));
            }
        });
    }

    /** Ends the history. Returns a violation if a request got no result within recoveryTimeout, and otherwise none. */
    List<String> runRecovery() throws InterruptedException {
        runConcurrently(sources.size(), sourceIndex -> {
            RequestSource source = sources.get(sourceIndex);
            for (int count = 0; count < RECOVERY_REQUESTS_PER_SOURCE; count++) {
                requireAnswer(Phase.RECOVERY, Submission.createWithNewId(source, source.generateRequest()));
            }
        });
        // These reads precede the retries, because a retry would execute a lost write again.
        requireAnswers(Phase.RECOVERY, generateFinalReads());
        requireAnswers(Phase.RECOVERY, executedWrites);
        Thread.sleep(SCHEDULED_CALL_TIMEOUT);
        requireAnswers(Phase.FINAL_READ, generateFinalReads());
        String violation = livenessViolation;
        return violation == null ? List.of() : List.of(violation);
    }

    private void submitUnderFaults(Submission submission, BooleanSupplier isLoadOver) {
        RandomGenerator random = ThreadLocalRandom.current();
        int clientIndex = random.nextInt(Recorder.CLIENT_COUNT);
        if (submission.requestId == null) {
            sendCall(Phase.LOAD, clientIndex, submission, selectTimeout());
            return;
        }
        int firstClientIndex = clientIndex;
        Queue<CallRecord> calls = new ConcurrentLinkedQueue<>();
        int duplicateCount = random.nextInt(10) == 0 ? 2 : 1;
        runConcurrently(
                duplicateCount,
                offset -> calls.add(sendCall(Phase.LOAD, firstClientIndex + offset, submission, selectTimeout())));
        while (!isLoadOver.getAsBoolean() && shouldRetry(submission.source, calls)) {
            calls.add(sendCall(Phase.LOAD, ++clientIndex, submission, selectTimeout()));
            LockSupport.parkNanos(random.nextInt(MAX_PAUSE_NS));
        }
        if (calls.stream().anyMatch(CallRecord::mayHaveExecuted)) {
            executedWrites.add(submission);
        }
    }

    private static boolean shouldRetry(RequestSource source, Collection<CallRecord> calls) {
        RandomGenerator random = ThreadLocalRandom.current();
        if (calls.stream().anyMatch(CallRecord::hasAnswer)) {
            return random.nextInt(20) == 0;
        }
        boolean isUnknown = calls.stream().anyMatch(CallRecord::mayHaveExecuted);
        return (isUnknown && !source.allowsDeferredRetries()) || random.nextBoolean();
    }

    /** Some timeouts are as short as a commit, so that errors race with execution even without a fault. */
    private static Duration selectTimeout() {
        RandomGenerator random = ThreadLocalRandom.current();
        return random.nextInt(10) == 0 ? Duration.ofMillis(random.nextInt(1, 20)) : CALL_TIMEOUT;
    }

    private void requireAnswers(Phase phase, Collection<Submission> submissions) {
        Queue<Submission> queue = new ConcurrentLinkedQueue<>(submissions);
        runConcurrently(RECOVERY_WORKER_COUNT, _ -> {
            for (Submission submission = queue.poll(); submission != null; submission = queue.poll()) {
                requireAnswer(phase, submission);
            }
        });
    }

    private void requireAnswer(Phase phase, Submission submission) {
        long startNs = System.nanoTime();
        int clientIndex = ThreadLocalRandom.current().nextInt(Recorder.CLIENT_COUNT);
        while (livenessViolation == null) {
            CallRecord call = sendCall(phase, clientIndex++, submission, CALL_TIMEOUT);
            if (call.hasAnswer()) {
                return;
            }
            if (System.nanoTime() - startNs > recoveryTimeout.toNanos()) {
                livenessViolation = "no result within " + recoveryTimeout.toSeconds() + " s after the load: " + call;
            }
            LockSupport.parkNanos(MAX_PAUSE_NS);
        }
    }

    private CallRecord sendCall(Phase phase, int clientIndex, Submission submission, Duration timeout) {
        Reply reply = recorder.sendCall(phase, clientIndex, submission.request, submission.requestId, timeout);
        if (reply.result() != null) {
            submission.source.observeResult(submission.request, reply.result());
        }
        return reply.call();
    }

    private List<Submission> generateFinalReads() {
        List<Submission> reads = new ArrayList<>();
        for (RequestSource source : sources) {
            source.generateFinalReads().forEach(read -> reads.add(Submission.createWithNewId(source, read)));
        }
        return reads;
    }

    private static void runConcurrently(int taskCount, Consumer<Integer> task) {
        IntStream.range(0, taskCount)
                .mapToObj(index -> CompletableFuture.runAsync(() -> task.accept(index), VIRTUAL_THREADS))
                .toList()
                .forEach(CompletableFuture::join);
    }
}
