package io.hotshard.cluster.archive;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Immutable objects, whose names are paths with slashes. Methods block. Thread-safe. */
public interface ObjectStore {
    /**
     * Identifies a store.
     *
     * @param uri an absolute directory, or {@code s3://BUCKET/PREFIX}
     * @param s3Endpoint null for a directory and for AWS
     */
    record Location(String uri, @Nullable String s3Endpoint) {}

    @FunctionalInterface
    interface Opener {
        ObjectStore openStore(Location location) throws IOException;
    }

    Location getLocation();

    /** Creates the object atomically and durably. Returns false, having changed nothing, if it exists. */
    boolean createObject(String name, byte[] content) throws IOException;

    /** Creates or overwrites the object atomically and durably. Only for a name that determines its content. */
    void replaceObject(String name, byte[] content) throws IOException;

    /** Returns the bytes from offset on, which are fewer than maxLength only at the end. Returns null if it is absent. */
    byte @Nullable [] readObject(String name, int offset, int maxLength) throws IOException;

    /** Returns the last segments of the objects and directories directly in directory, in ascending order. */
    List<String> listNames(String directory) throws IOException;

    /** The object need not exist. */
    void deleteObject(String name) throws IOException;
}
