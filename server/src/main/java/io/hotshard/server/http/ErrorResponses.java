package io.hotshard.server.http;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.client.core.CallException;
import io.hotshard.server.node.FatalFailures;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maps errors to HTTP statuses and JSON bodies. */
final class ErrorResponses {
    private static final Logger LOGGER = LoggerFactory.getLogger(ErrorResponses.class);

    record ErrorBody(String error, String message, Outcome outcome) {}

    private ErrorResponses() {}

    static HttpResponseStatus getStatus(ErrorCode code) {
        return switch (code) {
            case INVALID_ARGUMENT, INVALID_REQUEST_ID -> HttpResponseStatus.BAD_REQUEST;
            case UNAUTHENTICATED -> HttpResponseStatus.UNAUTHORIZED;
            case PERMISSION_DENIED -> HttpResponseStatus.FORBIDDEN;
            case UNKNOWN_FUNCTION -> HttpResponseStatus.NOT_FOUND;
            case TOO_LARGE -> HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
            case REQUEST_ID_CONFLICT, REQUEST_CANCELLED, HISTORY_LOST -> HttpResponseStatus.CONFLICT;
            case REQUEST_EXPIRED, CURSOR_EXPIRED -> HttpResponseStatus.GONE;
            case COMMIT_MISSING, COMMIT_LOST -> HttpResponseStatus.PRECONDITION_FAILED;
            case OVERLOADED -> HttpResponseStatus.TOO_MANY_REQUESTS;
            case FUNCTION_PAUSED -> HttpResponseStatus.LOCKED;
            case UNAVAILABLE -> HttpResponseStatus.SERVICE_UNAVAILABLE;
            case TIMEOUT -> HttpResponseStatus.GATEWAY_TIMEOUT;
            case FUNCTION_FAILED -> HttpResponseStatus.INTERNAL_SERVER_ERROR;
        };
    }

    static ApiResponse createResponse(Throwable failure) {
        if (failure instanceof CompletionException && failure.getCause() != null) {
            return createResponse(failure.getCause());
        }
        if (!(failure instanceof HotshardException error)) {
            FatalFailures.reportIfOutOfMemory(failure);
            LOGGER.error("an HTTP route failed", failure);
            return ApiResponse.createJson(
                    HttpResponseStatus.INTERNAL_SERVER_ERROR,
                    new ErrorBody("INTERNAL_ERROR", "the node's log has the cause", Outcome.UNKNOWN));
        }
        ErrorCode code = error.getErrorCode();
        String message = String.valueOf(error.getMessage());
        ApiResponse response = coversAllDeliveries(error)
                ? ApiResponse.createJson(getStatus(code), new ErrorBody(code.name(), message, error.getOutcome()))
                : ApiResponse.createRefusal(getStatus(code), code.name(), message);
        if (code.isRetryable()) {
            int retryDelayMs = error instanceof CallException callError ? callError.getRetryDelayMs() : 0;
            return response.withHeader("retry-after", Integer.toString(Math.max(1, Math.ceilDiv(retryDelayMs, 1000))));
        }
        return code == ErrorCode.UNAUTHENTICATED ? response.withHeader("www-authenticate", "Bearer") : response;
    }

    /** Returns the response to a request that could not be decoded. */
    static ApiResponse createDecoderRefusal(Throwable failure) {
        if (failure instanceof HotshardException) {
            return createResponse(failure);
        }
        ErrorCode code = failure instanceof TooLongFrameException ? ErrorCode.TOO_LARGE : ErrorCode.INVALID_ARGUMENT;
        HttpResponseStatus status = switch (failure) {
            case TooLongHttpLineException _ -> HttpResponseStatus.REQUEST_URI_TOO_LONG;
            case TooLongHttpHeaderException _ -> HttpResponseStatus.REQUEST_HEADER_FIELDS_TOO_LARGE;
            default -> getStatus(code);
        };
        return ApiResponse.createRefusal(status, code.name(), "invalid HTTP request: " + failure.getMessage());
    }

    /** Returns whether error's outcome holds however often the request was delivered. See {@link SingleDelivery}. */
    private static boolean coversAllDeliveries(HotshardException error) {
        return error.getOutcome() == Outcome.UNKNOWN
                || (error instanceof CallException callError && callError.isFinal());
    }
}
