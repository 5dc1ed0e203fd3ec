package io.hotshard.cluster.archive;

/** The store fails the reads of one object. That does not prove damage, so the object may be readable later. */
public final class UnreadableObjectException extends DamagedObjectException {
    public UnreadableObjectException(String objectName, String problem) {
        super(objectName, problem);
    }
}
