package io.hotshard.server.config;

import java.util.List;

/** How a cluster protects its connections, HTTP included. */
public enum Transport {
    TLS,
    /** No encryption, and a node refuses to listen on any other interface. */
    LOOPBACK,
    /** No encryption on any interface: tokens and rows are readable on the network. */
    PLAINTEXT;

    public static Transport selectDefault(List<NodeAddress> nodes) {
        return nodes.stream().map(NodeAddress::host).allMatch(NodeAddress::isLoopbackHost) ? LOOPBACK : TLS;
    }
}
