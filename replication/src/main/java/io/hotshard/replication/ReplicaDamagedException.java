package io.hotshard.replication;

/** An open replica has a damaged result file, which its leader can replace. Close it, and open it again. */
public final class ReplicaDamagedException extends RuntimeException {
    ReplicaDamagedException(int shardId) {
        super("shardId=" + shardId + " has a damaged result file, so the replica rejoins through its leader");
    }
}
