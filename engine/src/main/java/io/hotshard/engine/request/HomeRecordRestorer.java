package io.hotshard.engine.request;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.batch.EffectRouter;
import io.hotshard.engine.batch.EffectSink;
import io.hotshard.protocol.HomeRedirect;
import io.hotshard.protocol.ReplyFrame;
import java.util.OptionalLong;

/**
 * Passes on the effects of a backup, and replaces its home records with one for each result that has followed any. A record
 * commits first, but on another shard, whose copy can end earlier. So the backup can lack a request's first or second record.
 */
public final class HomeRecordRestorer implements EffectRouter {
    private final boolean keepsRecords;
    private final EffectRouter target;
    private final StoredResult stored = new StoredResult();
    private final ByteWriter homeRecord = new ByteWriter();

    /** With keepsRecords, it passes on the backup's records too, and so produces the same effects as release 0.4.0. */
    public HomeRecordRestorer(boolean keepsRecords, EffectRouter target) {
        this.keepsRecords = keepsRecords;
        this.target = target;
    }

    @Override
    public EffectSink selectSink(long partitionHash, int tableId) {
        return target;
    }

    @Override
    public void addResult(
            long partitionHash, long requestIdHigh, long requestIdLow, byte[] result, int offset, int length) {
        stored.readHeader(result, offset, length);
        if (!keepsRecords && result[stored.getReplyOffset()] == ReplyFrame.HOME_REDIRECT) {
            return;
        }
        target.addResult(partitionHash, requestIdHigh, requestIdLow, result, offset, length);
        OptionalLong recordPartitionHash = stored.findRecordPartition(requestIdHigh, requestIdLow);
        if (recordPartitionHash.isEmpty()) {
            return;
        }
        homeRecord.clear();
        stored.copyFingerprints(homeRecord);
        homeRecord.writeBytes(new HomeRedirect(HomeRedirect.Target.RECORDED_HOME, partitionHash).encodeReply());
        target.addResult(
                recordPartitionHash.getAsLong(),
                requestIdHigh,
                requestIdLow,
                homeRecord.getArray(),
                0,
                homeRecord.getLength());
    }
}
