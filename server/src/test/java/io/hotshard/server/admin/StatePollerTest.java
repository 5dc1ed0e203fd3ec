package io.hotshard.server.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.StateDelta;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class StatePollerTest implements StatePoller.Source {
    private static final long UNREACHABLE = 0;

    private final long[] versionsByNodeId = {5, 5, 5};
    private final StatePoller poller = new StatePoller(this);
    private int surveyCount;
    private int requestCount;

    @Test
    void asksOneNodeAfterTheFirstSurvey() throws IOException {
        pollVersions(21);

        assertEquals(1, surveyCount);
        assertEquals(20, requestCount);
    }

    @Test
    void passesNodesThatAreUnreachableOrOutdated() throws IOException {
        pollVersions(1);
        versionsByNodeId[0] = UNREACHABLE;
        versionsByNodeId[1] = 6;

        long[] versions = pollVersions(30);

        assertTrue(Arrays.stream(versions).skip(5).allMatch(version -> version == 6), Arrays.toString(versions));
        assertEquals(1, surveyCount);
    }

    @Test
    void followsADirectoryWhoseVersionHasDecreased() throws IOException {
        pollVersions(1);
        Arrays.fill(versionsByNodeId, 3);

        assertEquals(3, poller.pollState().getVersion());
    }

    @Override
    public ClusterState surveyState() {
        surveyCount++;
        return createState(Arrays.stream(versionsByNodeId).max().orElseThrow());
    }

    @Override
    public ClusterState fetchState(int nodeId) throws IOException {
        requestCount++;
        if (versionsByNodeId[nodeId] == UNREACHABLE) {
            throw new IOException("nodeId=" + nodeId + " is unreachable");
        }
        return createState(versionsByNodeId[nodeId]);
    }

    private long[] pollVersions(int pollCount) throws IOException {
        long[] versions = new long[pollCount];
        for (int index = 0; index < pollCount; index++) {
            versions[index] = poller.pollState().getVersion();
        }
        return versions;
    }

    private ClusterState createState(long version) {
        List<NodeRecord> nodes = IntStream.range(0, versionsByNodeId.length)
                .mapToObj(nodeId -> new NodeRecord(
                        nodeId, "node" + nodeId + ":1", "http://node" + nodeId, "", "", false, NodeRecord.State.ACTIVE))
                .toList();
        return ClusterState.EMPTY.applyDelta(new StateDelta(0, version, nodes, List.of(), List.of()));
    }
}
