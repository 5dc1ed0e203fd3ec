import io.hotshard.api.*;
import io.hotshard.client.*;
import io.hotshard.client.core.*;
import java.io.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import sample.TallyApplication;
import sample.TallyApplication.*;

/** Reads lines "FUNCTION TAG REQUEST_ID IS_CANCELLATION TIMEOUT_MS", and prints "TAG OUTCOME" for each. The argument is the cluster file. */
public final class TallyClient {
    public static void main(String[] arguments) throws Exception {
        try (HotshardClient client = HotshardClient.connect(ClusterFile.readFile(Path.of(arguments[0])))) {
            BufferedReader input = new BufferedReader(new InputStreamReader(System.in));
            for (String line; (line = input.readLine()) != null; ) {
                String[] fields = line.split(" ");
                long tag = Long.parseLong(fields[1]);
                var future = switch (fields[0]) {
                    case "array" -> sendCall(client, TallyApplication.ARRAY, new AddressRequest(new byte[] {10, (byte) (tag >> 8), (byte) tag, 9}, tag), fields);
                    case "computed" -> sendCall(client, TallyApplication.COMPUTED, new TagRequest(tag), fields);
                    case "constant" -> sendCall(client, TallyApplication.CONSTANT, new TagRequest(tag), fields);
                    default -> sendCall(client, TallyApplication.LATER_CONSTANT, new TagRequest(tag), fields);
                };
                future.whenComplete((result, thrown) -> System.out.println(tag + " " + describeOutcome(result, thrown)));
            }
        }
    }

    static <A extends Record> CompletableFuture<Optional<Result<Receipt>>> sendCall(
            HotshardClient client, TransactionFunction<A, Receipt> function, A request, String[] fields) {
        RequestId requestId = RequestId.parse(fields[2]);
        Duration timeout = Duration.ofMillis(Long.parseLong(fields[4]));
        return fields[3].equals("True")
                ? client.cancelRequestAsync(function, request, requestId, timeout)
                : client.callAsync(function, request, requestId, timeout).thenApply(Optional::of);
    }

    static String describeOutcome(Optional<Result<Receipt>> result, Throwable thrown) {
        if (thrown == null) {
            return result.isEmpty() ? "REQUEST_CANCELLED" : "OK:" + result.get().getValue().transactionId();
        }
        Throwable cause = thrown instanceof CallException ? thrown : thrown.getCause();
        return cause instanceof CallException e ? e.getErrorCode() + " " + e.getOutcome() + " " + e.getMessage() : "EXCEPTION " + thrown;
    }
}
