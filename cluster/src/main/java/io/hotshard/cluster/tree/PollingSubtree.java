package io.hotshard.cluster.tree;

import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.tree.ControlMessage.Poll;
import io.hotshard.cluster.tree.ControlMessage.Report;
import io.hotshard.cluster.tree.ControlMessage.Update;
import io.hotshard.protocol.PeerNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One position of the control tree: it polls its children, passes new versions down, and collects their reports.
 *
 * <p>The shape follows from node IDs, as in a binary heap whose root is the controller. The children of an unresponsive
 * or removed node are polled by its nearest live ancestor.
 */
public final class PollingSubtree {
    public static final int ROOT = -1;
    public static final int FAN_OUT = 10;

    private record SequencedReport(NodeReport report, long sequence) {}

    private static final class Child {
        long lastHeardMs;

        @Nullable
        Report lastReport;

        /**
         * Whether a report of the child's process has covered all its live nodes. The first one can answer a poll of this
         * node's previous controller or process, and so omit what only that one received.
         */
        boolean hasFullReport;

        Child(long nowMs) {
            lastHeardMs = nowMs;
        }
    }

    private final int position;
    private final PeerNetwork network;
    private final ControlOptions options;
    private final SortedMap<Integer, SequencedReport> reportsByNodeId = new TreeMap<>();
    private SortedMap<Integer, Child> childrenByNodeId = new TreeMap<>();
    private long sequence;
    private long nextPollMs;

    /** position is a node ID or {@link #ROOT}. */
    public PollingSubtree(int position, PeerNetwork network, ControlOptions options) {
        this.position = position;
        this.network = network;
        this.options = options;
    }

    /** Returns when to call it again. */
    public long pollChildren(ClusterState state, long nowMs) {
        if (nowMs >= nextPollMs) {
            nextPollMs = nowMs + options.pollIntervalMs();
            selectChildren(state, nowMs);
            childrenByNodeId.forEach(
                    (nodeId, child) -> sendPoll(nodeId, child.hasFullReport ? child.lastReport : null, state));
        }
        return nextPollMs;
    }

    /** Sends state, which has just replaced previousVersion, to the children that respond. */
    public void spreadState(ClusterState state, long previousVersion, long nowMs) {
        byte[] frame = Update.createUpdate(state, previousVersion).encodeFrame();
        childrenByNodeId.forEach((nodeId, child) -> {
            if (!isUnresponsive(child, nowMs)) {
                network.sendFrame(nodeId, frame);
            }
        });
    }

    public void handleReport(int nodeId, Report report, ClusterState state, long nowMs) {
        Child child = childrenByNodeId.get(nodeId);
        if (child == null || isOutdated(report, child.lastReport)) {
            return;
        }
        boolean wasUnresponsive = isUnresponsive(child, nowMs);
        child.lastHeardMs = nowMs;
        child.hasFullReport = (child.hasFullReport
                        && child.lastReport != null
                        && child.lastReport.incarnation() == report.incarnation())
                || isFullReport(report);
        child.lastReport = report;
        report.reports().forEach(this::putReport);
        if (wasUnresponsive) {
            // From now on, only this child supplies the reports of its descendants.
            selectChildren(state, nowMs);
        }
    }

    public void putReport(NodeReport report) {
        if (!report.equals(findReport(report.nodeId()))) {
            reportsByNodeId.put(report.nodeId(), new SequencedReport(report, ++sequence));
        }
    }

    /** Returns the last report of a node, which may no longer be live. */
    public @Nullable NodeReport findReport(int nodeId) {
        SequencedReport entry = reportsByNodeId.get(nodeId);
        return entry == null ? null : entry.report();
    }

    /** Returns the aggregate of the children that respond, and of localSummaries. */
    public Summary createSummary(List<Summary> localSummaries, long nowMs) {
        List<Summary> parts = new ArrayList<>(localSummaries);
        for (Child child : childrenByNodeId.values()) {
            if (child.lastReport != null && !isUnresponsive(child, nowMs)) {
                parts.add(child.lastReport.summary());
            }
        }
        return Summary.mergeSummaries(parts);
    }

    long getSequence() {
        return sequence;
    }

    List<NodeReport> getReportsAfter(long acknowledgedSequence) {
        return reportsByNodeId.values().stream()
                .filter(entry -> entry.sequence() > acknowledgedSequence)
                .map(SequencedReport::report)
                .toList();
    }

    private void sendPoll(int nodeId, @Nullable Report lastReport, ClusterState state) {
        long incarnation = lastReport == null ? 0 : lastReport.incarnation();
        long acknowledgedSequence = lastReport == null ? 0 : lastReport.sequence();
        Poll poll = new Poll(position == ROOT, state.getVersion(), incarnation, acknowledgedSequence);
        network.sendFrame(nodeId, poll.encodeFrame());
    }

    private void selectChildren(ClusterState state, long nowMs) {
        SortedMap<Integer, Child> selected = new TreeMap<>();
        addChildren(position, state, nowMs, selected);
        childrenByNodeId = selected;
    }

    private void addChildren(int parent, ClusterState state, long nowMs, Map<Integer, Child> selected) {
        int firstNodeId = FAN_OUT * (parent + 1);
        int endNodeId = Math.min(firstNodeId + FAN_OUT, state.getNodes().size());
        for (int nodeId = firstNodeId; nodeId < endNodeId; nodeId++) {
            // The descendants of a lost node are often lost too, so the first poll decides whether to adopt the next
            // level.
            long creationMs =
                    parent == position ? nowMs : nowMs - options.getChildTimeoutMs() + options.pollIntervalMs();
            Child child = childrenByNodeId.getOrDefault(nodeId, new Child(creationMs));
            boolean removed = state.getNode(nodeId).isRemoved();
            if (!removed) {
                selected.put(nodeId, child);
            }
            if (removed || isUnresponsive(child, nowMs)) {
                addChildren(nodeId, state, nowMs, selected);
            }
        }
    }

    private boolean isUnresponsive(Child child, long nowMs) {
        return nowMs - child.lastHeardMs >= options.getChildTimeoutMs();
    }

    private static boolean isFullReport(Report report) {
        return report.reports().stream()
                .map(NodeReport::nodeId)
                .collect(Collectors.toSet())
                .containsAll(report.summary().liveNodeIds());
    }

    private static boolean isOutdated(Report report, @Nullable Report lastReport) {
        return lastReport != null
                && lastReport.incarnation() == report.incarnation()
                && lastReport.sequence() > report.sequence();
    }
}
