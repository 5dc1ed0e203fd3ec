package io.hotshard.storage.files;

import java.io.IOException;

/** A file is missing, or does not hold the bytes that were written to it. */
public final class DamagedFileException extends IOException {
    public DamagedFileException(String fileName, String reason) {
        super("file=" + fileName + " is damaged: " + reason);
    }
}
