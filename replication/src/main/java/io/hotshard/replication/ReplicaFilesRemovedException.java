package io.hotshard.replication;

/** The files of an open replica are gone, and a majority of others has its data. Close it, and open it again. */
public final class ReplicaFilesRemovedException extends RuntimeException {
    ReplicaFilesRemovedException(int shardId) {
        super("the files of shardId=" + shardId + " have been removed, so the replica rejoins through its leader");
    }
}
