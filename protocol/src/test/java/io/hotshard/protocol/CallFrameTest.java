package io.hotshard.protocol;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class CallFrameTest {
    @ParameterizedTest
    @EnumSource
    void recognizesProbeOnlyInFrameOfCalls(FrameType type) {
        byte[] frame = CallFrame.encodeProbe(1);
        frame[0] = (byte) type.ordinal();

        assertEquals(type == FrameType.CALLS, CallFrame.isProbe(frame));
    }

    @Test
    void doesNotParseExportFrameWithLengthOfProbe() {
        byte[] frame = CallFrame.encodeProbe(1);
        Arrays.fill(frame, (byte) -1);
        frame[0] = (byte) FrameType.EXPORT.ordinal();

        assertFalse(CallFrame.isProbe(frame));
    }
}
