// Arguments: the cluster file and the admin token. Prints each PUT and each SNAPSHOT of a new entry, and fails if a partition's commitId decreases.
import { HotshardClient, readClusterFile } from "@hotshard/client";

const client = new HotshardClient(await readClusterFile(process.argv[2]));
const operationIds = new Set();
const commitIdsByAccountId = new Map();
for await (const { changes } of client.openChangeFeed(["entries"], { adminToken: process.argv[3], snapshot: true })) {
  const lines = [];
  for (const { type, row, commitId } of changes) {
    if (commitId < commitIdsByAccountId.get(row.accountId)) throw new Error(`commitId=${commitId} of accountId=${row.accountId} has decreased`);
    commitIdsByAccountId.set(row.accountId, commitId);
    if (type === "PUT" || !operationIds.has(row.operationId)) lines.push(`${row.operationId} ${row.sequence}\n`);
    operationIds.add(row.operationId);
  }
  process.stdout.write(lines.join(""));
}
