// Arguments: the cluster file, the admin token, the options as JSON, and a file whose existence ends the run.
// Mirrors the table items, reopens the feed at random, and prints violations and the final rows.
import { existsSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { HotshardClient, readClusterFile } from "@hotshard/client";

const [clusterFile, adminToken, optionsJson, endFile] = process.argv.slice(2);
const { startDelayMs = 0, reopenIntervalMs, stallMs = 0, checksSums = true, ...options } = JSON.parse(optionsJson);
await sleep(startDelayMs);
const client = new HotshardClient(await readClusterFile(clusterFile), { timeoutMs: 60_000 });
const partitionsById = new Map();
const counts = { pages: 0, changes: 0, resets: 0, maxPageChanges: 0 };
let cursor;

function applyPage(changes) {
  const changedIds = new Set();
  for (const change of changes) {
    if (change.type === "RESET") {
      counts.resets++;
      for (const [id, { hash }] of partitionsById) if (hash >= change.firstHash && hash <= change.lastHash) partitionsById.delete(id);
      continue;
    }
    const { ownerId, name } = change.key;
    if (!partitionsById.has(ownerId)) partitionsById.set(ownerId, { hash: change.partitionHash, commitId: 0n, rows: new Map() });
    const partition = partitionsById.get(ownerId);
    if (change.commitId < partition.commitId) console.log(`VIOLATION ownerId=${ownerId} ${change.type} commitId=${change.commitId} follows ${partition.commitId}`);
    partition.commitId = change.commitId;
    changedIds.add(ownerId);
    if (change.type === "DELETE") partition.rows.delete(name);
    else partition.rows.set(name, { value: change.row.value, version: change.row.padding.replace(/x+$/, "") });
    if (change.row?.padding.startsWith("new") && change.row.extra !== 7n) console.log(`VIOLATION ownerId=${ownerId} ${change.type} lacks the appended field`);
  }
  // During a snapshot, a partition can be incomplete.
  for (const id of checksSums && startDelayMs === 0 && counts.resets === 0 ? changedIds : []) {
    const sum = [...partitionsById.get(id).rows.values()].reduce((total, row) => total + row.value, 0n);
    if (sum !== 0n) console.log(`VIOLATION ownerId=${id} has sum=${sum} after page=${counts.pages} at ${new Date().toISOString()}`);
  }
  counts.pages++;
  counts.changes += changes.length;
  counts.maxPageChanges = Math.max(counts.maxPageChanges, changes.length);
}

for (let exitWhenIdle = false; !exitWhenIdle; ) {
  exitWhenIdle = existsSync(endFile);
  const reopenTimeMs = performance.now() + Math.random() * reopenIntervalMs;
  for await (const page of client.openChangeFeed(["items"], { adminToken, snapshot: true, cursor, exitWhenIdle, ...options })) {
    applyPage(page.changes);
    cursor = page.cursor;
    console.error(`READY ${Date.now()}`);
    if (!exitWhenIdle && (performance.now() > reopenTimeMs || existsSync(endFile))) break;
  }
  await sleep(exitWhenIdle ? 0 : Math.random() * stallMs);
}
client.close();
console.log(`COUNTS ${JSON.stringify(counts)}`);
for (const [id, { rows }] of partitionsById) for (const [name, row] of rows) console.log(`ROW ${id} ${name} ${row.value} ${row.version}`);
