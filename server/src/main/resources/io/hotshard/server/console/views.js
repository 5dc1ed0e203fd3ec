// Renders one snapshot into the tiles, tables and grids.

/** @import { ClusterEvent } from "./events.js" */
/** @import { Health, HotPartition, ReplicaSummary, ReplyRate, ShardCell, ShardSummary, Snapshot } from "./snapshot.js" */
/** @typedef {{name: string, health: Health, repliesPerSecond: number | null, details: string[], address?: string}} Cell */
import {
  createElement,
  formatCompact,
  formatCount,
  formatQuantity,
  formatTime,
  getElement,
  replaceContent,
  sumBy,
} from "./dom.js";

const MAX_LARGE_CELLS = 12;
const MAX_MEDIUM_CELLS = 150;
const NO_VALUE = "–";

/** @type {(snapshot: Snapshot, events: ClusterEvent[]) => void} */
export function renderSnapshot(snapshot, events) {
  renderHeader(snapshot);
  renderTiles(snapshot);
  renderFunctions(snapshot);
  renderHotPartitions(snapshot);
  renderMaintenance(snapshot);
  renderEvents(events);
  renderWorstShards(snapshot);
  renderGrid(
    "node-grid",
    snapshot.nodes.map((node) => ({
      ...node,
      name: `Node ${node.nodeId}`,
      repliesPerSecond: snapshot.traffic && node.health !== "UNAVAILABLE" ? node.repliesPerSecond : null,
      details: [
        node.health === "UNAVAILABLE" ? "unreachable" : `leads ${formatCount(node.leaderCount)}`,
        ...(node.leadsDirectory ? ["+ directory"] : []),
      ],
    })),
  );
  /** @type {(shard: ShardCell, name: string, hasRate: boolean) => Cell} */
  const createShardCell = (shard, name, hasRate) => ({
    ...shard,
    name,
    repliesPerSecond: hasRate ? shard.repliesPerSecond : null,
    details: [shard.leaderNodeId === null ? "no leader" : `on node ${shard.leaderNodeId}`],
  });
  renderGrid("shard-grid", [
    ...snapshot.shards.map((shard) => createShardCell(shard, `Shard ${shard.shardId}`, snapshot.traffic !== null)),
    ...(snapshot.directory ? [createShardCell(snapshot.directory.cell, "Directory", false)] : []),
  ]);
}

/** @type {(className: string, text: string) => void} */
export function renderHealth(className, text) {
  Object.assign(getElement("health"), { className, textContent: text });
}

/** @type {(cells: {health: Health}[], health: Health) => number} */
function countCells(cells, health) {
  return cells.filter((cell) => cell.health === health).length;
}

/** @param {Snapshot} snapshot */
function renderHeader({ verdict, servingNodeId, timeMs }) {
  const className = verdict.health.toLowerCase();
  renderHealth(className, verdict.summary.charAt(0).toUpperCase() + verdict.summary.slice(1));
  const problems = Object.assign(getElement("problems"), {
    className: `panel span-12 ${className}`,
    hidden: verdict.problems.length === 0,
  });
  replaceContent(problems, ...verdict.problems.map((problem) => createElement("li", "", problem)));
  getElement("source").textContent = `Served by node ${servingNodeId} · updated ${formatTime(timeMs)}`;
}

/** @param {Snapshot} snapshot */
function renderTiles({ traffic, nodes, shards, directory }) {
  /** @type {(label: string, value: string, note: string, className?: string) => HTMLElement} */
  const createTile = (label, value, note, className = "") =>
    createElement(
      "div",
      "panel",
      createElement("div", "note", label),
      createElement("strong", className, value),
      createElement("div", "note", note),
    );
  /** @type {(label: string, cells: {health: Health}[], remark?: string) => HTMLElement} */
  const createCountTile = (label, cells, remark = "") => {
    const unavailableCount = countCells(cells, "UNAVAILABLE");
    const value = `${formatCount(cells.length - unavailableCount)} / ${formatCount(cells.length)}`;
    return createTile(
      label,
      value,
      `${formatCount(countCells(cells, "DEGRADED"))} degraded${remark}`,
      unavailableCount > 0 ? "unavailable" : "",
    );
  };
  /** @param {(rate: ReplyRate) => boolean} condition */
  const formatRate = (condition) =>
    traffic ? formatCount(sumBy(traffic.replyRates.filter(condition), (rate) => rate.perSecond)) : NO_VALUE;
  /** @param {(shard: ShardCell) => number} getValue */
  const formatMax = (getValue) => formatCount(Math.max(0, ...shards.map(getValue)));
  // Java clients hold the calls of a shard without a leader, so no node can count their failures.
  const errors =
    countCells(shards, "UNAVAILABLE") > 0
      ? "calls to unavailable shards fail"
      : `${formatRate((rate) => rate.kind === "ERROR")} errors`;
  const unknownLagCount = shards.filter((shard) => shard.lagEntries === null && shard.health !== "HEALTHY").length;
  replaceContent(
    getElement("tiles"),
    createTile(
      "Results per second",
      formatRate(() => true),
      `${formatRate((rate) => rate.kind === "OK")} OK · ${errors}`,
    ),
    createTile("Server latency, p99", formatLatency(traffic?.p99Ms), `p50 ${formatLatency(traffic?.p50Ms)}`),
    createTile(
      "Queued calls",
      formatCount(sumBy(shards, (shard) => shard.queuedCallCount)),
      `${formatMax((shard) => shard.queuedCallCount)} on the longest queue`,
    ),
    createTile(
      "Replica lag",
      unknownLagCount > 0 || shards.length === 0 ? NO_VALUE : formatMax((shard) => shard.lagEntries ?? 0),
      unknownLagCount > 0
        ? `unknown for ${formatQuantity(unknownLagCount, "shard")} without a leader`
        : "log entries, slowest replica",
    ),
    createCountTile("Nodes reachable", nodes),
    createCountTile("Shards available", shards, directory ? ` · directory ${directory.cell.health.toLowerCase()}` : ""),
  );
}

/** @param {Snapshot} snapshot */
function renderFunctions({ traffic }) {
  const allRates = traffic?.replyRates ?? [];
  const functions = [...new Set(allRates.map((rate) => rate.function))]
    .map((name) => {
      const rates = allRates.filter((rate) => rate.function === name);
      rates.sort((first, second) => Number(second.kind === "OK") - Number(first.kind === "OK"));
      return { name, rates, total: sumBy(rates, (rate) => rate.perSecond) };
    })
    // Two significant digits keep functions with similar rates from swapping rows at every update.
    .sort((first, second) => Number(second.total.toPrecision(2)) - Number(first.total.toPrecision(2)));
  const maxTotal = Math.max(...functions.map(({ total }) => total));
  const rows = functions.map(({ name, rates, total }) =>
    createRow(
      name,
      total,
      createElement(
        "div",
        "bar",
        ...rates.map((rate) => createBarSegment(rate.kind.toLowerCase(), rate.perSecond / maxTotal)),
      ),
      createElement(
        "div",
        "legend",
        ...rates.map((rate) =>
          createElement("span", rate.kind.toLowerCase(), `${rate.status} ${formatCount(rate.perSecond)}`),
        ),
      ),
    ),
  );
  renderRows("functions", rows, traffic ? "No calls in the last interval" : "Measuring…");
}

/** @param {Snapshot} snapshot */
function renderHotPartitions({ hotPartitions, shards }) {
  const rows = hotPartitions.map(createHotPartitionRow);
  renderRows(
    "hot-partitions",
    rows,
    countCells(shards, "UNAVAILABLE") > 0
      ? "None is known, but unavailable shards report no calls"
      : "No partition is hot",
  );
}

/** @param {HotPartition} hotPartition */
function createHotPartitionRow({ partition, callsPerSecond, shardId, leaderNodeId, replies, shardRefusalsPerSecond }) {
  if (replies === null || leaderNodeId === null) {
    const [className, state] =
      leaderNodeId === null
        ? ["unavailable", "has no leader: all calls wait or fail"]
        : ["neutral", `has a new leader, node ${leaderNodeId}`];
    const text = `shard ${shardId} ${state} (last rate ${formatCount(callsPerSecond)}/s)`;
    return createRow(partition, createElement("span", `dot ${className}`, text), null, null, null, null, null);
  }
  const { okPerSecond, rejectionsPerSecond, errorsPerSecond, p50Ms, p99Ms } = replies;
  const row = createRow(partition, `shard ${shardId} on node ${leaderNodeId}`, okPerSecond, rejectionsPerSecond);
  const errors = createElement("td", "number", formatCount(errorsPerSecond));
  // Refusals are counted per shard, so their sum with a partition's errors is an upper bound.
  if (shardRefusalsPerSecond) {
    errors.textContent = `≤ ${formatCount(errorsPerSecond + shardRefusalsPerSecond)}`;
    errors.title = `Includes ${formatCount(shardRefusalsPerSecond)}/s refused for all partitions of shard ${shardId}`;
  }
  row.append(errors, ...[p50Ms, p99Ms].map((latencyMs) => createElement("td", "number", formatLatency(latencyMs))));
  return row;
}

/** @param {Snapshot} snapshot */
function renderMaintenance({ maintenance }) {
  /** @param {number[]} nodeIds */
  const formatNodes = (nodeIds) => {
    // A single number would read as a count.
    if (nodeIds.length === 1) {
      return `node ${nodeIds.join()}`;
    }
    return nodeIds.length > MAX_LARGE_CELLS ? formatQuantity(nodeIds.length, "node") : nodeIds.join(", ") || "none";
  };
  const facts = {
    "Application version": maintenance.applicationVersions.join(" and "),
    "Nodes warming up": formatNodes(maintenance.warmingNodeIds),
    "Nodes unsafe to restart": formatNodes(maintenance.restartUnsafeNodeIds),
    ...(maintenance.pausedFunctions.length > 0 && { "Paused functions": maintenance.pausedFunctions.join(", ") }),
  };
  replaceContent(
    getElement("maintenance"),
    ...Object.entries(facts).flatMap(([name, value]) => [
      createElement("dt", "note", name),
      createElement("dd", "", value),
    ]),
  );
}

/** @param {ClusterEvent[]} events */
function renderEvents(events) {
  const items = events
    .toReversed()
    .map(({ timeMs, className, text }) =>
      createElement(
        "li",
        "",
        createElement("time", "", formatTime(timeMs)),
        createElement("span", `dot ${className}`, text),
      ),
    );
  replaceContent(
    getElement("events"),
    ...(items.length > 0 ? items : [createElement("li", "empty", "No node or leader has changed")]),
  );
}

/** @param {Snapshot} snapshot */
function renderWorstShards({ worstShards, shards, traffic, directory }) {
  const rows = worstShards.map((summary) =>
    createShardRow(
      String(summary.shardId),
      summary,
      /** @type {ShardCell} */ (shards[summary.shardId]),
      traffic !== null,
    ),
  );
  const directoryRows = directory ? [createShardRow("Directory", directory.summary, directory.cell, false)] : [];
  renderRows("worst-shards", [...rows, ...directoryRows], "No shard is known");
  getElement("shard-table-note").textContent =
    rows.length < shards.length
      ? `the worst and busiest ${rows.length} of ${formatCount(shards.length)}`
      : "worst and busiest first";
}

/** @type {(name: string, summary: ShardSummary, cell: ShardCell, hasRates: boolean) => HTMLElement} */
function createShardRow(name, { rowCount, term, replicas, problem }, cell, hasRates) {
  const figures = [cell.queuedCallCount, cell.lagEntries, rowCount, term];
  return createRow(
    name,
    hasRates ? cell.repliesPerSecond : null,
    ...figures.map((figure) => (cell.leaderNodeId === null ? null : figure)),
    createElement("div", "replicas", ...replicas.map((replica) => createReplicaBadge(replica, cell.leaderNodeId))),
    createElement("span", `dot ${cell.health.toLowerCase()}`, problem ?? "healthy"),
  );
}

/** @type {(replica: ReplicaSummary, leaderNodeId: number | null) => HTMLElement} */
function createReplicaBadge({ nodeId, state, arbiter, demoted, verified, caughtUp, lagEntries }, leaderNodeId) {
  const badge = createElement("span", "", arbiter ? `${nodeId} arbiter` : String(nodeId));
  const lag = lagEntries === null ? "lag unknown" : `${formatCount(lagEntries)} entries behind`;
  badge.title = `Node ${nodeId}: ${state.toLowerCase()}${demoted ? ", demoted" : ""}, ${lag}`;
  if (nodeId === leaderNodeId) {
    badge.className = "leader";
  } else if (state === "UNREACHABLE") {
    badge.className = "unavailable";
  } else if (!verified || !caughtUp) {
    badge.className = "degraded";
  }
  return badge;
}

/** @type {(id: string, cells: Cell[]) => void} */
function renderGrid(id, cells) {
  const grid = getElement(id);
  const hasLabels = cells.length <= MAX_LARGE_CELLS;
  const maxRate = Math.max(1, ...cells.map((cell) => cell.repliesPerSecond ?? 0));
  grid.className = `grid ${hasLabels ? "large" : cells.length <= MAX_MEDIUM_CELLS ? "medium" : "small"}`;
  // Elements are reused, because replacing one would close its tooltip.
  if (grid.childElementCount !== cells.length) {
    grid.replaceChildren(...cells.map(() => createElement("div", "")));
  }
  cells.forEach(({ name, health, repliesPerSecond, details, address }, index) => {
    const element = /** @type {HTMLElement} */ (grid.children[index]);
    const rate = repliesPerSecond === null ? NO_VALUE : `${formatCompact(repliesPerSecond)}/s`;
    element.className = health.toLowerCase();
    element.title = [name, address, health.toLowerCase(), details.join(" "), rate].filter(Boolean).join(" · ");
    element.style.setProperty(
      "--load",
      String(health === "HEALTHY" ? Math.sqrt((repliesPerSecond ?? 0) / maxRate) : 1),
    );
    if (hasLabels) {
      replaceContent(
        element,
        createElement("strong", "", name),
        ...[...details, ...(health === "DEGRADED" || health === "WARNING" ? [health.toLowerCase()] : []), rate].map(
          (line) => createElement("span", "", line),
        ),
      );
    }
  });
}

/** @param {number | null | undefined} latencyMs */
function formatLatency(latencyMs) {
  return typeof latencyMs === "number" ? `${Number(latencyMs.toPrecision(2)).toLocaleString("en-US")} ms` : NO_VALUE;
}

/** @type {(className: string, fraction: number) => HTMLElement} */
function createBarSegment(className, fraction) {
  const segment = createElement("span", className);
  segment.style.width = `${100 * fraction}%`;
  return segment;
}

/**
 * A number is right-aligned, and null is a missing number.
 * @param {(Node | string | number | null)[]} values
 */
function createRow(...values) {
  const cells = values.map((value) =>
    typeof value === "number" || value === null
      ? createElement("td", "number", value === null ? NO_VALUE : formatCount(value))
      : createElement("td", "", value),
  );
  return createElement("tr", "", ...cells);
}

/** @type {(id: string, rows: HTMLElement[], emptyText: string) => void} */
function renderRows(id, rows, emptyText) {
  const body = getElement(id);
  const headings = [...(body.closest("table")?.querySelectorAll("th") ?? [])];
  // On a narrow screen, each cell shows its column's heading.
  for (const row of rows) {
    headings.forEach((heading, index) => row.children[index]?.setAttribute("data-label", heading.textContent));
  }
  const emptyCell = createElement("td", "empty", emptyText);
  emptyCell.setAttribute("colspan", String(headings.length));
  replaceContent(body, ...(rows.length > 0 ? rows : [createElement("tr", "", emptyCell)]));
}
