package io.hotshard.client.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;

import io.hotshard.api.ErrorCode;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.RangeMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A cluster that is restored from copies can send a newer directory with fewer nodes. */
class RestoredDirectoryTest {
    @Test
    void timesOutCallAfterDirectoryHasLostNode() {
        FakeCluster cluster = new FakeCluster(ClientOptions.DEFAULT, 1, Map.of(0, FakeCluster.ADDRESSES.get(0)));
        cluster.client.connectToAllNodes();
        cluster.advanceMs(100);
        cluster.directory = new Directory(
                2, FakeCluster.ADDRESSES.subList(0, 2), List.of(List.of(0, 1)), RangeMap.divideEqually(1));
        cluster.connections.get(0).sendToClient(cluster.directory.encodeFrame());
        cluster.advanceMs(100);
        List.of(0, 1, 2).forEach(cluster::killNode);
        cluster.advanceMs(100);

        FakeCluster.Completion completion = cluster.submitCall(1);
        cluster.advanceMs(FakeCluster.TIMEOUT_MS + 100);

        assertNotNull(completion.error);
        assertEquals(ErrorCode.UNAVAILABLE, completion.error.getErrorCode());
    }
}
