package io.hotshard.engine.link;

import io.hotshard.api.codec.ByteWriter;

/** What the leader of one shard says to the leader of another. A change of either leader can lose or repeat it. */
public interface LinkMessage {
    /** The first byte of a loan message is below this, and that of a move message is not. */
    int FIRST_MOVE_TYPE = 16;

    void encode(ByteWriter writer);
}
