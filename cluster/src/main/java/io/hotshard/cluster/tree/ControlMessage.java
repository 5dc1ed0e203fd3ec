package io.hotshard.cluster.tree;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.Codec;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.PartitionRate;
import io.hotshard.cluster.directory.StateDelta;
import io.hotshard.engine.history.WitnessReply;
import io.hotshard.engine.history.WitnessReport;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.replication.CommitPoint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The body of a CONTROL frame. Any message may be lost, duplicated or delayed. */
public sealed interface ControlMessage {
    Codec<ControlMessage> CODEC = new UnionCodec<>(List.of(
            Poll.class,
            Report.class,
            Update.class,
            UpdateRequest.class,
            CommandRequest.class,
            CommandReply.class,
            LostRecords.class,
            RemovalQuery.class,
            RemovalConfirmation.class,
            HotPartitions.class,
            PositionReport.class,
            PositionReply.class,
            CompressedUpdate.class));

    /** Parent to child. The parent has the child's reports through sequence of the child's process incarnation. */
    record Poll(boolean fromRoot, long version, long incarnation, long sequence) implements ControlMessage {}

    /** Child to parent, with the reports of the child's subtree that the parent has not acknowledged. */
    record Report(
            boolean toRoot, long version, long incarnation, long sequence, Summary summary, List<NodeReport> reports)
            implements ControlMessage {}

    /** To a node that has an older version of the cluster state. stateChecksum is that of the sender's state. */
    record Update(StateDelta delta, int stateChecksum) implements ControlMessage {
        public static Update createUpdate(ClusterState state, long knownVersion) {
            return new Update(state.createDelta(knownVersion), state.computeChecksum());
        }

        public byte[] encodeFrame(int clusterVersion) {
            return clusterVersion == ClusterVersions.V1 || delta.baseVersion() != ClusterState.INITIAL_VERSION
                    ? encodeFrame()
                    : new CompressedUpdate(delta.encodeBytes(clusterVersion), stateChecksum).encodeFrame();
        }
    }

    /** An Update with the complete state, from cluster version 2 on. See {@link StateDelta#encodeBytes(int)}. */
    record CompressedUpdate(byte[] delta, int stateChecksum) implements ControlMessage {
        public Update decodeUpdate() {
            return new Update(StateDelta.decodeBytes(delta), stateChecksum);
        }
    }

    /** From a node that no parent polls, or to one whose request had a later version. */
    record UpdateRequest(long version) implements ControlMessage {}

    /** To all directory replicas; the controller answers. */
    record CommandRequest(long requestNumber, byte[] command) implements ControlMessage {}

    /** Unless refusal is set, the cluster state reflects the command from version on. */
    record CommandReply(
            long requestNumber, long version, @Nullable String refusal) implements ControlMessage {
        /** Without a refusal, this version means that the controller holds the command and will reply again. */
        public static final long PENDING_VERSION = 0;
    }

    /**
     * Answers an Update that lacks records of the node's cached state. The receiver forwards it to the directory
     * replicas, which the node may not know.
     */
    record LostRecords(boolean toController, StateDelta records) implements ControlMessage {}

    /** To the voters of a shard, from a node whose removed replica of it cannot open. */
    record RemovalQuery(int shardId, CommitPoint commitPoint) implements ControlMessage {}

    /** From the shard's leader, whose history includes the commit point of query. */
    record RemovalConfirmation(RemovalQuery query) implements ControlMessage {}

    /** From the shard's leader in term. Without rates, it withdraws the previous message. */
    record HotPartitions(int shardId, long term, List<PartitionRate> rates) implements ControlMessage {}

    /** From a shard's leader to each of its witnesses. */
    record PositionReport(WitnessReport report) implements ControlMessage {}

    record PositionReply(WitnessReply reply) implements ControlMessage {}

    default byte[] encodeFrame() {
        ByteWriter writer = new ByteWriter();
        Frames.writeHeader(writer, FrameType.CONTROL, Frames.NO_SHARD);
        CODEC.encode(this, writer);
        return writer.toByteArray();
    }

    static ControlMessage decodeFrame(byte[] frame) {
        return CODEC.decode(Frames.readBody(frame));
    }
}
