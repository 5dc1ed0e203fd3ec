// Usage: feed-consumer.mjs CLUSTER_FILE EXPORT_TOKEN OPTIONS_JSON. Prints the feed as JSON Lines.
import { HotshardClient, readClusterFile } from "@hotshard/client";

const printEvent = (event) => console.log(JSON.stringify(event, (_, value) => (typeof value === "bigint" ? String(value) : value)));
const client = new HotshardClient(await readClusterFile(process.argv[2]));
let lastCursor;
try {
  for await (const { changes, cursor } of client.openChangeFeed(["counters", "notes"], { adminToken: process.argv[3], ...JSON.parse(process.argv[4]) })) {
    changes.forEach(printEvent);
    printEvent({ type: "CURSOR", cursor: (lastCursor = cursor) });
  }
  printEvent({ type: "CURSOR", cursor: lastCursor, isLast: true });
} catch (error) {
  printEvent({ type: "ERROR", code: error.code, message: error.message });
}
