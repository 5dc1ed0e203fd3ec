package io.hotshard.engine.request;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.batch.BatchFormat;
import io.hotshard.engine.batch.EffectSink;
import io.hotshard.protocol.Fingerprints;
import io.hotshard.protocol.HomeRedirect;
import io.hotshard.protocol.ReplyFrame;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class HomeRecordRestorerTest {
    private static final int FUNCTION_ID = 7;
    private static final long HOME_HASH = 42;
    private static final long ID_HIGH = 1L << 50;
    private static final long ID_LOW = -3;

    @ParameterizedTest(name = "hasHomeRecord={0}")
    @ValueSource(booleans = {false, true})
    void addsHomeRecordOnlyOfResultThatHadOne(boolean hasHomeRecord) {
        ByteWriter result = startResult();
        if (hasHomeRecord) {
            StoredResult.writeHomeRecordTag(result, FUNCTION_ID);
        }
        result.writeBytes(new byte[] {ReplyFrame.RESULT, 0});
        BatchFormat restored = new BatchFormat();

        addResult(new HomeRecordRestorer(false, (_, _) -> restored), HOME_HASH, result);

        BatchFormat expected = new BatchFormat();
        addResult(expected, HOME_HASH, result);
        if (hasHomeRecord) {
            ByteWriter homeRecord = startResult();
            homeRecord.writeBytes(new HomeRedirect(HomeRedirect.Target.RECORDED_HOME, HOME_HASH).encodeReply());
            addResult(expected, HomeRedirect.hashRecordPartition(FUNCTION_ID, ID_HIGH, ID_LOW), homeRecord);
        }
        assertArrayEquals(expected.takeBatch(), restored.takeBatch());
    }

    /** Without the second record, the first would lead a retry to a partition that has no result. */
    @ParameterizedTest(name = "isSecondRecord={0}")
    @ValueSource(booleans = {false, true})
    void omitsHomeRecordOfBackup(boolean isSecondRecord) {
        ByteWriter homeRecord = startResult();
        if (isSecondRecord) {
            StoredResult.writeHomeRecordTag(homeRecord, FUNCTION_ID);
        }
        homeRecord.writeBytes(new HomeRedirect(HomeRedirect.Target.RECORDED_HOME, HOME_HASH).encodeReply());
        BatchFormat restored = new BatchFormat();

        addResult(new HomeRecordRestorer(false, (_, _) -> restored), HOME_HASH + 1, homeRecord);

        assertArrayEquals(new BatchFormat().takeBatch(), restored.takeBatch());
    }

    @Test
    void keepsHomeRecordInRestoreThatEarlierReleaseBegan() {
        ByteWriter homeRecord = startResult();
        homeRecord.writeBytes(new HomeRedirect(HomeRedirect.Target.RECORDED_HOME, HOME_HASH).encodeReply());
        BatchFormat restored = new BatchFormat();

        addResult(new HomeRecordRestorer(true, (_, _) -> restored), HOME_HASH + 1, homeRecord);

        BatchFormat expected = new BatchFormat();
        addResult(expected, HOME_HASH + 1, homeRecord);
        assertArrayEquals(expected.takeBatch(), restored.takeBatch());
    }

    private static ByteWriter startResult() {
        ByteWriter result = new ByteWriter();
        StoredResult.writeFingerprints(result, (byte) 0, Fingerprints.WIDE_FLAG + 1, Fingerprints.WIDE_FLAG + 2, false);
        return result;
    }

    private static void addResult(EffectSink sink, long partitionHash, ByteWriter result) {
        sink.addResult(partitionHash, ID_HIGH, ID_LOW, result.getArray(), 0, result.getLength());
    }
}
