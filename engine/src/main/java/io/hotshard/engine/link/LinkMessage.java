package io.hotshard.engine.link;

import io.hotshard.api.codec.ByteWriter;

/** What the leader of one shard says to the leader of another. A change of either leader can lose or repeat it. */
public interface LinkMessage {
    /** The first byte of a loan message is below this, and that of a move message is not. */
    int FIRST_MOVE_TYPE = 16;

    /** About the heap of a decoded message without its arrays. */
    int OBJECT_BYTES = 64;

    void encode(ByteWriter writer);

    /** Returns about how much the heap of the decoded message exceeds its encoding. */
    default int getDecodingOverheadBytes() {
        return OBJECT_BYTES;
    }
}
