package io.hotshard.server.config;

import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class ScratchAddressesTest {
    @Test
    void keepsPortBoundWhileNodeRestarts() throws IOException {
        InetSocketAddress socketAddress;
        try (ScratchAddresses scratchAddresses = new ScratchAddresses()) {
            NodeAddress address = scratchAddresses.reserveAddresses(1).getFirst();
            socketAddress = new InetSocketAddress(address.host(), address.port());
            listenOnce(socketAddress, true);
            assertThrows(BindException.class, () -> listenOnce(socketAddress, false));
            listenOnce(socketAddress, true);
        }
        listenOnce(socketAddress, false);
    }

    private static void listenOnce(InetSocketAddress address, boolean reuseAddress) throws IOException {
        try (ServerSocket socket = new ServerSocket()) {
            socket.setReuseAddress(reuseAddress);
            socket.bind(address);
        }
    }
}
