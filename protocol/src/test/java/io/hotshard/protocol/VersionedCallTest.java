package io.hotshard.protocol;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Priority;
import io.hotshard.api.codec.ByteWriter;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class VersionedCallTest {
    private static final int FUNCTION_ID = 77;
    private static final int ARGUMENT_BYTES = 5;

    @Test
    void permitsEveryJarWithoutJarIds() {
        assertTrue(readCall(encodeCall(List.of())).permitsJar(1));
    }

    @Test
    void permitsTheFirst255JarIds() {
        CallFrame call = readCall(encodeCall(LongStream.range(0, 300).boxed().collect(Collectors.toList())));

        assertEquals(FUNCTION_ID, call.getFunctionId());
        assertEquals(ARGUMENT_BYTES, call.getArgumentLength());
        assertEquals(0, call.getMaxCatalogVersion());
        assertTrue(call.permitsJar(0));
        assertTrue(call.permitsJar(254));
        assertFalse(call.permitsJar(255));
    }

    @Test
    void ignoresSuffixWhoseJarCountExceedsTheCall() {
        byte[] frame = encodeCall(List.of(1L));
        int suffixBytes = 2 + Integer.BYTES + Long.BYTES;
        frame[frame.length - suffixBytes] = 2;

        CallFrame call = readCall(frame);

        assertEquals(ARGUMENT_BYTES + Long.BYTES + suffixBytes, call.getArgumentLength());
        assertEquals(CallFrame.ANY_VERSION, call.getMaxCatalogVersion());
    }

    private static byte[] encodeCall(List<Long> jarIds) {
        ByteWriter writer = new ByteWriter();
        CallFrame.writeHeader(writer, 0, Priority.NORMAL, 1000);
        CallFrame.writeCall(writer, 1, FUNCTION_ID, 2, 3, 4, new byte[ARGUMENT_BYTES], 0, jarIds, CallFlags.NONE);
        return writer.toByteArray();
    }

    private static CallFrame readCall(byte[] frame) {
        CallFrame call = new CallFrame(frame);
        call.readNextCall();
        return call;
    }
}
