package io.hotshard.engine.execution;

import io.hotshard.api.Catalog;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Has another thread decode large frames while they are queued. The executor never waits for that thread: it decodes any
 * call that is not ready itself. See journal/measurements/throughput.md.
 */
final class LookaheadDecoder {
    /** Decoding a smaller frame takes about as long as waking the thread. */
    static final int MIN_FRAME_BYTES = 8 * 1024;
    /** Bounds the decoded calls that a young collection must copy. It covers several batches of the cheapest calls. */
    static final int MAX_TOTAL_BYTES = 1024 * 1024;

    private final @Nullable Consumer<Runnable> decoderThread;
    private final Clock clock;
    private final List<Lookahead> lookaheads = new ArrayList<>();
    private int totalBytes;

    private @Nullable CallFrame currentFrame;
    private @Nullable Lookahead currentLookahead;

    LookaheadDecoder(@Nullable Consumer<Runnable> decoderThread, Clock clock) {
        this.decoderThread = decoderThread;
        this.clock = clock;
    }

    /** Starts decoding a frame that has just been queued. Half of the limit is kept for the frames that are being served. */
    void offerFrame(Catalog catalog, ClientConnection connection, CallFrame frame) {
        if (totalBytes < MAX_TOTAL_BYTES / 2) {
            submitFrame(catalog, connection, frame);
        }
    }

    private void submitFrame(Catalog catalog, ClientConnection connection, CallFrame frame) {
        if (decoderThread != null
                && frame.getUnreadBytes() >= MIN_FRAME_BYTES
                && frame.getUnreadBytes() <= MAX_TOTAL_BYTES - totalBytes) {
            Lookahead lookahead = new Lookahead(catalog, frame);
            lookaheads.add(lookahead);
            totalBytes += lookahead.byteCount;
            currentFrame = null;
            decoderThread.accept(() -> lookahead.decodeCalls(connection, clock));
        }
    }

    /** Returns the lookahead of a frame that is being served, or null. */
    @Nullable
    Lookahead selectLookahead(Catalog catalog, ClientConnection connection, CallFrame frame) {
        if (frame != currentFrame) {
            currentFrame = frame;
            currentLookahead = findLookahead(frame);
            if (currentLookahead == null) {
                // The frame arrived behind a long queue, or is a part of a split one.
                submitFrame(catalog, connection, frame);
            }
        }
        return currentLookahead;
    }

    /** Drops the frames whose calls have all been started or refused. */
    void removeFinishedFrames() {
        currentFrame = null;
        currentLookahead = null;
        for (int index = lookaheads.size() - 1; index >= 0; index--) {
            if (!lookaheads.get(index).frame.hasNextCall()) {
                Lookahead finished = lookaheads.remove(index);
                finished.cancelDecoding();
                totalBytes -= finished.byteCount;
            }
        }
    }

    private @Nullable Lookahead findLookahead(CallFrame frame) {
        for (int index = 0; index < lookaheads.size(); index++) {
            if (lookaheads.get(index).frame == frame) {
                return lookaheads.get(index);
            }
        }
        return null;
    }
}
