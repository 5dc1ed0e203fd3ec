package io.hotshard.server.upgrade;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import io.hotshard.api.Application;
import io.hotshard.api.RequestId;
import io.hotshard.api.TransactionFunction;
import io.hotshard.client.HotshardClient;
import io.hotshard.ticketing.TicketingApplication;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;

/**
 * A call that a Java client of a release made.
 *
 * @param jarName the archive's jar with that client's declarations, or null for ticketing
 * @param result the Result as a string
 */
record JavaCall(String jarName, String function, String requestId, JsonNode arguments, String result) {
    /** Sends the call from the same program with this build's libraries. directory holds the unpacked archive. */
    String sendRetry(HotshardClient client, Path directory) throws Exception {
        if (jarName == null) {
            return callFunction(client, findFunction(new TicketingApplication()));
        }
        try (var loader = new URLClassLoader(
                new URL[] {directory.resolve(jarName).toUri().toURL()}, JavaCall.class.getClassLoader())) {
            return callFunction(client, findFunction((Application)
                    loader.loadClass("Accounts").getConstructor().newInstance()));
        }
    }

    private TransactionFunction<?, ?> findFunction(Application application) {
        return application.getFunctions().stream()
                .filter(declaration -> declaration.getName().equals(function))
                .findFirst()
                .orElseThrow();
    }

    /** Omits the arguments that declaration no longer has. */
    private <A extends Record> String callFunction(HotshardClient client, TransactionFunction<A, ?> declaration)
            throws IOException {
        A record = ReleasedCluster.MAPPER
                .readerFor(declaration.getArgumentType())
                .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                .readValue(arguments);
        return client.call(declaration, record, RequestId.parse(requestId)).toString();
    }
}
