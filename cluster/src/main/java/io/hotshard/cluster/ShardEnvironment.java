package io.hotshard.cluster;

import io.hotshard.protocol.Clock;
import io.hotshard.protocol.PeerNetwork;
import io.hotshard.storage.disk.Disk;
import java.util.concurrent.Semaphore;
import java.util.random.RandomGenerator;

/**
 * Everything that a replica uses of the outside world.
 *
 * @param random must differ between starts of a replica
 * @param checkpointPermit shared by the replicas on one disk; a replica holds it while it writes a checkpoint
 */
public record ShardEnvironment(
        PeerNetwork network, Disk disk, Clock clock, RandomGenerator random, Semaphore checkpointPermit) {
    /** Creates the environment of a replica that has disk to itself. */
    public ShardEnvironment(PeerNetwork network, Disk disk, Clock clock, RandomGenerator random) {
        this(network, disk, clock, random, new Semaphore(1));
    }
}
