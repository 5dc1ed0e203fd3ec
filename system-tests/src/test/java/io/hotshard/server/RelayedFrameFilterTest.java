package io.hotshard.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.hotshard.api.Catalog;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.RelayFrame;
import io.hotshard.protocol.RelayFrame.Kind;
import io.hotshard.server.access.FrameFilter;
import io.hotshard.server.access.Scope;
import io.hotshard.server.access.Token;
import io.hotshard.ticketing.TicketingApplication;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The node has yet to get the application. */
final class RelayedFrameFilterTest {
    private final List<byte[]> sentFrames = new ArrayList<>();
    private final Catalog catalog = new Catalog(new TicketingApplication(), -1, FunctionMonitor.NONE);
    private final FrameFilter filter =
            new FrameFilter(Token.createUnlisted("reads", Scope.READ), () -> catalog, sentFrames::add);

    @Test
    void declinesRelayedFrame() {
        assertNull(
                filter.filterFrame(new RelayFrame(Kind.CLIENT_CALLS, 0, 0, 0, CallFrame.encodeProbe(0)).encodeFrame()));

        assertEquals(
                List.of(FrameType.RELAY, FrameType.REPLIES),
                sentFrames.stream().map(Frames::getType).toList());
        assertEquals(Kind.DECLINE, RelayFrame.decodeFrame(sentFrames.getFirst()).kind());
    }

    @Test
    void rejectsNestedRelayFrame() {
        byte[] inner = new RelayFrame(Kind.CLIENT_CALLS, 0, 0, 0, CallFrame.encodeProbe(0)).encodeFrame();
        byte[] outer = new RelayFrame(Kind.CLIENT_CALLS, 0, 0, 0, inner).encodeFrame();

        assertThrows(MalformedDataException.class, () -> filter.filterFrame(outer));
    }

    @Test
    void onlyRefusesDirectFrame() {
        assertNull(filter.filterFrame(CallFrame.encodeProbe(0)));

        assertEquals(
                List.of(FrameType.REPLIES),
                sentFrames.stream().map(Frames::getType).toList());
    }
}
