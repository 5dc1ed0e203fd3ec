package io.hotshard.server.node;

import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.Hello;
import io.hotshard.protocol.NodeIdentity;
import io.hotshard.server.config.Credentials;
import io.hotshard.server.config.NodeConfig;
import java.security.MessageDigest;
import java.security.SecureRandom;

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
        return createHello(Role.REQUEST, config.nodeId(), targetNodeId, RANDOM.nextLong(), versions);
    }

    boolean isValidRequest(Hello hello) {
        return matchesHello(
                hello, createHello(Role.REQUEST, hello.nodeId(), config.nodeId(), hello.processId(), hello.versions()));
    }

    Hello createResponse(Hello request, ClusterVersions versions) {
        return createHello(Role.RESPONSE, request.target().nodeId(), request.nodeId(), request.processId(), versions);
    }

    boolean isValidResponse(Hello hello, Hello request) {
        return matchesHello(hello, createResponse(request, hello.versions()));
    }

    private static boolean matchesHello(Hello hello, Hello expected) {
        return MessageDigest.isEqual(hello.encodeFrame(), expected.encodeFrame());
    }

    private Hello createHello(Role role, int senderNodeId, int targetNodeId, long challenge, ClusterVersions versions) {
        NodeIdentity target = new NodeIdentity(config.cluster().id(), targetNodeId);
        byte[] message = new Hello(target, senderNodeId, challenge, true, role.name(), versions).encodeFrame();
        return new Hello(
                target,
                senderNodeId,
                challenge,
                true,
                Credentials.computeCode(config.credentials().getNodeSecret(), message),
                versions);
    }
}
