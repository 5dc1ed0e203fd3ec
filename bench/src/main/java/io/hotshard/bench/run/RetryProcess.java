package io.hotshard.bench.run;

import io.hotshard.api.Result;
import io.hotshard.bench.generator.GeneratorShare;
import io.hotshard.bench.generator.LocalGenerator;
import io.hotshard.bench.history.CallPipeline;
import io.hotshard.bench.history.CallRecord;
import io.hotshard.bench.history.History;
import io.hotshard.bench.history.TicketingCalls;
import io.hotshard.bench.history.Violations;
import io.hotshard.bench.workload.Dataset;
import io.hotshard.bench.workload.Json;
import io.hotshard.bench.workload.RunPlan;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A child of {@link RetryProcesses}. It takes its orders from stdin, and so ends if its parent does. */
public final class RetryProcess {
    /** The warm-up runs at the workload's rates divided by this. */
    private static final int WARM_UP_RATE_DIVISOR = 8;

    private RetryProcess() {}

    /** arguments has the path of the cluster file. */
    public static void main(String[] arguments) throws IOException {
        DataInputStream input = new DataInputStream(new BufferedInputStream(System.in));
        DataOutputStream output = new DataOutputStream(new BufferedOutputStream(System.out));
        RunPlan plan = Json.MAPPER.readValue(input.readNBytes(input.readInt()), RunPlan.class);
        LocalGenerator.warmUp(plan, new GeneratorShare(0, WARM_UP_RATE_DIVISOR, 1));
        Dataset dataset = new Dataset(plan);
        try (HotshardClient client = HotshardClient.connect(ClusterFile.readFile(Path.of(arguments[0])))) {
            client.connectToAllNodes();
            sendSignal(output);
            Violations violations = new Violations();
            TicketingCalls calls = new TicketingCalls(dataset, input.readLong(), violations);
            List<CallRecord> retries = readCalls(input);
            sendSignal(output);

            input.readBoolean();
            CallPipeline pipeline = new CallPipeline(client);
            for (CallRecord retry : retries) {
                pipeline.<Result<?>>submitCall(
                        callback -> calls.submitCall(client::submitCall, retry, callback),
                        result -> calls.recordResult(retry, result));
            }
            pipeline.waitUntilDrained();
            writeCalls(retries, output);
            violations.writeTo(output);
            output.flush();
        }
    }

    static void sendSignal(DataOutputStream output) throws IOException {
        output.writeBoolean(true);
        output.flush();
    }

    static void writeCalls(List<CallRecord> calls, DataOutput output) throws IOException {
        try (History history = new History()) {
            calls.forEach(history::appendCall);
            history.writeTo(output);
        }
    }

    static List<CallRecord> readCalls(DataInput input) throws IOException {
        try (History history = new History()) {
            history.mergeFrom(input);
            return history.streamCallIndexes().mapToObj(history::getCall).toList();
        }
    }
}
