package io.hotshard.protocol;

/** The first byte of a frame is one of these ordinals, so add new constants at the end. */
public enum FrameType {
    /** Opens a connection: {@link Hello}. The node answers a client with DIRECTORY or CONNECTION_ERROR. */
    HELLO,
    /** Precedes the closing of a connection by a node. The body is one {@link CallError}. */
    CONNECTION_ERROR,
    /** Asks for DIRECTORY. No body. */
    DIRECTORY_REQUEST,
    /** The body is a {@link Directory}. */
    DIRECTORY,
    /** Client to shard: {@link CallFrame}. */
    CALLS,
    /** Shard to client: {@link ReplyFrame}. */
    REPLIES,
    /** Client to shard, for administrators only: {@link ExportFrame}. The shard answers in REPLIES. */
    EXPORT,
    /** Between the replicas of one shard. */
    REPLICATION,
    /** Between the leaders of two shards. */
    LOANS,
    /** Between the agents of two nodes. */
    CONTROL,
    /** {@link RelayFrame}, between two nodes or between a client and a node. */
    RELAY,
    /** Between an administrator and any replica: a ChangeMessage of the change feed. Between replicas: a ForwardedLocate. */
    CHANGES,
    /** Tests an idle connection between two nodes. No body. */
    KEEP_ALIVE,
    /** A node has received bytes on this connection, and has nothing else to send. No body. */
    ACKNOWLEDGEMENT,
    /** Between two nodes, before the first frame of a newly active version. The body is {@link ClusterVersions}. */
    CLUSTER_VERSION,
    /** Between two nodes that support cluster version 3: the version of the sender's token list, and the list if it is newer. */
    TOKEN_LIST
}
