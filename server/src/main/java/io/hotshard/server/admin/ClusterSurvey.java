package io.hotshard.server.admin;

import java.util.Map;

/** A cluster's status, and the reports of the reachable nodes from which it was derived. */
public record ClusterSurvey(ClusterStatus status, Map<Integer, NodeStatus> reportsByNodeId) {}
