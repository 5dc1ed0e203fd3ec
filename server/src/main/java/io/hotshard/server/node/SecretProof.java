package io.hotshard.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.hotshard.protocol.Hello;
import io.hotshard.protocol.NodeIdentity;
import io.hotshard.server.config.NodeConfig;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * A probe in which both nodes prove that they have the node secret, without sending it. The token of each HELLO is a
 * message authentication code, and its processId is the request's random challenge. It admits no connection. Thread-safe.
 */
final class SecretProof {
    private static final String MAC_ALGORITHM = "HmacSHA256";
    private static final SecureRandom RANDOM = new SecureRandom();

    /** Part of each code, so that a request cannot serve as a response. */
    private enum Role {
        REQUEST,
        RESPONSE
    }

    private final NodeConfig config;

    SecretProof(NodeConfig config) {
        this.config = config;
    }

    Hello createRequest(int targetNodeId) {
        return createHello(Role.REQUEST, config.nodeId(), targetNodeId, RANDOM.nextLong());
    }

    boolean isValidRequest(Hello hello) {
        return matchesHello(hello, createHello(Role.REQUEST, hello.nodeId(), config.nodeId(), hello.processId()));
    }

    Hello createResponse(Hello request) {
        return createHello(Role.RESPONSE, request.target().nodeId(), request.nodeId(), request.processId());
    }

    boolean isValidResponse(Hello hello, Hello request) {
        return matchesHello(hello, createResponse(request));
    }

    private static boolean matchesHello(Hello hello, Hello expected) {
        return MessageDigest.isEqual(hello.encodeFrame(), expected.encodeFrame());
    }

    private Hello createHello(Role role, int senderNodeId, int targetNodeId, long challenge) {
        NodeIdentity target = new NodeIdentity(config.cluster().id(), targetNodeId);
        try {
            Mac mac = Mac.getInstance(MAC_ALGORITHM);
            mac.init(new SecretKeySpec(config.credentials().nodeSecret().getBytes(UTF_8), MAC_ALGORITHM));
            byte[] code = mac.doFinal(new Hello(target, senderNodeId, challenge, true, role.name()).encodeFrame());
            return new Hello(
                    target, senderNodeId, challenge, true, HexFormat.of().formatHex(code));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(MAC_ALGORITHM + " is unavailable", e);
        }
    }
}
