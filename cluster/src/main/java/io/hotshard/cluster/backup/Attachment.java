package io.hotshard.cluster.backup;

import java.io.IOException;

/** A file that a backup only stores. It is read when it is written, so that one at a time is in memory. */
@FunctionalInterface
public interface Attachment {
    byte[] readContent() throws IOException;
}
