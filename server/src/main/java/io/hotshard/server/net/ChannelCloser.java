package io.hotshard.server.net;

import io.netty.channel.Channel;

/** Closes a socket at once. The pipeline's close would continue to read while TLS sends close_notify behind the unsent bytes. */
public final class ChannelCloser {
    private ChannelCloser() {}

    /** Any thread can call it. */
    public static void abortChannel(Channel channel) {
        if (channel.eventLoop().inEventLoop()) {
            channel.unsafe().close(channel.voidPromise());
        } else {
            channel.eventLoop().execute(() -> abortChannel(channel));
        }
    }
}
