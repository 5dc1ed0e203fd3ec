package io.hotshard.storage.files;

/** The size and the CRC32C of a whole file. */
public record FileDigest(long sizeBytes, int checksum) {}
