package io.hotshard.cli;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.api.RequestId;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.net.ConnectionFailures;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.admin.NodeHttpClient.Response;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Calls through HTTP, so that the application's jar is not needed here. */
@Command(name = "call", description = "Calls a function and prints its result. A rejection is a result too.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class CallCommand extends ClusterCommand {
    /** Longer than the time for which a node retries a forwarded call. */
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(12);

    private static final int MAX_ATTEMPTED_NODES = 5;

    private static final String NOT_APPLIED_FIELD = "\"outcome\":\"NOT_APPLIED\"";
    private static final String UNKNOWN_OUTCOME_FIELD = "\"outcome\":\"UNKNOWN\"";
    private static final String UNAVAILABLE_FIELD = "\"error\":\"UNAVAILABLE\"";
    private static final String REQUEST_EXPIRED_FIELD = "\"error\":\"REQUEST_EXPIRED\"";

    @Parameters(index = "0", paramLabel = "FUNCTION", description = "The function's name.")
    private String functionName;

    @Parameters(index = "1", paramLabel = "JSON", description = "The arguments, as a JSON object.")
    private String argumentsJson;

    @Option(names = "--request-id", paramLabel = "UUID", description = "The UUIDv7 of a retry. Default: a new one.")
    private @Nullable String requestIdText;

    @Override
    public Integer call() throws IOException {
        RequestId requestId = requestIdText == null ? RequestId.generate() : RequestId.parse(requestIdText);
        ClusterFile cluster = readClusterFile();
        NodeHttpClient http = new NodeHttpClient(cluster, cluster.token(), RESPONSE_TIMEOUT);
        String path = "/v1/functions/" + URLEncoder.encode(functionName, StandardCharsets.UTF_8);
        List<String> errors = new ArrayList<>();
        boolean hasUnansweredAttempt = false;
        Response refusal = null;
        int attemptCount = 0;
        for (ClusterFile.Node node : cluster.nodes()) {
            boolean isSent = false;
            try {
                http.checkLiveness(node);
                isSent = true;
                Response response =
                        http.sendPostOnce(node, path, Map.of("Idempotency-Key", requestId.toString()), argumentsJson);
                // A node that is cut off is unavailable, but so is every node during the outage of a shard.
                boolean isFirstUnavailable = isUnavailable(response) && (refusal == null || !isUnavailable(refusal));
                if (!isFirstUnavailable && response.statusCode() != HttpURLConnection.HTTP_UNAUTHORIZED) {
                    return printResponse(response, requestId, hasUnansweredAttempt);
                }
                refusal = refusal == null || isFirstUnavailable ? response : refusal;
                hasUnansweredAttempt |= response.getText().contains(UNKNOWN_OUTCOME_FIELD);
            } catch (IOException e) {
                errors.add(node.httpUrl() + ": " + ConnectionFailures.describeFailure(e));
                hasUnansweredAttempt |= isSent;
            }
            if (isSent && ++attemptCount == MAX_ATTEMPTED_NODES) {
                break;
            }
        }
        if (refusal != null && (isUnavailable(refusal) || !hasUnansweredAttempt)) {
            return printResponse(refusal, requestId, hasUnansweredAttempt);
        }
        throw new IOException("no node answered " + errors + "; retry with --request-id " + requestId);
    }

    private static boolean isUnavailable(Response response) {
        return response.getText().contains(UNAVAILABLE_FIELD) && !response.isOk();
    }

    /** A response's outcome covers only its own attempt, and a node that did not answer may have executed the call. */
    private int printResponse(Response response, RequestId requestId, boolean hasUnansweredAttempt) {
        if (response.isOk()) {
            getOutput().println(response.getText());
            if (getOutput().checkError()) {
                getErrorOutput().println("The call has a result; fetch it again with --request-id " + requestId);
            }
            return SUCCESS;
        }
        if (response.statusCode() == HttpURLConnection.HTTP_UNAUTHORIZED) {
            throw new HotshardException(
                    ErrorCode.UNAUTHENTICATED, Outcome.NOT_APPLIED, "the cluster refused the cluster file's token");
        }
        String errorJson = hasUnansweredAttempt
                ? response.getText().replace(NOT_APPLIED_FIELD, UNKNOWN_OUTCOME_FIELD)
                : response.getText();
        getErrorOutput().println(errorJson);
        if (errorJson.contains(REQUEST_EXPIRED_FIELD)) {
            getErrorOutput().println("No retry can tell whether this request took effect; read the affected rows.");
        } else if (!errorJson.contains(NOT_APPLIED_FIELD)) {
            getErrorOutput().println("The call may have taken effect; retry it with --request-id " + requestId);
        }
        return FAILURE;
    }
}
