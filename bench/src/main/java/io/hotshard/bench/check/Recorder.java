package io.hotshard.bench.check;

import io.hotshard.api.Call;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Result;
import io.hotshard.bench.check.CallRecord.Phase;
import io.hotshard.bench.check.Caller.Transport;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import io.hotshard.client.core.ClientOptions;
import io.hotshard.protocol.json.RecordJson;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** Sends calls through independent clients, each with its own connections and routes, and records them. Thread-safe. */
final class Recorder implements AutoCloseable {
    private static final int JAVA_CLIENT_COUNT = 5;
    private static final int HTTP_CLIENT_COUNT = 2;

    private final List<Caller> callers = new ArrayList<>();
    private final List<Caller> wrongTokenCallers = new ArrayList<>();
    private final HistoryFile history;
    private final long originNs = System.nanoTime();
    private final AtomicLong lastWatchId = new AtomicLong();
    private final LongAdder answerCount = new LongAdder();
    private final LongAdder errorCount = new LongAdder();

    Recorder(ClusterFile cluster, Set<Transport> transports, HistoryFile history) {
        this.history = history;
        ClusterFile wrongTokenCluster = new ClusterFile("wrong-token", null, cluster.caCertificate(), cluster.nodes());
        if (transports.contains(Transport.JAVA)) {
            HotshardClient firstClient = HotshardClient.connect(cluster);
            callers.add(new JavaCaller(firstClient));
            for (int count = 1; count < JAVA_CLIENT_COUNT; count++) {
                callers.add(new JavaCaller(HotshardClient.connect(cluster)));
            }
            wrongTokenCallers.add(new JavaCaller(
                    HotshardClient.create(wrongTokenCluster, ClientOptions.DEFAULT, firstClient.getEventLoop())));
        }
        if (transports.contains(Transport.HTTP)) {
            for (int count = 0; count < HTTP_CLIENT_COUNT; count++) {
                callers.add(new HttpCaller(cluster));
            }
            wrongTokenCallers.add(new HttpCaller(wrongTokenCluster));
        }
    }

    int getClientCount() {
        return callers.size();
    }

    /** Blocks until the call ends. clientIndex wraps around, so that a retry only has to increment it. */
    CallRecord sendCall(Phase phase, int clientIndex, Submission submission, Duration timeout) {
        List<Caller> candidates = submission.expectedError() == ErrorCode.UNAUTHENTICATED ? wrongTokenCallers : callers;
        Caller caller = candidates.get(clientIndex % candidates.size());
        Call<?, ?> call = submission.request().call();
        Result<?> result = null;
        HotshardException error = null;
        long startNs = System.nanoTime() - originNs;
        try {
            result = caller.sendCall(call, submission.requestId(), timeout);
        } catch (HotshardException e) {
            error = e;
        }
        long endNs = System.nanoTime() - originNs;
        CallRecord callRecord = new CallRecord(
                phase,
                submission.request().groupId(),
                clientIndex % candidates.size(),
                caller.getTransport(),
                Objects.toString(submission.requestId(), null),
                call.function().getName(),
                RecordJson.toTree(call.arguments()),
                submission.expectedError(),
                startNs,
                endNs,
                result == null ? null : RecordJson.toTree(result),
                error == null
                        ? null
                        : new CallRecord.Failure(
                                error.getErrorCode(), error.getOutcome(), String.valueOf(error.getMessage())),
                null);
        history.appendCall(callRecord);
        (callRecord.hasAnswer() ? answerCount : errorCount).increment();
        if (result != null) {
            submission.source().observeResult(submission.request(), result);
        }
        return callRecord;
    }

    /** Watches read for duration, and records each result. */
    void recordWatch(int clientIndex, RequestSource.Request read, Duration duration) {
        Caller caller = callers.get(clientIndex);
        Call<?, ?> call = read.call();
        long watchId = lastWatchId.incrementAndGet();
        long startNs = System.nanoTime() - originNs;
        // A late result must not follow the final reads, or the end of the file.
        Queue<CallRecord> results = new ConcurrentLinkedQueue<>();
        try {
            caller.watchCall(
                    call,
                    duration,
                    result -> results.add(new CallRecord(
                            Phase.LOAD,
                            read.groupId(),
                            clientIndex,
                            caller.getTransport(),
                            null,
                            call.function().getName(),
                            RecordJson.toTree(call.arguments()),
                            null,
                            startNs,
                            System.nanoTime() - originNs,
                            RecordJson.toTree(result),
                            null,
                            watchId)));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        results.forEach(history::appendCall);
    }

    /** Returns the counts since the previous call of this method. */
    String takeProgress() {
        return "answers=%d errors=%d".formatted(answerCount.sumThenReset(), errorCount.sumThenReset());
    }

    @Override
    public void close() {
        // The Java client with the wrong token runs on the event loop of the first caller.
        wrongTokenCallers.forEach(Caller::close);
        callers.forEach(Caller::close);
    }
}
