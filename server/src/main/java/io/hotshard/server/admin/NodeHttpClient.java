package io.hotshard.server.admin;

import io.hotshard.client.ClusterFile;
import io.hotshard.protocol.NodeIdentity;
import io.hotshard.server.admin.HttpConnector.RequestSetup;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.SocketException;
import java.net.URI;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** Sends blocking HTTP requests to nodes. HttpURLConnection starts faster than HttpClient, which suits a CLI. */
public final class NodeHttpClient {
    /** A response of any status. */
    public record Response(int statusCode, byte[] body) {
        public boolean isOk() {
            return statusCode == HttpURLConnection.HTTP_OK;
        }

        /** Returns this response, or throws an IOException with its status and body. */
        public Response requireOk() throws IOException {
            if (!isOk()) {
                throw new IOException("HTTP " + statusCode + " " + getText());
            }
            return this;
        }

        public String getText() {
            return new String(body, StandardCharsets.UTF_8);
        }
    }

    private static final int CONNECT_TIMEOUT_MS = 2_000;
    private static final int HTTP_MISDIRECTED_REQUEST = 421;

    private final @Nullable UUID clusterId;
    private final String token;
    private final Duration readTimeout;
    private final boolean requiresTls;
    private final HttpConnector connector;

    public NodeHttpClient(ClusterFile cluster, String token, Duration readTimeout) {
        this.clusterId = cluster.clusterId();
        this.token = token;
        this.readTimeout = readTimeout;
        this.requiresTls = cluster.caCertificate() != null;
        this.connector = new HttpConnector(
                cluster.caCertificate() == null
                        ? null
                        : createTlsContext(cluster.caCertificate()).getSocketFactory());
    }

    public Response sendGet(ClusterFile.Node node, String path) throws IOException {
        return readResponse(openConnection(node, path, _ -> {}));
    }

    /** Throws unless node responds within the connect timeout. The kernel also accepts connections to a paused process. */
    public void checkLiveness(ClusterFile.Node node) throws IOException {
        readResponse(openConnection(node, "/health/live", connection -> connection.setReadTimeout(CONNECT_TIMEOUT_MS)));
    }

    public Response sendPost(ClusterFile.Node node, String path, Map<String, String> headers, String json)
            throws IOException {
        return sendPost(node, path, headers, "application/json", json.getBytes(StandardCharsets.UTF_8));
    }

    public Response sendPost(
            ClusterFile.Node node, String path, Map<String, String> headers, String contentType, byte[] body)
            throws IOException {
        return sendBody(
                openConnection(node, path, connection -> configurePost(connection, headers, contentType)), body);
    }

    /**
     * Sends the request at most once, whereas sendPost silently repeats it if the connection closes before a response.
     * A response with status 401 loses its body.
     */
    public Response sendPostOnce(ClusterFile.Node node, String path, Map<String, String> headers, String json)
            throws IOException {
        byte[] body = json.getBytes(StandardCharsets.UTF_8);
        RequestSetup setup = connection -> {
            configurePost(connection, headers, "application/json");
            connection.setFixedLengthStreamingMode(body.length);
        };
        return sendBody(openConnection(node, path, setup), body);
    }

    private static void configurePost(HttpURLConnection connection, Map<String, String> headers, String contentType)
            throws IOException {
        connection.setRequestMethod("POST");
        connection.setRequestProperty("Content-Type", contentType);
        headers.forEach(connection::setRequestProperty);
        connection.setDoOutput(true);
    }

    private static Response sendBody(HttpURLConnection connection, byte[] body) throws IOException {
        try (OutputStream output = connection.getOutputStream()) {
            output.write(body);
        }
        return readResponse(connection);
    }

    private HttpURLConnection openConnection(ClusterFile.Node node, String path, RequestSetup setup)
            throws IOException {
        URL url = URI.create(node.httpUrl().replaceFirst("/$", "") + path).toURL();
        List<String> protocols = requiresTls ? List.of("https") : List.of("http", "https");
        if (!protocols.contains(url.getProtocol())) {
            throw new IOException("httpUrl=" + node.httpUrl() + " must start with " + String.join(" or ", protocols));
        }
        return connector.connectToUrl(url, connection -> {
            connection.setInstanceFollowRedirects(false);
            connection.setConnectTimeout(CONNECT_TIMEOUT_MS);
            connection.setReadTimeout(Math.toIntExact(readTimeout.toMillis()));
            connection.setRequestProperty("Authorization", "Bearer " + token);
            connection.setRequestProperty(
                    NodeIdentity.HTTP_HEADER, new NodeIdentity(clusterId, node.id()).formatHeader());
            setup.configureConnection(connection);
        });
    }

    private static Response readResponse(HttpURLConnection connection) throws IOException {
        int statusCode = readStatusCode(connection);
        boolean failed = statusCode >= HttpURLConnection.HTTP_BAD_REQUEST;
        // HttpURLConnection takes the end of the stream for the end of the headers, and of a body without a length.
        if (!failed
                && connection.getContentLengthLong() < 0
                && connection.getHeaderField("Transfer-Encoding") == null) {
            throw new EOFException("the response of " + connection.getURL() + " ends within its headers");
        }
        try (InputStream input = failed ? connection.getErrorStream() : connection.getInputStream()) {
            Response response = new Response(statusCode, input == null ? new byte[0] : input.readAllBytes());
            // The intended node was not reached, so this is a failure to connect.
            return statusCode == HTTP_MISDIRECTED_REQUEST ? response.requireOk() : response;
        }
    }

    private static int readStatusCode(HttpURLConnection connection) throws IOException {
        try {
            return connection.getResponseCode();
        } catch (SocketException e) {
            // A TLS port closes a plaintext connection without a response. The subclasses are failures to reconnect.
            if (connection instanceof HttpsURLConnection || e.getClass() != SocketException.class) {
                throw e;
            }
            throw new SocketException(e.getMessage() + "; if it uses TLS, set caCertificate and an https httpUrl");
        }
    }

    /** Returns a context that trusts only caCertificate, which is in PEM. */
    public static SSLContext createTlsContext(String caCertificate) {
        try {
            InputStream pem = new ByteArrayInputStream(caCertificate.getBytes(StandardCharsets.US_ASCII));
            KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
            trustStore.load(null, null);
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
                trustStore.setCertificateEntry("ca-" + trustStore.size(), certificate);
            }
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(trustStore);
            SSLContext context = SSLContext.getInstance("TLSv1.3");
            context.init(null, trust.getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException | IOException e) {
            throw new IllegalArgumentException("caCertificate is not a valid PEM certificate", e);
        }
    }
}
