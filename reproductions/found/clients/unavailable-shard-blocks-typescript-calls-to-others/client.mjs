// Arguments: the cluster file, an account of an unavailable shard, one of a serving shard, the padding's bytes, and the calls per second to the first.
import { setTimeout as sleep } from "node:timers/promises";
import { HotshardClient, readClusterFile } from "@hotshard/client";

const [unavailableAccountId, servingAccountId, paddingBytes, callsPerSecond] = process.argv.slice(3).map(Number);
const cluster = await readClusterFile(process.argv[2]);
const [sharedClient, separateClient] = [new HotshardClient(cluster), new HotshardClient(cluster)];
let operationCount = 0;

/** An operation ID that is a multiple of 3 would borrow a row, and one of 41 can throw. */
const appendEntry = (client, accountId, padding) =>
  client.call("append", { accountId, operationId: 123 * operationCount++ + 1, iterationCount: 0, resultBytes: 0, padding });

async function measureCall(client) {
  const startMs = performance.now();
  const status = await appendEntry(client, servingAccountId, "").then((result) => result.status, (error) => error.code);
  return { status, latencyMs: Math.round(performance.now() - startMs) };
}

const [sharedCalls, separateCalls] = [[], []];
for (let tick = 0; tick < 250; tick++, await sleep(100)) {
  for (let index = 0; index < callsPerSecond / 10; index++) {
    appendEntry(sharedClient, unavailableAccountId, "x".repeat(paddingBytes)).catch(() => undefined);
  }
  if (tick >= 50 && tick < 150) {
    sharedCalls.push(measureCall(sharedClient));
    separateCalls.push(measureCall(separateClient));
  }
}

async function summarizeCalls(calls) {
  const results = await Promise.all(calls);
  const latencies = results.map((result) => result.latencyMs).sort((first, second) => first - second);
  return { callCount: results.length, failureCount: results.filter((result) => result.status !== "OK").length, medianMs: latencies[latencies.length / 2], maxMs: latencies.at(-1) };
}
console.log(JSON.stringify({ shared: await summarizeCalls(sharedCalls), separate: await summarizeCalls(separateCalls) }));
sharedClient.close();
separateClient.close();
