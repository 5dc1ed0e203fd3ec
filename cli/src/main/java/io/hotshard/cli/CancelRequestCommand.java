package io.hotshard.cli;

import io.hotshard.api.RequestId;
import io.hotshard.server.http.CancellationRoute;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "cancel-request", description = "Ensures that a write never executes, or else prints its result.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class CancelRequestCommand extends FunctionCommand {
    @Option(names = "--request-id", required = true, paramLabel = "UUID", description = "The UUIDv7 of the write.")
    private String requestIdText;

    @Override
    public Integer call() throws IOException {
        return sendRequest(CancellationRoute.PATH_SUFFIX, RequestId.parse(requestIdText), false);
    }
}
