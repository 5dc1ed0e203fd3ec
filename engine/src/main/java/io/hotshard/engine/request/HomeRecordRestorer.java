package io.hotshard.engine.request;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.batch.EffectRouter;
import io.hotshard.engine.batch.EffectSink;
import io.hotshard.protocol.HomeRedirect;
import java.util.OptionalLong;

/**
 * Passes on the effects of a backup, and replaces its home records with one for each result that has followed any. A record
 * commits first, but on another shard, whose copy can end earlier. So the backup can lack any of a request's records.
 * It keeps the record in the declared home of an array, whose result can come from a call that has not followed it.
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
        if (!keepsRecords && stored.isHomeRecord()) {
            if (stored.isFirstArrayRecord(partitionHash)) {
                long homeHash = stored.decodeHomeRecord().partitionHash();
                startRecord();
                StoredResult.writeDeclaredHomeTag(homeRecord, partitionHash);
                finishRecord(partitionHash, requestIdHigh, requestIdLow, homeHash, 0);
            }
            return;
        }
        target.addResult(partitionHash, requestIdHigh, requestIdLow, result, offset, length);
        long sentIdLow = requestIdLow ^ stored.getKeySalt();
        OptionalLong recordPartitionHash = stored.findRecordPartition(requestIdHigh, sentIdLow);
        if (recordPartitionHash.isEmpty()) {
            return;
        }
        OptionalLong firstHomeHash = stored.findFirstArrayHome();
        if (firstHomeHash.isPresent()) {
            // It must name the same partition as the backup's own record.
            startRecord();
            finishRecord(recordPartitionHash.getAsLong(), requestIdHigh, sentIdLow, firstHomeHash.getAsLong(), 0);
        }
        startRecord();
        finishRecord(
                firstHomeHash.orElse(recordPartitionHash.getAsLong()),
                requestIdHigh,
                sentIdLow,
                partitionHash,
                stored.getKeySalt());
    }

    private void startRecord() {
        homeRecord.clear();
        stored.copyFingerprints(homeRecord);
    }

    /** The record has no version, since the restored cluster numbers its own. */
    private void finishRecord(long partitionHash, long requestIdHigh, long requestIdLow, long homeHash, long keySalt) {
        homeRecord.writeBytes(
                new HomeRedirect(HomeRedirect.Target.RECORDED_HOME, homeHash, HomeRedirect.NO_VERSION, keySalt)
                        .encodeReply(partitionHash));
        target.addResult(partitionHash, requestIdHigh, requestIdLow, homeRecord.getArray(), 0, homeRecord.getLength());
    }
}
