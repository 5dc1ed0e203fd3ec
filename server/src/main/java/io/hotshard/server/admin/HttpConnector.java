package io.hotshard.server.admin;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.URI;
import java.net.URL;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Connects to any address of a URL's host, whereas HttpURLConnection tries only the first. Thread-safe. */
final class HttpConnector {
    /** Sets the method, headers and timeouts of a connection that is not yet connected. */
    @FunctionalInterface
    interface RequestSetup {
        void configureConnection(HttpURLConnection connection) throws IOException;
    }

    private final @Nullable SSLSocketFactory socketFactory;
    /** Tried first, so that an address that drops packets costs only one connect timeout. */
    private final Map<String, InetAddress> lastAddressesByAuthority = new ConcurrentHashMap<>();
    /** HttpsURLConnection reuses a connection only for the same factory. */
    private final Map<String, SSLSocketFactory> factoriesByHost = new ConcurrentHashMap<>();

    /** Without a socketFactory, https trusts the JVM's default authorities. */
    HttpConnector(@Nullable SSLSocketFactory socketFactory) {
        this.socketFactory = socketFactory;
    }

    /** Sends no byte of the request, so trying another address cannot repeat it. */
    HttpURLConnection connectToUrl(URL url, RequestSetup setup) throws IOException {
        List<InetAddress> resolved = List.of(InetAddress.getAllByName(url.getHost()));
        InetAddress lastAddress = lastAddressesByAuthority.get(url.getAuthority());
        List<InetAddress> addresses = resolved.stream()
                .sorted(Comparator.comparing(address -> !address.equals(lastAddress)))
                .toList();
        List<IOException> failures = new ArrayList<>();
        for (InetAddress address : addresses) {
            HttpURLConnection connection =
                    address.equals(resolved.getFirst()) ? openByName(url) : openByAddress(url, address);
            setup.configureConnection(connection);
            try {
                connection.connect();
                lastAddressesByAuthority.put(url.getAuthority(), address);
                return connection;
            } catch (IOException e) {
                // A failed handshake says more about the cause than a refused connection.
                failures.add(e instanceof SSLException ? 0 : failures.size(), e);
            }
        }
        throw failures.getFirst();
    }

    private HttpURLConnection openByName(URL url) throws IOException {
        HttpURLConnection connection = (HttpURLConnection) url.openConnection(Proxy.NO_PROXY);
        if (socketFactory != null && connection instanceof HttpsURLConnection tlsConnection) {
            tlsConnection.setSSLSocketFactory(socketFactory);
        }
        return connection;
    }

    private HttpURLConnection openByAddress(URL url, InetAddress address) throws IOException {
        String authority = NetUtil.toSocketAddressString(
                address.getHostAddress(), url.getPort() < 0 ? url.getDefaultPort() : url.getPort());
        HttpURLConnection connection = openByName(URI.create(url.getProtocol() + "://" + authority + url.getFile())
                .toURL());
        connection.setRequestProperty("Host", url.getAuthority());
        if (connection instanceof HttpsURLConnection tlsConnection) {
            tlsConnection.setSSLSocketFactory(factoriesByHost.computeIfAbsent(
                    url.getHost(), name -> new NamedHostSocketFactory(tlsConnection.getSSLSocketFactory(), name)));
        }
        return connection;
    }
}
