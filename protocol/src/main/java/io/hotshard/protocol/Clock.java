package io.hotshard.protocol;

/** The time source of protocol code, injected so that a simulator can drive it. */
public interface Clock {
    /** Returns non-negative monotonic time, for timeouts. */
    long getMonotonicNs();

    /** Returns milliseconds since the epoch. It can jump in either direction. */
    long getWallTimeMs();
}
