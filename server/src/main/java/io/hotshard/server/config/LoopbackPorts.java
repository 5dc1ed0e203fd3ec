package io.hotshard.server.config;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Assigns the ports of a cluster that runs on one machine. */
public final class LoopbackPorts {
    /** Linux takes the ports of outgoing connections from 32768 on, so lower ones stay free while a node is down. */
    private static final int SEARCH_END_PORT = 32_768;

    private static final int SEARCH_START_PORT = 20_000;
    private static final int MAX_SEARCH_ATTEMPTS = 100;

    /** UDP sockets on the numbers of reserved TCP ports. They exclude other searches until this process exits. */
    private static final List<DatagramSocket> RESERVATIONS = new ArrayList<>();

    private LoopbackPorts() {}

    /** Gives node i the port basePort + 2i, and the next one for HTTP. */
    public static List<NodeAddress> createAddresses(int basePort, int nodeCount) {
        return IntStream.range(0, nodeCount)
                .map(nodeId -> basePort + 2 * nodeId)
                .mapToObj(port -> new NodeAddress(NodeAddress.LOOPBACK_HOST, port, port + 1, null))
                .toList();
    }

    /** Returns a random base port at which the ports of nodeCount nodes are free, and reserves them. */
    public static synchronized int findFreeBasePort(int nodeCount) throws IOException {
        for (int attempt = 0; attempt < MAX_SEARCH_ATTEMPTS; attempt++) {
            int basePort = ThreadLocalRandom.current().nextInt(SEARCH_START_PORT, SEARCH_END_PORT - 2 * nodeCount) & ~1;
            // A probe binds the port, so it follows the reservation and cannot disturb another cluster's restart.
            if (reservePorts(basePort, nodeCount)
                    && IntStream.range(basePort, basePort + 2 * nodeCount).allMatch(LoopbackPorts::isPortFree)) {
                return basePort;
            }
        }
        throw new IOException("no " + 2 * nodeCount + " consecutive ports from " + SEARCH_START_PORT + " to "
                + SEARCH_END_PORT + " are free");
    }

    private static boolean reservePorts(int basePort, int nodeCount) {
        List<DatagramSocket> sockets = new ArrayList<>();
        try {
            for (NodeAddress address : createAddresses(basePort, nodeCount)) {
                sockets.add(new DatagramSocket(address.port(), InetAddress.ofLiteral(NodeAddress.LOOPBACK_HOST)));
            }
        } catch (SocketException e) {
            sockets.forEach(DatagramSocket::close);
            return false;
        }
        RESERVATIONS.addAll(sockets);
        return true;
    }

    public static boolean isPortFree(int port) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.bind(new InetSocketAddress(InetAddress.ofLiteral(NodeAddress.LOOPBACK_HOST), port));
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
