package io.hotshard.testkit;

import java.util.Map;

/** A copy of a node's data directory. It can be restored any number of times, on any machine of that node. */
record DiskImage(Map<Integer, ReplicaImage> replicasByShardId, Map<String, byte[]> agentFiles) {
    /** The files of one replica by name, and whether a bit of them may have been flipped. */
    record ReplicaImage(Map<String, byte[]> files, boolean corrupted, long maxDurableIndex) {
        static final ReplicaImage EMPTY = new ReplicaImage(Map.of(), false, 0);
    }

    static final DiskImage EMPTY = new DiskImage(Map.of(), Map.of());
}
