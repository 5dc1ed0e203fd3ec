package io.hotshard.cli;

import io.hotshard.api.RequestId;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "call", description = "Calls a function and prints its result. A rejection is a result too.")
final class CallCommand extends FunctionCommand {
    @Option(names = "--request-id", paramLabel = "UUID", description = "The UUIDv7 of a retry. Default: a new one.")
    private @Nullable String requestIdText;

    @Option(
            names = "--single-delivery",
            description =
                    "Declares that the ID is new and that no proxy repeats a POST, so that a refusal is NOT_APPLIED.")
    private boolean isSingleDelivery;

    @Override
    public Integer call() throws IOException {
        RequestId requestId = requestIdText == null ? RequestId.generate() : RequestId.parse(requestIdText);
        return sendRequest("", requestId, isSingleDelivery);
    }
}
