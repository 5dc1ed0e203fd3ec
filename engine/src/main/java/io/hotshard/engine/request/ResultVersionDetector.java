package io.hotshard.engine.request;

import io.hotshard.engine.batch.BatchFormat;
import io.hotshard.engine.batch.EffectRouter;
import io.hotshard.engine.batch.EffectSink;
import io.hotshard.engine.move.ImagePart;
import io.hotshard.protocol.ClusterVersions;
import org.jspecify.annotations.Nullable;

/** Finds the lowest cluster version in which every node can read the request results of some batches. One thread at a time. */
public final class ResultVersionDetector implements EffectRouter {
    private final StoredResult stored = new StoredResult();
    private int clusterVersion = ClusterVersions.V1;

    public static int detectVersion(byte[] batch) {
        ResultVersionDetector detector = new ResultVersionDetector();
        detector.addBatch(batch);
        return detector.clusterVersion;
    }

    public void addBatch(byte[] batch) {
        if (clusterVersion < ClusterVersions.V3) {
            BatchFormat.applyBatch(batch, this);
        }
    }

    public int getClusterVersion() {
        return clusterVersion;
    }

    @Override
    public @Nullable EffectSink selectSink(long partitionHash, int tableId) {
        return null;
    }

    @Override
    public void addResult(
            long partitionHash, long requestIdHigh, long requestIdLow, byte[] result, int offset, int length) {
        if (clusterVersion < ClusterVersions.V3 && !ImagePart.isPart(requestIdHigh)) {
            stored.readHeader(result, offset, length);
            clusterVersion = stored.hasSipHashes() ? ClusterVersions.V3 : clusterVersion;
        }
    }
}
