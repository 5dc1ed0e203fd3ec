package io.hotshard.cluster.controller;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.Codec;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.PartitionRate;
import io.hotshard.cluster.tree.UnionCodec;
import java.util.List;

/** An operator's request to the controller. Repeating one has no further effect. */
public sealed interface Command {
    Codec<Command> CODEC = new UnionCodec<>(List.of(
            AddNode.class,
            RemoveNode.class,
            Isolate.class,
            EndIsolation.class,
            PutSetting.class,
            AddShard.class,
            CancelRemoval.class,
            IsolateOnNodes.class,
            IsolatePartitions.class,
            PrepareStop.class));

    /** Adds node, whose ID must be the next unused one. */
    record AddNode(NodeRecord node) implements Command {}

    /** Moves the replicas of a node, live or not, to other nodes, and then removes it. */
    record RemoveNode(int nodeId) implements Command {}

    /** Keeps a node whose removal has not finished. The replicas that are leaving it still do. */
    record CancelRemoval(int nodeId) implements Command {}

    /** Rebuilds at once, even during an outage, the lost replicas without which a node's shards could not commit while it is down. */
    record PrepareStop(int nodeId) implements Command {}

    /** Gives a partition such as event:42 its own shard. */
    record Isolate(String partition) implements Command {}

    /** Like {@link Isolate}, for a restore. Nodes are selected as for {@link AddShard}. */
    record IsolateOnNodes(String partition, List<Integer> preferredNodeIds) implements Command {}

    /**
     * Packs partitions into shared dedicated shards by their expected peak rates. It is refused if the nodes cannot carry
     * them, and the earlier ones, after the loss of any zone.
     *
     * @param nodeCallsPerSecond the calls that one node can serve as a leader; 0 keeps the present value or the default
     * @param dryRun whether to change nothing
     * @param force whether to accept overloaded nodes
     */
    record IsolatePartitions(List<PartitionRate> partitions, long nodeCallsPerSecond, boolean dryRun, boolean force)
            implements Command {}

    /** Returns an isolated partition to a general shard. */
    record EndIsolation(String partition) implements Command {}

    /**
     * Distributes a value to all nodes; see {@link SettingRecord}. Unless the setting has this value already, it must
     * be at expectedVersion, where 0 means absent.
     */
    record PutSetting(String name, byte[] value, long expectedVersion) implements Command {
        public static final long ANY_VERSION = -1;
    }

    /**
     * Adds an empty shard for the restore of a backup of backupBytes, unless shardId is in use, or any one node could hold
     * all the rows. Nodes are selected in the order of preferredNodeIds, as far as their zones allow.
     */
    record AddShard(int shardId, boolean dedicated, List<Integer> preferredNodeIds, long backupBytes)
            implements Command {}

    default boolean selectsNodes() {
        return this instanceof Isolate
                || this instanceof IsolateOnNodes
                || this instanceof IsolatePartitions
                || this instanceof AddShard
                || this instanceof PrepareStop;
    }

    default byte[] encodeBytes() {
        ByteWriter writer = new ByteWriter();
        CODEC.encode(this, writer);
        return writer.toByteArray();
    }

    static Command decodeBytes(byte[] bytes) {
        return CODEC.decode(new ByteReader(bytes));
    }
}
