package io.hotshard.client.core;

import io.hotshard.protocol.Hello;

/** Opens connections to nodes. No method here blocks or calls a {@link Listener} before it returns. */
public interface Connector {
    /** An ordered stream of frames in each direction. */
    interface Connection {
        /** Queues frame, even before the connection is established. A closed connection drops it. */
        void sendFrame(byte[] frame);

        /** Returns false while too many bytes are queued. */
        boolean isWritable();

        void close();
    }

    /** The client's side of one connection. Call {@link ClientCore#poll} after each group of events. */
    interface Listener {
        void receiveFrame(byte[] frame);

        /** Bytes have arrived that complete no frame. */
        default void recordPartialFrame() {}

        /** Reports that the connection closed or could not be opened. Later events are ignored. */
        void handleClose(String reason);
    }

    Connection openConnection(int nodeId, String address, Listener listener);

    /** Returns the {@link Hello#tokenListVersion} of a connection that opens now. */
    default long getTokenListVersion() {
        return Hello.NO_TOKEN_LIST_VERSION;
    }
}
