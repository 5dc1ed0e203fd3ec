package io.hotshard.server.node;

import io.hotshard.client.net.ClientTls;
import io.hotshard.server.config.NodeAddress;
import io.hotshard.server.config.NodeDirectory;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Files;

/** A node's certificate, and the authority by which it verifies its peers. */
public final class NodeTls {
    private final String caCertificate;
    private final SslContext serverContext;
    private final SslContext clientContext;

    private NodeTls(NodeDirectory directory) throws IOException {
        caCertificate = Files.readString(directory.getCaCertificateFile());
        clientContext = ClientTls.createContext(caCertificate);
        serverContext = SslContextBuilder.forServer(
                        directory.getCertificateFile().toFile(),
                        directory.getPrivateKeyFile().toFile())
                .sslProvider(SslProvider.OPENSSL)
                .protocols("TLSv1.3")
                .build();
    }

    public static NodeTls loadCertificates(NodeDirectory directory) {
        try {
            return new NodeTls(directory);
        } catch (IOException | IllegalArgumentException e) {
            throw directory.createKeyError(
                    "cluster.transport",
                    "TLS needs the PEM files ca.crt, node.crt and node.key beside this file; restore them (" + e + ")");
        }
    }

    public String getCaCertificate() {
        return caCertificate;
    }

    SslHandler createServerHandler(Channel channel) {
        return serverContext.newHandler(channel.alloc());
    }

    SslHandler createClientHandler(Channel channel, NodeAddress peer) {
        return clientContext.newHandler(channel.alloc(), peer.host(), peer.port());
    }
}
