package io.hotshard.kafka;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;

/** Reads whole pages from the HTTP route of the change feed, on one node after another. */
final class ChangeStream implements AutoCloseable {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    /** A node sends a page at least once a second. */
    private static final int TIMEOUT_MS = 4000;

    private static final Set<String> FINAL_ERRORS = Set.of("CURSOR_EXPIRED", "HISTORY_LOST", "PERMISSION_DENIED");

    /** A node that is cut off gives these for a new token or table. So they are final only if most nodes agree. */
    private static final Set<String> REFUSALS = Set.of("INVALID_ARGUMENT", "UNAUTHENTICATED");

    record Page(List<JsonNode> changes, String cursor) {}

    private final ConnectorSettings settings;
    private final List<String> nodeUrls = new ArrayList<>();
    private final Set<Integer> refusingNodeIndexes = new HashSet<>();
    private final String token;
    private final @Nullable SSLSocketFactory tlsSockets;
    private int nodeIndex;
    private @Nullable HttpURLConnection connection;
    private @Nullable BufferedReader lines;

    ChangeStream(Path clusterFile, ConnectorSettings settings) throws IOException {
        JsonNode cluster;
        try {
            cluster = MAPPER.readTree(clusterFile.toFile());
        } catch (JsonProcessingException e) {
            // The parser's message can quote a token.
            throw new IOException("it is not valid JSON");
        }
        this.settings = settings;
        this.token = cluster.path("adminToken").asText(cluster.path("token").asText());
        this.tlsSockets = cluster.hasNonNull("caCertificate")
                ? createTlsSockets(cluster.required("caCertificate").asText())
                : null;
        cluster.path("nodes")
                .forEach(node -> nodeUrls.add(node.path("httpUrl").asText().replaceFirst("/$", "")));
        String urlPattern = tlsSockets == null ? "https?://.+" : "https://.+";
        if (!token.matches("\\p{Graph}+")
                || nodeUrls.isEmpty()
                || !nodeUrls.stream().allMatch(url -> url.matches(urlPattern))) {
            throw new IOException("it needs a token, and nodes whose httpUrl matches " + urlPattern);
        }
        this.nodeIndex = settings.sliceIndex() % nodeUrls.size();
    }

    /**
     * Returns the page after resumeCursor, or if that is empty, a page without changes that precedes a snapshot. After an
     * IOException, the next call asks another node. Throws ConnectException if no retry can succeed.
     */
    Page readPage(String resumeCursor) throws IOException {
        try {
            BufferedReader reader = lines == null ? openStream(resumeCursor) : lines;
            List<JsonNode> changes = new ArrayList<>();
            for (String text = reader.readLine(); text != null; text = reader.readLine()) {
                JsonNode line = MAPPER.readTree(text);
                switch (line.path("type").asText()) {
                    case "CURSOR" -> {
                        refusingNodeIndexes.clear();
                        if (resumeCursor.isEmpty()) {
                            close();
                        }
                        return new Page(changes, line.required("cursor").asText());
                    }
                    case "ERROR" -> throw createError(line);
                    default -> changes.add(line);
                }
            }
            throw new EOFException(nodeUrls.get(nodeIndex) + " has ended the stream");
        } catch (IOException e) {
            close();
            nodeIndex = (nodeIndex + 1) % nodeUrls.size();
            throw e;
        }
    }

    @Override
    public void close() {
        if (connection != null) {
            connection.disconnect();
        }
        connection = null;
        lines = null;
    }

    private BufferedReader openStream(String cursor) throws IOException {
        ObjectNode body = MAPPER.createObjectNode().put("slice", settings.formatSlice());
        settings.tables().forEach(body.putArray("tables")::add);
        if (cursor.isEmpty()) {
            body.put("snapshotCursorOnly", true);
        } else {
            body.put("cursor", cursor);
        }
        HttpURLConnection request = (HttpURLConnection) URI.create(nodeUrls.get(nodeIndex) + "/v1/admin/changes")
                .toURL()
                .openConnection();
        connection = request;
        if (tlsSockets != null) {
            ((HttpsURLConnection) request).setSSLSocketFactory(tlsSockets);
        }
        request.setInstanceFollowRedirects(false);
        request.setConnectTimeout(TIMEOUT_MS);
        request.setReadTimeout(TIMEOUT_MS);
        request.setRequestProperty("Authorization", "Bearer " + token);
        request.setRequestProperty("Content-Type", "application/json");
        request.setDoOutput(true);
        try (OutputStream output = request.getOutputStream()) {
            output.write(MAPPER.writeValueAsBytes(body));
        }
        if (request.getResponseCode() != HttpURLConnection.HTTP_OK) {
            InputStream error = request.getErrorStream();
            throw error == null
                    ? new IOException("statusCode=" + request.getResponseCode())
                    : createError(MAPPER.readTree(error));
        }
        lines = new BufferedReader(new InputStreamReader(request.getInputStream(), StandardCharsets.UTF_8));
        return lines;
    }

    /** Returns the exception for an error that another node may not have, and throws any other. */
    private IOException createError(JsonNode error) {
        String code = error.path("error").asText();
        String message = code + ": " + error.path("message").asText();
        if (REFUSALS.contains(code)) {
            refusingNodeIndexes.add(nodeIndex);
        }
        if (FINAL_ERRORS.contains(code) || 2 * refusingNodeIndexes.size() > nodeUrls.size()) {
            throw new ConnectException(message);
        }
        return new IOException(message);
    }

    private static SSLSocketFactory createTlsSockets(String caCertificate) throws IOException {
        try {
            KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
            authorities.load(null, null);
            InputStream pem = new ByteArrayInputStream(caCertificate.getBytes(StandardCharsets.US_ASCII));
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
                authorities.setCertificateEntry("ca-" + authorities.size(), certificate);
            }
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(authorities);
            SSLContext context = SSLContext.getInstance("TLSv1.3");
            context.init(null, trust.getTrustManagers(), null);
            return context.getSocketFactory();
        } catch (GeneralSecurityException e) {
            throw new IOException("caCertificate is not a valid PEM certificate", e);
        }
    }
}
