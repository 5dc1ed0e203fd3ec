package io.hotshard.bench.check;

import com.fasterxml.jackson.databind.JsonNode;
import io.hotshard.api.Call;
import io.hotshard.api.HotshardException;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.bench.check.CallRecord.Phase;
import io.hotshard.bench.check.RequestSource.Request;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import io.hotshard.protocol.json.RecordJson;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Sends calls through independent clients, each with its own connections and routes, and records them. Thread-safe. */
final class Recorder implements AutoCloseable {
    static final int CLIENT_COUNT = 5;

    record Reply(CallRecord call, @Nullable Result<?> result) {}

    private final List<HotshardClient> clients = new ArrayList<>();
    private final HistoryFile history;
    private final long originNs = System.nanoTime();
    private final LongAdder answerCount = new LongAdder();
    private final LongAdder errorCount = new LongAdder();

    Recorder(ClusterFile cluster, HistoryFile history) {
        this.history = history;
        for (int index = 0; index < CLIENT_COUNT; index++) {
            clients.add(HotshardClient.connect(cluster));
        }
    }

    /** Blocks until the call ends. clientIndex wraps around, so that a retry only has to increment it. */
    Reply sendCall(Phase phase, int clientIndex, Request request, @Nullable RequestId requestId, Duration timeout) {
        Result<?> result = null;
        HotshardException error = null;
        long startNs = System.nanoTime() - originNs;
        try {
            result = invokeClient(clients.get(clientIndex % CLIENT_COUNT), request.call(), requestId, timeout);
        } catch (HotshardException e) {
            error = e;
        }
        long endNs = System.nanoTime() - originNs;
        JsonNode resultTree = result == null ? null : RecordJson.toTree(result);
        CallRecord call = new CallRecord(
                phase,
                request.groupId(),
                clientIndex % CLIENT_COUNT,
                requestId == null ? null : requestId.toString(),
                request.call().function().getName(),
                RecordJson.toTree(request.call().arguments()),
                startNs,
                endNs,
                resultTree,
                error == null ? null : error.getErrorCode(),
                error == null ? null : error.getOutcome());
        history.appendCall(call);
        (call.hasAnswer() ? answerCount : errorCount).increment();
        return new Reply(call, result);
    }

    /** Returns the counts since the previous call of this method. */
    String takeProgress() {
        return "answers=%d errors=%d".formatted(answerCount.sumThenReset(), errorCount.sumThenReset());
    }

    @Override
    public void close() {
        clients.forEach(HotshardClient::close);
    }

    private static <A extends Record, V extends Record> Result<V> invokeClient(
            HotshardClient client, Call<A, V> call, @Nullable RequestId requestId, Duration timeout) {
        return client.call(call.function(), call.arguments(), requestId, timeout);
    }
}
