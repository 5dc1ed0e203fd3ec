package io.hotshard.client.net;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import javax.net.ssl.SSLException;

/** The TLS settings of the side that opens a connection. */
public final class ClientTls {
    private ClientTls() {}

    /**
     * Creates a context that trusts only caCertificate (PEM) and verifies the host name that is passed to
     * {@code newHandler(allocator, host, port)}.
     */
    public static SslContext createContext(String caCertificate) {
        try {
            return SslContextBuilder.forClient()
                    .trustManager(new ByteArrayInputStream(caCertificate.getBytes(StandardCharsets.US_ASCII)))
                    .endpointIdentificationAlgorithm("HTTPS")
                    .protocols("TLSv1.3")
                    .build();
        } catch (SSLException | IllegalArgumentException e) {
            throw new IllegalArgumentException("caCertificate is not a valid PEM certificate", e);
        }
    }
}
