package io.hotshard.api;

import java.io.Serializable;
import java.util.function.ToLongFunction;

/** Returns a partition ID for arguments of type A. It is Serializable only so that a server can find its bytecode. */
@FunctionalInterface
public interface PartitionSelector<A> extends ToLongFunction<A>, Serializable {}
