package io.hotshard.api;

import java.io.Serializable;

/**
 * Returns a String, UUID or byte[] partition ID for arguments of type A. It is Serializable only so that a server can find
 * its bytecode.
 */
@FunctionalInterface
public interface KeySelector<A> extends Serializable {
    Object selectKey(A arguments);
}
