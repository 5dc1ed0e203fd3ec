package io.hotshard.server.admin;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.NodeRecord;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Follows the cluster state with one request per poll, where a survey asks every node. A node that is cut off has an outdated
 * state, so it changes nodes regularly. Methods block. Thread-safe.
 */
public final class StatePoller {
    /** Several polls share a connection. */
    private static final int POLLS_PER_NODE = 5;

    private static final int MAX_ATTEMPT_COUNT = 4;

    /** The requests that a poller makes. */
    interface Source {
        ClusterState surveyState() throws IOException;

        ClusterState fetchState(int nodeId) throws IOException;
    }

    private final Source source;
    private @Nullable ClusterState state;
    private int nodeIndex = ThreadLocalRandom.current().nextInt();
    private long pollCount;

    StatePoller(Source source) {
        this.source = source;
    }

    /** Returns an older version than before only if a survey finds no newer one, as after a recovery of the directory. */
    public synchronized ClusterState pollState() throws IOException {
        ClusterState fetched = state == null ? null : fetchCurrentState(state);
        state = fetched != null ? fetched : source.surveyState();
        return state;
    }

    private @Nullable ClusterState fetchCurrentState(ClusterState known) {
        List<Integer> nodeIds = known.getNodes().stream()
                .filter(node -> !node.isRemoved())
                .map(NodeRecord::nodeId)
                .toList();
        if (++pollCount % POLLS_PER_NODE == 0) {
            nodeIndex++;
        }
        for (int attempt = 0; attempt < Math.min(MAX_ATTEMPT_COUNT, nodeIds.size()); attempt++, nodeIndex++) {
            try {
                ClusterState fetched = source.fetchState(nodeIds.get(Math.floorMod(nodeIndex, nodeIds.size())));
                if (fetched.getVersion() >= known.getVersion()) {
                    return fetched;
                }
            } catch (IOException _) {
                // The survey reports the failure if no node answers.
            }
        }
        return null;
    }
}
