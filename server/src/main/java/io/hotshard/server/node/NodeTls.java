package io.hotshard.server.node;

import io.hotshard.client.net.ClientTls;
import io.hotshard.client.net.ConnectionFailures;
import io.hotshard.protocol.RateLimitedLog;
import io.hotshard.server.config.NodeAddress;
import io.hotshard.server.config.NodeDirectory;
import io.hotshard.server.net.HandshakeLimit;
import io.hotshard.server.net.InputLimit;
import io.hotshard.server.net.TlsInputMeter;
import io.netty.channel.Channel;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.interfaces.ECPublicKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import javax.net.ssl.SSLException;
import org.slf4j.LoggerFactory;

/** A node's certificate, and the authority by which it verifies its peers. */
public final class NodeTls {
    private final RateLimitedLog handshakeLog =
            new RateLimitedLog(LoggerFactory.getLogger(NodeTls.class)::warn, "Failed TLS handshake");
    private final String caCertificate;
    private final SslContext serverContext;
    private final SslContext clientContext;

    private NodeTls(NodeDirectory directory) throws IOException, GeneralSecurityException {
        caCertificate = Files.readString(directory.getCaCertificateFile());
        clientContext = ClientTls.createContext(caCertificate);
        serverContext = SslContextBuilder.forServer(
                        directory.getCertificateFile().toFile(),
                        directory.getPrivateKeyFile().toFile())
                .sslProvider(SslProvider.OPENSSL)
                .protocols("TLSv1.3")
                .build();
        checkKeyPair(directory);
    }

    /** Checks an EC key, as 'init' issues. BoringSSL reports a mismatch only as an internal error of each handshake. */
    private static void checkKeyPair(NodeDirectory directory) throws IOException, GeneralSecurityException {
        PublicKey publicKey;
        try (InputStream pem = Files.newInputStream(directory.getCertificateFile())) {
            publicKey = CertificateFactory.getInstance("X.509")
                    .generateCertificate(pem)
                    .getPublicKey();
        }
        String[] pemParts =
                Files.readString(directory.getPrivateKeyFile()).split("-----(BEGIN|END) PRIVATE KEY-----", -1);
        if (!(publicKey instanceof ECPublicKey) || pemParts.length != 3) {
            return;
        }
        PKCS8EncodedKeySpec privateKey =
                new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(pemParts[1]));
        Signature signer = Signature.getInstance("SHA256withECDSA");
        signer.initSign(KeyFactory.getInstance("EC").generatePrivate(privateKey));
        byte[] signature = signer.sign();
        signer.initVerify(publicKey);
        if (!signer.verify(signature)) {
            throw new GeneralSecurityException(directory.getPrivateKeyFile().getFileName() + " is not the key of "
                    + directory.getCertificateFile().getFileName());
        }
    }

    public static NodeTls loadCertificates(NodeDirectory directory) {
        try {
            return new NodeTls(directory);
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw directory.createKeyError(
                    "cluster.transport",
                    "TLS needs the PEM files ca.crt, "
                            + directory.getCertificateFile().getFileName() + " and "
                            + directory.getPrivateKeyFile().getFileName() + " beside this file; restore them (" + e
                            + ")");
        }
    }

    public String getCaCertificate() {
        return caCertificate;
    }

    void installServerHandlers(Channel channel, InputLimit anonymousInput, HandshakeLimit handshakes) {
        SslHandler handler = createServerHandler(channel);
        channel.pipeline()
                .addLast(
                        new TlsInputMeter(
                                anonymousInput.openAccount(channel),
                                handler.handshakeFuture(),
                                handshakes::returnPermit),
                        handshakes.createGate(),
                        handler);
    }

    SslHandler createServerHandler(Channel channel) {
        SslHandler handler = serverContext.newHandler(channel.alloc());
        var _ = handler.handshakeFuture().addListener(handshake -> {
            // A connection that only closes, as a load balancer's probe does, has another exception.
            if (handshake.cause() instanceof SSLException failure) {
                handshakeLog.logWarning(
                        System.nanoTime(), () -> "address=" + channel.remoteAddress() + " " + describeFailure(failure));
            }
        });
        return handler;
    }

    /** Omits the message of NotSslRecordException, which quotes the plaintext, and so a token. */
    private static String describeFailure(SSLException failure) {
        return failure instanceof NotSslRecordException
                ? "does not use TLS"
                : ConnectionFailures.describeFailure(failure);
    }

    SslHandler createClientHandler(Channel channel, NodeAddress peer) {
        return clientContext.newHandler(channel.alloc(), peer.host(), peer.port());
    }
}
