package io.hotshard.client.core;

/** One listener's subscription to the results of a read-only function. Thread-safe. */
public interface Watch extends AutoCloseable {
    /**
     * Returns the System.nanoTime() at which the last successful poll began, or Long.MIN_VALUE before the first result. The
     * listener's last result reflects every write that was acknowledged before that time. Other threads get a poll's time only
     * after the listener has returned. It stops advancing once the watch is closed.
     */
    long getLastPollStartNs();

    /** Ends the watch. A callback that is starting on another thread can still run. */
    @Override
    void close();
}
