package io.hotshard.server.node;

import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.Hello;
import io.hotshard.protocol.NodeIdentity;
import io.hotshard.server.config.Credentials;
import io.hotshard.server.config.NodeConfig;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A probe in which both nodes prove that they have the node secret, without sending it. The token of each HELLO is a
 * message authentication code, and its processId is the request's random challenge. It admits no connection. Thread-safe.
 */
final class SecretProof {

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

    Hello createRequest(int targetNodeId, ClusterVersions versions) {
        return createHello(
                selectKey(versions), Role.REQUEST, config.nodeId(), targetNodeId, RANDOM.nextLong(), versions);
    }

    /** Returns null unless request proves one of the node secrets. */
    @Nullable
    Hello answerRequest(Hello request, ClusterVersions versions) {
        return config.credentials().nodeSecrets().stream()
                .flatMap(secret -> Stream.of(secret, config.credentials().deriveProofKey(secret)))
                .filter(key -> matchesHello(
                        request,
                        createHello(
                                key,
                                Role.REQUEST,
                                request.nodeId(),
                                config.nodeId(),
                                request.processId(),
                                request.versions())))
                .findFirst()
                .map(key -> createResponse(key, request, versions))
                .orElse(null);
    }

    boolean isValidResponse(Hello hello, Hello request) {
        return matchesHello(hello, createResponse(selectKey(request.versions()), request, hello.versions()));
    }

    /**
     * The receiver of a code can test guesses of its key. Release 0.4.0 accepts only the secret itself as the key, and a copy of
     * a removed node can run that release in any cluster version. So a secret that cannot be guessed remains the key.
     */
    private String selectKey(ClusterVersions versions) {
        String secret = config.credentials().getNodeSecret();
        return versions.active() < ClusterVersions.V3 || Credentials.hasGeneratedFormat(secret)
                ? secret
                : config.credentials().deriveProofKey(secret);
    }

    private Hello createResponse(String key, Hello request, ClusterVersions versions) {
        return createHello(
                key, Role.RESPONSE, request.target().nodeId(), request.nodeId(), request.processId(), versions);
    }

    private static boolean matchesHello(Hello hello, Hello expected) {
        return MessageDigest.isEqual(hello.encodeFrame(), expected.encodeFrame());
    }

    private Hello createHello(
            String key, Role role, int senderNodeId, int targetNodeId, long challenge, ClusterVersions versions) {
        NodeIdentity target = new NodeIdentity(config.cluster().id(), targetNodeId);
        byte[] message = new Hello(target, senderNodeId, challenge, true, role.name(), versions).encodeFrame();
        return new Hello(target, senderNodeId, challenge, true, Credentials.computeCode(key, message), versions);
    }
}
