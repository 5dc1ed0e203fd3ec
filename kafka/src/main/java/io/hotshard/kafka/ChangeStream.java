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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads whole pages from the HTTP route of the change feed, on one node after another. */
final class ChangeStream implements AutoCloseable {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final Logger LOGGER = LoggerFactory.getLogger(ChangeStream.class);
    private static final long NODE_LIST_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);

    /** A node sends a page at least once a second. */
    private static final int TIMEOUT_MS = 4000;

    /** Beyond this many characters, a page keeps only each row's last change of each type in a commit. */
    private static final int MAX_VERBATIM_PAGE_LENGTH = 8 << 20;

    private static final Set<String> FINAL_ERRORS = Set.of("CURSOR_EXPIRED", "HISTORY_LOST", "PERMISSION_DENIED");

    /** A node that is cut off gives these for a new token or table. So they are final only if most nodes agree. */
    private static final Set<String> REFUSALS = Set.of("INVALID_ARGUMENT", "UNAUTHENTICATED");

    record Page(List<JsonNode> changes, String cursor) {}

    private static final class OverloadException extends IOException {
        private static final long serialVersionUID = 1;

        OverloadException(String message) {
            super(message);
        }
    }

    private final ConnectorSettings settings;
    private final Path clusterFile;
    private final String clusterId;
    private final NodeRotation nodes;
    private final String token;
    private final @Nullable SSLSocketFactory tlsSockets;
    private final OverloadTimeout overloadTimeout = new OverloadTimeout();
    private long nextNodeListTimeNs = System.nanoTime();
    private @Nullable HttpURLConnection connection;
    private @Nullable BufferedReader lines;

    ChangeStream(Path clusterFile, ConnectorSettings settings) throws IOException {
        JsonNode cluster = readClusterFile(clusterFile);
        this.settings = settings;
        this.clusterFile = clusterFile;
        this.clusterId = getClusterId(cluster);
        this.token = cluster.path("adminToken").asText(cluster.path("token").asText());
        this.tlsSockets = cluster.hasNonNull("caCertificate")
                ? createTlsSockets(cluster.required("caCertificate").asText())
                : null;
        this.nodes = new NodeRotation(readNodeUrls(cluster), settings.sliceIndex());
    }

    /**
     * Returns the page after resumeCursor, or if that is empty, a page without changes that precedes a snapshot. After an
     * IOException, the next call asks another node. Throws ConnectException if no retry can succeed.
     */
    Page readPage(String resumeCursor) throws IOException {
        try {
            BufferedReader reader = lines == null ? openStream(resumeCursor) : lines;
            Map<Object, JsonNode> changesByKey = new LinkedHashMap<>();
            long pageLength = 0;
            for (String text = reader.readLine(); text != null; text = reader.readLine()) {
                JsonNode line = MAPPER.readTree(text);
                pageLength += text.length();
                switch (line.path("type").asText()) {
                    case "CURSOR" -> {
                        nodes.recordPage();
                        overloadTimeout.recordPage();
                        refreshNodeList();
                        if (resumeCursor.isEmpty()) {
                            close();
                        }
                        return new Page(
                                List.copyOf(changesByKey.values()),
                                line.required("cursor").asText());
                    }
                    case "ERROR" -> throw createError(line, true);
                    default -> {
                        Object key = pageLength > MAX_VERBATIM_PAGE_LENGTH && line.has("key")
                                ? List.of(
                                        line.path("type"), line.path("table"), line.path("key"), line.path("commitId"))
                                : pageLength;
                        changesByKey.remove(key);
                        changesByKey.put(key, line);
                    }
                }
            }
            throw new EOFException(nodes.getUrl() + " has ended the stream");
        } catch (IOException e) {
            close();
            if (overloadTimeout.recordFailure(e instanceof OverloadException, System.nanoTime())) {
                throw new ConnectException(
                        "no node has a stream for slice " + settings.formatSlice()
                                + "; lower hotshard.slice.count, stop other consumers, or list more nodes: "
                                + e.getMessage(),
                        e);
            }
            nodes.selectNextNode();
            rereadClusterFile();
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
        HttpURLConnection request = createRequest("/v1/admin/changes");
        connection = request;
        request.setRequestProperty("Content-Type", "application/json");
        request.setDoOutput(true);
        try (OutputStream output = request.getOutputStream()) {
            output.write(MAPPER.writeValueAsBytes(body));
        }
        if (request.getResponseCode() != HttpURLConnection.HTTP_OK) {
            InputStream error = request.getErrorStream();
            throw error == null
                    ? new IOException("statusCode=" + request.getResponseCode())
                    : createError(MAPPER.readTree(error), false);
        }
        lines = new BufferedReader(new InputStreamReader(request.getInputStream(), StandardCharsets.UTF_8));
        return lines;
    }

    private HttpURLConnection createRequest(String path) throws IOException {
        HttpURLConnection request =
                (HttpURLConnection) URI.create(nodes.getUrl() + path).toURL().openConnection();
        if (tlsSockets != null) {
            ((HttpsURLConnection) request).setSSLSocketFactory(tlsSockets);
        }
        request.setInstanceFollowRedirects(false);
        request.setConnectTimeout(TIMEOUT_MS);
        request.setReadTimeout(TIMEOUT_MS);
        request.setRequestProperty("Authorization", "Bearer " + token);
        return request;
    }

    private void refreshNodeList() {
        if (System.nanoTime() - nextNodeListTimeNs < 0) {
            return;
        }
        try (InputStream body = createRequest("/v1/nodes").getInputStream()) {
            nodes.applyNodeList(MAPPER.readTree(body));
        } catch (IOException e) {
            LOGGER.debug("The node list is unavailable: {}", e.toString());
        }
        nextNodeListTimeNs = System.nanoTime() + NODE_LIST_INTERVAL_NS;
    }

    /** All known nodes can have been replaced while the task was paused. Another cluster's nodes must not get the token. */
    private void rereadClusterFile() {
        try {
            JsonNode cluster = readClusterFile(clusterFile);
            if (getClusterId(cluster).equals(clusterId)) {
                nodes.setListedUrls(readNodeUrls(cluster));
            }
        } catch (IOException e) {
            LOGGER.debug("The cluster file is unusable: {}", e.toString());
        }
    }

    private static JsonNode readClusterFile(Path path) throws IOException {
        try {
            return MAPPER.readTree(path.toFile());
        } catch (JsonProcessingException e) {
            // The parser's message can quote a token.
            throw new IOException("it is not valid JSON");
        }
    }

    private static String getClusterId(JsonNode cluster) {
        return cluster.path("clusterId").asText(cluster.path("token").asText());
    }

    private List<String> readNodeUrls(JsonNode cluster) throws IOException {
        List<String> nodeUrls = new ArrayList<>();
        cluster.path("nodes")
                .forEach(node -> nodeUrls.add(node.path("httpUrl").asText().replaceFirst("/$", "")));
        String urlPattern = tlsSockets == null ? "https?://.+" : "https://.+";
        if (!token.matches("\\p{Graph}+")
                || nodeUrls.isEmpty()
                || !nodeUrls.stream().allMatch(url -> url.matches(urlPattern))) {
            throw new IOException("it needs a token, and nodes whose httpUrl matches " + urlPattern);
        }
        return nodeUrls;
    }

    /** Returns the exception for an error that another node may not have, and throws any other. A started stream has the tables. */
    private IOException createError(JsonNode error, boolean isStarted) {
        String code = error.path("error").asText();
        String message = code + ": " + error.path("message").asText();
        if (FINAL_ERRORS.contains(code)
                || (isStarted && code.equals("INVALID_ARGUMENT"))
                || (REFUSALS.contains(code) && nodes.recordRefusal())) {
            throw new ConnectException(message);
        }
        return code.equals("OVERLOADED") ? new OverloadException(message) : new IOException(message);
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
