package io.hotshard.server.config;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/**
 * Addresses for the nodes of a warm-up. Each port stays bound to a socket that does not listen. A node can then listen
 * on it, also after a restart, but the kernel gives it to no other process.
 */
public final class ScratchAddresses implements Closeable {
    /** A second loopback address, so that a warm-up cannot take the port of a local node that has yet to start. */
    static final String HOST = "127.0.0.2";

    private final List<Socket> sockets = new ArrayList<>();

    public List<NodeAddress> reserveAddresses(int nodeCount) throws IOException {
        List<NodeAddress> addresses = new ArrayList<>();
        while (addresses.size() < nodeCount) {
            addresses.add(new NodeAddress(HOST, reservePort(), reservePort(), null));
        }
        return addresses;
    }

    @Override
    public void close() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    private int reservePort() throws IOException {
        Socket socket = new Socket();
        sockets.add(socket);
        socket.setReuseAddress(true);
        socket.bind(new InetSocketAddress(InetAddress.ofLiteral(HOST), 0));
        return socket.getLocalPort();
    }
}
