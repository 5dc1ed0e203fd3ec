package io.hotshard.cluster;

import io.hotshard.protocol.Clock;
import io.hotshard.protocol.PeerNetwork;
import io.hotshard.storage.disk.Disk;
import java.util.random.RandomGenerator;

/** Everything that a replica uses of the outside world. random must differ between starts of a replica. */
public record ShardEnvironment(PeerNetwork network, Disk disk, Clock clock, RandomGenerator random) {}
