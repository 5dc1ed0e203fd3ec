package io.hotshard.api;

import static io.hotshard.api.codec.BitMixer.mixBits;

import io.hotshard.api.codec.KeyDigest;

/**
 * A family of partitions, such as {@code event} in {@code event:42}.
 *
 * <p>A partition's hash determines its shard and is part of every stored key, so the hash function is a storage
 * format. It is a bijection within one kind.
 */
public final class PartitionKind {
    private final String name;
    private final long salt;

    private PartitionKind(String name) {
        this.name = name;
        this.salt = mixBits(name.hashCode());
    }

    public static PartitionKind define(String name) {
        return new PartitionKind(Names.requireIdentifier("partition kind", name));
    }

    public String getName() {
        return name;
    }

    /** Returns the integer that stands for a String, UUID or byte[] partition ID in the methods that take a long. */
    public static long computePartitionId(Object partitionId) {
        return KeyDigest.computePartitionId(partitionId);
    }

    public long hashPartition(long partitionId) {
        return mixBits(partitionId ^ salt);
    }

    /** Inverts {@link #hashPartition}. */
    public long getPartitionId(long partitionHash) {
        long bits = (partitionHash ^ (partitionHash >>> 33)) * 0x9CB4B2F8129337DBL;
        bits = (bits ^ (bits >>> 33)) * 0x4F74430C22A54005L;
        return bits ^ (bits >>> 33) ^ salt;
    }

    /** Returns the name of a partition of this kind, such as event:42. */
    public String formatPartition(long partitionHash) {
        return name + ":" + getPartitionId(partitionHash);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof PartitionKind kind && name.equals(kind.name);
    }

    @Override
    public int hashCode() {
        return name.hashCode();
    }

    @Override
    public String toString() {
        return name;
    }
}
