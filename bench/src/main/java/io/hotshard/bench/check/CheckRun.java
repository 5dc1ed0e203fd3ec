package io.hotshard.bench.check;

import static io.hotshard.bench.check.Tasks.runConcurrently;

import io.hotshard.bench.check.CallRecord.Phase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Records one history: a load during which the operator injects faults, then new requests, retries and final reads. */
final class CheckRun {
    private static final int RECOVERY_WORKER_COUNT = 128;
    private static final int RECOVERY_REQUESTS_PER_SOURCE = 30;
    private static final int WRITES_PER_INVALID_CALL = 30;
    private static final int MAX_PAUSE_NS = 20_000_000;
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);
    /** Several times the longest delay of a scheduled call. */
    private static final Duration SCHEDULED_CALL_TIMEOUT = Duration.ofSeconds(3);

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
        List<RequestSource> workerSources = sources.stream()
                .flatMap(source -> Collections.nCopies(source.getWorkerCount(), source).stream())
                .toList();
        runConcurrently(workerSources.size() + sources.size(), index -> {
            if (index < sources.size()) {
                new ReadCrowd(recorder, sources.get(index), isLoadOver).runWorkers();
            } else {
                runWorker(workerSources.get(index - sources.size()), isLoadOver);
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

    private void runWorker(RequestSource source, BooleanSupplier isLoadOver) {
        RandomGenerator random = ThreadLocalRandom.current();
        Submission answeredWrite = null;
        while (!isLoadOver.getAsBoolean()) {
            Submission submission = Submission.createWithNewId(source, source.generateRequest());
            if (submission.requestId() == null) {
                recorder.sendCall(Phase.LOAD, selectClientIndex(), submission, selectTimeout());
            } else {
                if (random.nextInt(WRITES_PER_INVALID_CALL) == 0) {
                    sendInvalidCopy(submission, answeredWrite);
                }
                answeredWrite = submitWrite(submission, isLoadOver) ? submission : answeredWrite;
            }
            LockSupport.parkNanos(random.nextInt(MAX_PAUSE_NS));
        }
    }

    private void sendInvalidCopy(Submission write, @Nullable Submission answeredWrite) {
        Submission conflict = answeredWrite == null ? null : write.createConflictingCopy(answeredWrite);
        Submission invalid = conflict != null ? conflict : write.createInvalidCopy(ThreadLocalRandom.current());
        recorder.sendCall(Phase.LOAD, selectClientIndex(), invalid, CALL_TIMEOUT);
    }

    /** Returns whether a call got an answer. */
    private boolean submitWrite(Submission submission, BooleanSupplier isLoadOver) {
        RandomGenerator random = ThreadLocalRandom.current();
        int firstClientIndex = selectClientIndex();
        int clientIndex = firstClientIndex;
        Queue<CallRecord> calls = new ConcurrentLinkedQueue<>();
        int duplicateCount = random.nextInt(10) == 0 ? 2 : 1;
        runConcurrently(
                duplicateCount,
                offset -> calls.add(
                        recorder.sendCall(Phase.LOAD, firstClientIndex + offset, submission, selectTimeout())));
        while (!isLoadOver.getAsBoolean() && shouldRetry(submission.source(), calls)) {
            calls.add(recorder.sendCall(Phase.LOAD, ++clientIndex, submission, selectTimeout()));
            LockSupport.parkNanos(random.nextInt(MAX_PAUSE_NS));
        }
        if (calls.stream().anyMatch(CallRecord::mayHaveExecuted)) {
            executedWrites.add(submission);
        }
        return calls.stream().anyMatch(CallRecord::hasAnswer);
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
        int clientIndex = selectClientIndex();
        while (livenessViolation == null) {
            CallRecord call = recorder.sendCall(phase, clientIndex++, submission, CALL_TIMEOUT);
            if (call.hasAnswer()) {
                return;
            }
            if (System.nanoTime() - startNs > recoveryTimeout.toNanos()) {
                livenessViolation = "no result within " + recoveryTimeout.toSeconds() + " s after the load: " + call;
            }
            LockSupport.parkNanos(MAX_PAUSE_NS);
        }
    }

    private int selectClientIndex() {
        return ThreadLocalRandom.current().nextInt(recorder.getClientCount());
    }

    private List<Submission> generateFinalReads() {
        List<Submission> reads = new ArrayList<>();
        for (RequestSource source : sources) {
            source.generateFinalReads().forEach(read -> reads.add(Submission.createWithNewId(source, read)));
        }
        return reads;
    }
}
