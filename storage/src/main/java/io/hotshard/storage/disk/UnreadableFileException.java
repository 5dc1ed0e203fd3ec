package io.hotshard.storage.disk;

import java.io.IOException;

/** The device has failed a read of an open file. The failure can be temporary, so the file does not count as damaged. */
public final class UnreadableFileException extends IOException {
    public UnreadableFileException(String fileName, IOException cause) {
        super("cannot read file=" + fileName + ": " + cause.getMessage(), cause);
    }
}
