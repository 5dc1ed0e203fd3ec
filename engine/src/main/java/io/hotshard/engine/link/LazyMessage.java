package io.hotshard.engine.link;

/**
 * A message that refers to its content, such as stored rows. A link encodes it for each transmission, so it takes almost
 * no heap while it waits. If its content is gone, {@link #encode} must write a message without effect, since a
 * frame without messages is no segment.
 */
public interface LazyMessage extends LinkMessage {
    /** Exceeds the encoding of any message's fields besides its content. */
    int MAX_HEADER_BYTES = OBJECT_BYTES;

    int getContentBytes();
}
