package io.hotshard.bench.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.hotshard.bench.workload.Json;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.NoRouteToHostException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Duration;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * The connection between a coordinator and a generator or a scenario's host, or between two generators. It carries plans,
 * times and results, and no commands. Each side proves that it has the cluster's token without sending it.
 */
public final class CoordinatorConnection implements Closeable {
    public enum Role {
        COORDINATOR,
        PARTICIPANT
    }

    private static final int PROTOCOL_VERSION = 4;
    private static final Duration CONNECT_RETRY_INTERVAL = Duration.ofMillis(200);
    private static final int HANDSHAKE_TIMEOUT_MS = 5_000;
    /** Longer than a warm-up, and than a generator's wait for its last replies. */
    private static final int PARTICIPANT_TIMEOUT_MS = 300_000;

    private static final int CHALLENGE_BYTES = 32;
    private static final String MAC_ALGORITHM = "HmacSHA256";

    final DataInputStream input;
    final DataOutputStream output;
    final Socket socket;

    /** Takes ownership of socket, and authenticates the other side. */
    public CoordinatorConnection(Socket socket, String token, Role role) throws IOException {
        this.socket = socket;
        try {
            socket.setTcpNoDelay(true);
            socket.setKeepAlive(true);
            // The coordinator greets one generator at a time, so the last of hundreds waits for all the others.
            socket.setSoTimeout(role == Role.COORDINATOR ? HANDSHAKE_TIMEOUT_MS : PARTICIPANT_TIMEOUT_MS);
            input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
            output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
            authenticatePeer(token, role);
            // A generator waits for as long as the coordinator loads, audits or waits for other generators.
            socket.setSoTimeout(role == Role.COORDINATOR ? PARTICIPANT_TIMEOUT_MS : 0);
        } catch (IOException exception) {
            socket.close();
            throw exception;
        }
    }

    /** Connects to the coordinator at address, which can start after this process. */
    public static Socket connectSocket(InetSocketAddress address) throws IOException, InterruptedException {
        long deadlineNs = System.nanoTime() + Coordinator.JOIN_TIMEOUT.toNanos();
        while (true) {
            try {
                return new Socket(address.getHostString(), address.getPort());
            } catch (ConnectException | NoRouteToHostException exception) {
                if (System.nanoTime() - deadlineNs > 0) {
                    throw new IOException(
                            "no coordinator at " + address + " after " + Coordinator.JOIN_TIMEOUT, exception);
                }
                Thread.sleep(CONNECT_RETRY_INTERVAL);
            }
        }
    }

    public void sendJson(Object value) throws IOException {
        byte[] bytes = Json.MAPPER.writeValueAsBytes(value);
        output.writeInt(bytes.length);
        output.write(bytes);
        output.flush();
    }

    public <T> T receiveJson(Class<T> type) throws IOException {
        return Json.MAPPER.readValue(input.readNBytes(input.readInt()), type);
    }

    void sendBoolean(boolean value) throws IOException {
        output.writeBoolean(value);
        output.flush();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private void authenticatePeer(String token, Role role) throws IOException {
        byte[] challenge = new byte[CHALLENGE_BYTES];
        new SecureRandom().nextBytes(challenge);
        output.writeInt(PROTOCOL_VERSION);
        output.write(challenge);
        output.flush();
        int version = input.readInt();
        if (version != PROTOCOL_VERSION) {
            throw new IOException(socket.getRemoteSocketAddress() + " has protocol version=" + version
                    + ", not the supported version=" + PROTOCOL_VERSION);
        }
        output.write(computeProof(token, role, input.readNBytes(CHALLENGE_BYTES)));
        output.flush();
        Role peerRole = role == Role.COORDINATOR ? Role.PARTICIPANT : Role.COORDINATOR;
        byte[] expectedProof = computeProof(token, peerRole, challenge);
        if (!MessageDigest.isEqual(expectedProof, input.readNBytes(expectedProof.length))) {
            throw new IOException(socket.getRemoteSocketAddress() + " does not have the cluster's token");
        }
    }

    /** The role is part of the proof, so that a peer cannot reflect a challenge to its sender. */
    private static byte[] computeProof(String token, Role role, byte[] challenge) {
        try {
            Mac mac = Mac.getInstance(MAC_ALGORITHM);
            mac.init(new SecretKeySpec(token.getBytes(UTF_8), MAC_ALGORITHM));
            mac.update(role.name().getBytes(UTF_8));
            return mac.doFinal(challenge);
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException(MAC_ALGORITHM + " is unavailable", exception);
        }
    }
}
