package io.hotshard.api.codec;

/** The last step of the hashes of partitions and arguments. It is a storage format. */
public final class BitMixer {
    private BitMixer() {}

    /** The 64-bit finalizer of MurmurHash3. */
    public static long mixBits(long bits) {
        bits = (bits ^ (bits >>> 33)) * 0xFF51AFD7ED558CCDL;
        bits = (bits ^ (bits >>> 33)) * 0xC4CEB9FE1A85EC53L;
        return bits ^ (bits >>> 33);
    }
}
