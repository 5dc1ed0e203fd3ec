package io.hotshard.cluster.backup;

import io.hotshard.cluster.directory.PausedFunctions;
import java.io.IOException;
import java.util.Set;

/** The functions that were paused at a backup's cut. Releases through 0.4.0 neither write nor read this attachment. */
public final class PauseAttachment {
    public static final String NAME = "paused-functions.txt";

    private PauseAttachment() {}

    public static Attachment createAttachment(Set<String> functionNames) {
        return () -> PausedFunctions.encodeNames(functionNames);
    }

    public static Set<String> readFunctionNames(Backup backup) throws IOException {
        return backup.hasAttachment(NAME) ? PausedFunctions.decodeNames(backup.readAttachment(NAME)) : Set.of();
    }
}
