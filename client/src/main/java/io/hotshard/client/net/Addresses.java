package io.hotshard.client.net;

import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the addresses of nodes. */
public final class Addresses {
    private static final Pattern HOST_AND_PORT = Pattern.compile("(?:\\[(.+)]|([^:\\s]+)):([0-9]{1,5})");
    private static final int MAX_PORT = 65_535;

    private Addresses() {}

    /** Parses host:port or [IPv6]:port without resolving the host, or throws IllegalArgumentException. */
    public static InetSocketAddress parseAddress(String address) {
        Matcher matcher = HOST_AND_PORT.matcher(address);
        int port = matcher.matches() ? Integer.parseInt(matcher.group(3)) : 0;
        if (port < 1 || port > MAX_PORT) {
            throw new IllegalArgumentException(
                    "address '" + address + "' is not host:port with a port from 1 to " + MAX_PORT);
        }
        return InetSocketAddress.createUnresolved(matcher.group(matcher.group(1) != null ? 1 : 2), port);
    }
}
