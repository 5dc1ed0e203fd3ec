// Usage: timed-consumer.mjs CLUSTER_FILE EXPORT_TOKEN TABLE. Opens the feed after one input line, and prints its pages as JSON Lines.
import { once } from "node:events";
import { HotshardClient, readClusterFile } from "@hotshard/client";

const printEvent = (event) => console.log(JSON.stringify({ ...event, timeMs: Date.now() }));
const client = new HotshardClient(await readClusterFile(process.argv[2]));
await client.call("putReceipt", { accountId: 1, slot: 0, count: 0, paddingLength: 0 });
printEvent({ type: "READY" });
await once(process.stdin, "data");
try {
  for await (const { changes } of client.openChangeFeed([process.argv[4]], { adminToken: process.argv[3] })) {
    printEvent({ type: "PAGE", rows: changes.map(({ row }) => [Number(row.accountId), Number(row.count)]) });
  }
} catch (error) {
  printEvent({ type: "ERROR", code: error.code, message: error.message });
}
