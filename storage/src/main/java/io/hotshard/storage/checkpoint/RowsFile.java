package io.hotshard.storage.checkpoint;

import io.hotshard.storage.files.FileDigest;
import io.hotshard.storage.files.SharedFile;

/** A completely written file of {@link RowBlock}s. */
record RowsFile(SharedFile file, FileDigest digest) {}
