package io.hotshard.server.node;

import io.hotshard.api.ErrorCode;
import io.hotshard.client.net.ConnectionFailures;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.Hello;
import io.netty.channel.ChannelHandlerContext;
import org.jspecify.annotations.Nullable;

/** Waits for the answer to the HELLO on a connection that this node dialed. */
final class DialHandler extends FrameHandler {
    @FunctionalInterface
    interface AnswerCheck {
        /** Returns why the connection on which answer arrived must not be used, or null. */
        @Nullable
        String findProblem(Hello answer);
    }

    private final Runnable onDuplicate;
    private final AnswerCheck answerCheck;
    private final PeerDialer.Callbacks callbacks;
    private boolean finished;

    DialHandler(Connection connection, Runnable onDuplicate, AnswerCheck answerCheck, PeerDialer.Callbacks callbacks) {
        super(connection);
        this.onDuplicate = onDuplicate;
        this.answerCheck = answerCheck;
        this.callbacks = callbacks;
    }

    @Override
    void handleFrame(FrameType type, byte[] frame) {
        switch (type) {
            case HELLO -> completeHandshake(Hello.decodeFrame(frame));
            case CONNECTION_ERROR -> handleRefusal(CallError.decode(Frames.readBody(frame)));
            default -> throw createTypeError(type, "an answer to HELLO");
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        connection.closeForException(cause);
        failHandshake(ConnectionFailures.describeFailure(cause));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        failHandshake("the connection closed");
    }

    /** Does nothing once the handshake has finished. */
    void failHandshake(String reason) {
        if (!finished) {
            finished = true;
            connection.closeNow();
            callbacks.onFailure().accept(reason);
        }
    }

    private void completeHandshake(Hello hello) {
        String problem = answerCheck.findProblem(hello);
        if (problem == null) {
            finished = true;
            callbacks.onConnected().accept(connection, hello);
        } else {
            failHandshake(problem);
        }
    }

    private void handleRefusal(CallError error) {
        if (error.code() == ErrorCode.PERMISSION_DENIED) {
            onDuplicate.run();
        }
        failHandshake(error.message());
    }
}
