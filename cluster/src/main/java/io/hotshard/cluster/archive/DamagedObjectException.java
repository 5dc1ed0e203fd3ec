package io.hotshard.cluster.archive;

import java.io.IOException;

/** An object is missing, corrupt or unreadable, although the store answers. */
public class DamagedObjectException extends IOException {
    private final String objectName;

    /** problem continues the sentence that begins with the object's name. */
    public DamagedObjectException(String objectName, String problem) {
        super("object=" + objectName + " " + problem);
        this.objectName = objectName;
    }

    String getObjectName() {
        return objectName;
    }
}
