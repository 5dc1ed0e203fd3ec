package io.hotshard.engine.link;

/** The protocols that run over a leader's links. They repeat no message and keep no retransmission timer. */
public interface LinkUser {
    /** Loads what message will touch into the processor's cache. The caller must store the meaningless result. */
    long prefetchMessage(ShardLink link, LinkMessage message);

    /**
     * Returns true once message is applied or parked. After false, the link passes it again before any later message. So
     * the cause must end without any message of another shard.
     */
    boolean tryHandleMessage(ShardLink link, LinkMessage message, long nowNs);

    /**
     * The other shard has a new leader, and the link has discarded all messages for the previous one. Sends what the
     * local state still requires, since that leader may have received a message without committing its effect.
     */
    void rebuildStream(ShardLink link);

    /** Polled from each sent message on, until it returns NONE. */
    LinkWait getWait(ShardLink link);
}
