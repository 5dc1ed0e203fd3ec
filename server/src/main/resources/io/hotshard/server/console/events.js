// Describes the changes between two snapshots.

/** @import { Snapshot } from "./snapshot.js" */
/** @typedef {{timeMs: number, className: string, text: string}} ClusterEvent */
import { formatCount } from "./dom.js";

/** More changes of one kind are reported as a count, so that the loss of a zone is one line. */
const MAX_LISTED_CHANGES = 3;

/** @type {(earlier: Snapshot, later: Snapshot) => ClusterEvent[]} */
export function findEvents(earlier, later) {
  /** @type {(className: string, summary: string, texts: string[]) => ClusterEvent[]} */
  const createEvents = (className, summary, texts) =>
    (texts.length > MAX_LISTED_CHANGES ? [`${formatCount(texts.length)} ${summary}`] : texts).map((text) => ({
      timeMs: later.timeMs,
      className,
      text,
    }));
  const earlierHealth = new Map(earlier.nodes.map((node) => [node.nodeId, node.health]));
  const earlierLeaders = new Map(earlier.shards.map((shard) => [shard.shardId, shard.leaderNodeId]));
  const nodes = later.nodes.filter(
    (node) => (node.health === "UNAVAILABLE") !== (earlierHealth.get(node.nodeId) === "UNAVAILABLE"),
  );
  const shards = later.shards.filter((shard) => shard.leaderNodeId !== earlierLeaders.get(shard.shardId));
  const lostNodes = nodes
    .filter((node) => node.health === "UNAVAILABLE")
    .map((node) => `Node ${node.nodeId} is unreachable`);
  const returnedNodes = nodes
    .filter((node) => node.health !== "UNAVAILABLE")
    .map((node) => `Node ${node.nodeId} is reachable`);
  const lostLeaders = shards
    .filter((shard) => shard.leaderNodeId === null)
    .map((shard) => `Shard ${shard.shardId} has no leader`);
  const newLeaders = shards.flatMap((shard) =>
    shard.leaderNodeId === null ? [] : `Shard ${shard.shardId} is led by node ${shard.leaderNodeId}`,
  );
  const directoryNodeId = later.directory?.cell.leaderNodeId ?? null;
  const directoryChanges =
    directoryNodeId === (earlier.directory?.cell.leaderNodeId ?? null)
      ? []
      : [directoryNodeId === null ? "The directory has no leader" : `The directory is led by node ${directoryNodeId}`];
  return [
    ...createEvents(directoryNodeId === null ? "unavailable" : "neutral", "", directoryChanges),
    ...createEvents("unavailable", "nodes are unreachable", lostNodes),
    ...createEvents("healthy", "nodes are reachable", returnedNodes),
    ...createEvents("unavailable", "shards have no leader", lostLeaders),
    ...createEvents("neutral", "shards have a new leader", newLeaders),
  ];
}
