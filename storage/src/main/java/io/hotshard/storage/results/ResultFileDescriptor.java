package io.hotshard.storage.results;

import io.hotshard.storage.files.FileDigest;

/** What is needed to verify and search a result file. An empty file has maxTimestampMs below zero. */
public record ResultFileDescriptor(
        FileDigest digest, long minTimestampMs, long maxTimestampMs, long hashSeed, int blockCount) {}
