package io.hotshard.engine.request;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Priority;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.call.ClientCall;
import io.hotshard.engine.call.ConstructedArguments;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.protocol.SipFingerprints;
import io.hotshard.protocol.legacy.LegacyFingerprints;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class StoredResultTest {
    private static final int FUNCTION_ID = 77;
    private static final byte[] ARGUMENTS = {1, 2, 3};

    @ParameterizedTest
    @ValueSource(ints = {Integer.BYTES, Long.BYTES})
    void matchesSentOrConstructedArgumentsWithLegacyFingerprint(int fingerprintBytes) {
        ByteWriter result = new ByteWriter();
        result.writeByte(0);
        result.writeLong(LegacyFingerprints.computeFingerprint(FUNCTION_ID, ARGUMENTS));
        result.truncate(1 + fingerprintBytes);
        result.writeByte(ReplyFrame.RESULT);
        StoredResult header = new StoredResult();
        header.readHeader(result.getArray(), 0, result.getLength());
        ClientCall otherCall = createCall(new byte[] {3, 2, 1});

        assertTrue(header.matchesArguments(createCall(ARGUMENTS)));
        assertFalse(header.matchesArguments(otherCall));
        otherCall.constructedArguments = ConstructedArguments.computeFingerprints(FUNCTION_ID, ARGUMENTS);
        assertTrue(header.matchesArguments(otherCall));
    }

    private static ClientCall createCall(byte[] arguments) {
        ByteWriter writer = new ByteWriter();
        CallFrame.writeHeader(writer, 0, Priority.NORMAL, 1000);
        CallFrame.writeCall(writer, 1, FUNCTION_ID, 0, 0, 0, arguments);
        CallFrame frame = new CallFrame(writer.toByteArray());
        frame.readNextCall();
        ClientCall call = new ClientCall();
        call.readHeader(null, frame, 0);
        call.argumentBytes = arguments.length;
        call.fingerprint = SipFingerprints.computeFingerprint(FUNCTION_ID, arguments, 0, arguments.length);
        return call;
    }
}
