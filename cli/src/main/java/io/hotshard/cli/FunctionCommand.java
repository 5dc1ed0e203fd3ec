package io.hotshard.cli;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.api.RequestId;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.net.ConnectionFailures;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.admin.NodeHttpClient.Response;
import io.hotshard.server.http.FunctionRoutes;
import io.hotshard.server.http.SingleDelivery;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine.Parameters;

/** Sends a function's arguments through HTTP, so that the application's jar is not needed here. */
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
abstract class FunctionCommand extends ClusterCommand {
    /** Longer than the time for which a node retries a forwarded call. */
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(12);

    private static final int MAX_ATTEMPTED_NODES = 5;

    private static final String NOT_APPLIED_FIELD = "\"outcome\":\"NOT_APPLIED\"";
    private static final String UNKNOWN_OUTCOME_FIELD = "\"outcome\":\"UNKNOWN\"";

    @Parameters(index = "0", paramLabel = "FUNCTION", description = "The function's name.")
    private String functionName;

    @Parameters(index = "1", paramLabel = "JSON", description = "The arguments, as a JSON object.")
    private String argumentsJson;

    /** Posts the arguments to the function's path plus pathSuffix, prints the response, and returns the exit code. */
    final int sendRequest(String pathSuffix, RequestId requestId, boolean isSingleDelivery) throws IOException {
        ClusterFile cluster = readClusterFile();
        NodeHttpClient http = new NodeHttpClient(cluster, cluster.token(), RESPONSE_TIMEOUT);
        String path =
                FunctionRoutes.FUNCTIONS_PATH + URLEncoder.encode(functionName, StandardCharsets.UTF_8) + pathSuffix;
        List<String> errors = new ArrayList<>();
        boolean hasUnansweredAttempt = false;
        boolean mayBeApplied = false;
        Response refusal = null;
        int attemptCount = 0;
        for (ClusterFile.Node node : cluster.nodes()) {
            boolean isSent = false;
            try {
                http.checkLiveness(node);
                isSent = true;
                Map<String, String> headers = Map.of(
                        FunctionRoutes.REQUEST_ID_HEADER,
                        requestId.toString(),
                        SingleDelivery.HEADER,
                        Boolean.toString(isSingleDelivery && !mayBeApplied));
                Response response = http.sendPostOnce(node, path, headers, argumentsJson);
                // A node that is cut off is unavailable, but so is every node during the outage of a shard.
                boolean isFirstUnavailable = isUnavailable(response) && (refusal == null || !isUnavailable(refusal));
                if (!isFirstUnavailable && response.statusCode() != HttpURLConnection.HTTP_UNAUTHORIZED) {
                    return printResponse(response, requestId, mayBeApplied);
                }
                refusal = refusal == null || isFirstUnavailable ? response : refusal;
                mayBeApplied |= response.getText().contains(UNKNOWN_OUTCOME_FIELD);
            } catch (IOException e) {
                errors.add(node.httpUrl() + ": " + ConnectionFailures.describeFailure(e));
                hasUnansweredAttempt |= isSent;
                mayBeApplied |= isSent;
            }
            if (isSent && ++attemptCount == MAX_ATTEMPTED_NODES) {
                break;
            }
        }
        if (refusal != null && (isUnavailable(refusal) || !hasUnansweredAttempt)) {
            return printResponse(refusal, requestId, mayBeApplied);
        }
        throw new IOException("no node answered " + errors + "; retry with --request-id " + requestId);
    }

    private static boolean isUnavailable(Response response) {
        return hasErrorCode(response.getText(), ErrorCode.UNAVAILABLE) && !response.isOk();
    }

    /** mayBeApplied tells whether an attempt that the response's outcome does not cover can take effect. */
    private int printResponse(Response response, RequestId requestId, boolean mayBeApplied) {
        if (response.isOk()) {
            getOutput().println(response.getText());
            if (getOutput().checkError()) {
                getErrorOutput().println("The call has a result; fetch it again with --request-id " + requestId);
            }
            return SUCCESS;
        }
        if (response.statusCode() == HttpURLConnection.HTTP_UNAUTHORIZED) {
            boolean isUnknown = mayBeApplied || !response.getText().contains(NOT_APPLIED_FIELD);
            throw new HotshardException(
                    ErrorCode.UNAUTHENTICATED,
                    isUnknown ? Outcome.UNKNOWN : Outcome.NOT_APPLIED,
                    "the cluster refused the cluster file's token"
                            + (isUnknown ? "; correct it, and retry with --request-id " + requestId : ""));
        }
        String errorJson = mayBeApplied
                ? response.getText().replace(NOT_APPLIED_FIELD, UNKNOWN_OUTCOME_FIELD)
                : response.getText();
        getErrorOutput().println(errorJson);
        if (hasErrorCode(errorJson, ErrorCode.REQUEST_EXPIRED)) {
            getErrorOutput().println("No retry can tell whether this request took effect; read the affected rows.");
        } else if (hasErrorCode(errorJson, ErrorCode.REQUEST_ID_CONFLICT)) {
            getErrorOutput()
                    .println("This request ID belongs to another function or other arguments, so a retry fails too.");
        } else if (!errorJson.contains(NOT_APPLIED_FIELD)) {
            boolean isPermanent = Stream.of(ErrorCode.values())
                    .anyMatch(code -> !code.isRetryable() && hasErrorCode(errorJson, code));
            getErrorOutput()
                    .println(
                            isPermanent
                                    ? "An earlier attempt may have taken effect; correct the cause, and retry with --request-id "
                                            + requestId
                                    : "The call may have taken effect; retry it with --request-id " + requestId);
        }
        return FAILURE;
    }

    private static boolean hasErrorCode(String errorJson, ErrorCode code) {
        return errorJson.contains("\"error\":\"" + code + "\"");
    }
}
