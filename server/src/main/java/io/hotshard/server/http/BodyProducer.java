package io.hotshard.server.http;

import java.io.IOException;
import java.io.OutputStream;

/** Writes a response's body of any length, on a thread of its own. It runs once, also if the connection has closed. */
@FunctionalInterface
public interface BodyProducer {
    /** body blocks while the peer does not read. */
    void writeBody(OutputStream body) throws IOException, InterruptedException;
}
