package io.hotshard.server.config;

import io.hotshard.cluster.directory.NodeRecord;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Where clients and peers reach a node. host is a name or an IP address. */
public record NodeAddress(
        String host, int port, int httpPort, @Nullable String zone) {
    public static final int DEFAULT_PORT = 7400;
    public static final String LOOPBACK_HOST = "127.0.0.1";
    private static final int MAX_PORT = 65_535;

    public NodeAddress {
        if (host == null || host.isBlank()) {
            throw new ConfigurationException("host is missing; give a host name or an IP address");
        }
        if (Math.min(port, httpPort) < 1 || Math.max(port, httpPort) > MAX_PORT || port == httpPort) {
            throw new ConfigurationException("port=" + port + " and httpPort=" + httpPort + " of host " + host
                    + " must be two different numbers from 1 to " + MAX_PORT);
        }
    }

    /** Parses {@code HOST[:PORT][/ZONE]}. HTTP uses the next port. */
    public static NodeAddress parseAddress(String text) {
        try {
            URI uri = new URI("//" + text).parseServerAuthority();
            int port = uri.getPort() < 0 ? DEFAULT_PORT : uri.getPort();
            String host = uri.getHost() == null ? "" : uri.getHost().replaceAll("[\\[\\]]", "");
            if (host.matches("[0-9]+")) {
                throw new ConfigurationException(
                        "host " + host + " is one number; write an IPv4 address with four, such as 10.0.0.1");
            }
            String zone = uri.getPath().length() > 1 ? uri.getPath().substring(1) : null;
            return new NodeAddress(host, port, port + 1, zone);
        } catch (URISyntaxException e) {
            throw new ConfigurationException("address '" + text + "' is not of the form HOST[:PORT][/ZONE]", e);
        }
    }

    /** Returns whether host names the loopback interface. Other names are not resolved, and count as remote. */
    public static boolean isLoopbackHost(String host) {
        InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
        return address != null ? address.isLoopbackAddress() : host.equals("localhost");
    }

    /** Nodes on the loopback interface stand in for separate machines. */
    public NodeRecord createRecord(int nodeId, boolean tls, boolean reserved) {
        String machine = isLoopbackHost(host) ? formatAddress() : host;
        return new NodeRecord(
                nodeId,
                formatAddress(),
                formatHttpUrl(tls),
                machine,
                Objects.requireNonNullElse(zone, machine),
                reserved,
                NodeRecord.State.ACTIVE);
    }

    public NodeAddress withZone(String value) {
        return new NodeAddress(host, port, httpPort, value);
    }

    public String formatAddress() {
        return NetUtil.toSocketAddressString(host, port);
    }

    public String formatHttpUrl(boolean tls) {
        return (tls ? "https://" : "http://") + NetUtil.toSocketAddressString(host, httpPort);
    }
}
