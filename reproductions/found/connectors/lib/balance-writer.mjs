// Arguments: the cluster file, the duration in seconds, the concurrency, the padding of the hot partitions' rows,
// and optionally "local", which writes only hot rows that are never lent.
import { setTimeout as sleep } from "node:timers/promises";
import { HotshardClient, readClusterFile } from "@hotshard/client";

const [clusterFile, durationSeconds, concurrency, hotPaddingBytes, mode] = process.argv.slice(2);
const client = new HotshardClient(await readClusterFile(clusterFile), { attemptTimeoutMs: mode ? 300 : 3000 });
const drawInteger = (bound) => Math.floor(Math.random() * bound);
const endMs = performance.now() + durationSeconds * 1000;
const countsByOutcome = {};

async function sendCalls() {
  while (performance.now() < endMs) {
    const isLocal = mode === "local";
    const isHot = isLocal || drawInteger(3) > 0;
    const drawName = () => `${isLocal ? "local" : "é"}${drawInteger(isHot ? 60 : 4)}`;
    const move = {
      accountId: drawInteger(6),
      ownerId: drawInteger(isHot ? 2 : 200),
      source: drawName(),
      target: drawName(),
      paddingBytes: isHot ? Number(hotPaddingBytes) : 0,
    };
    const outcome = await client.call(!isLocal && drawInteger(3) ? "moveRemote" : "moveLocal", move).then((result) => result.status, (error) => error.code);
    countsByOutcome[outcome] = (countsByOutcome[outcome] ?? 0) + 1;
    await sleep(20);
  }
}

await Promise.all(Array.from({ length: Number(concurrency) }, sendCalls));
client.close();
console.log(JSON.stringify(countsByOutcome));
