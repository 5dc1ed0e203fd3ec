// The JSON form of Snapshot.java, for the type check of the scripts. This file is not served.

export type Health = "HEALTHY" | "WARNING" | "DEGRADED" | "UNAVAILABLE";

export interface ReplyRate {
  function: string;
  status: string;
  kind: "OK" | "REJECTION" | "ERROR";
  perSecond: number;
}

export interface Traffic {
  durationMs: number;
  replyRates: ReplyRate[];
  p50Ms: number | null;
  p99Ms: number | null;
}

export interface NodeCell {
  nodeId: number;
  address: string;
  health: Health;
  leaderCount: number;
  leadsDirectory: boolean;
  repliesPerSecond: number;
}

export interface ShardCell {
  shardId: number;
  health: Health;
  leaderNodeId: number | null;
  repliesPerSecond: number;
  queuedCallCount: number;
  lagEntries: number | null;
}

export interface ReplicaSummary {
  nodeId: number;
  state: string;
  arbiter: boolean;
  demoted: boolean;
  verified: boolean;
  caughtUp: boolean;
  lagEntries: number | null;
}

export interface ShardSummary {
  shardId: number;
  term: number;
  rowCount: number;
  replicas: ReplicaSummary[];
  problem: string | null;
}

export interface HotPartition {
  partition: string;
  callsPerSecond: number;
  shardId: number;
  leaderNodeId: number | null;
  replies: {
    okPerSecond: number;
    rejectionsPerSecond: number;
    errorsPerSecond: number;
    p50Ms: number | null;
    p99Ms: number | null;
  } | null;
  shardRefusalsPerSecond: number | null;
}

export interface Snapshot {
  version: number;
  timeMs: number;
  intervalMs: number;
  servingNodeId: number;
  otherNodeUrls: string[];
  traffic: Traffic | null;
  verdict: { health: Health; summary: string; problems: string[] };
  maintenance: {
    applicationVersions: number[];
    warmingNodeIds: number[];
    restartUnsafeNodeIds: number[];
    pausedFunctions: string[];
  };
  hotPartitions: HotPartition[];
  nodes: NodeCell[];
  shards: ShardCell[];
  worstShards: ShardSummary[];
  directory: { cell: ShardCell; summary: ShardSummary } | null;
}
