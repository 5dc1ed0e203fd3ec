// Usage: note-consumer.mjs CLUSTER_FILE ADMIN_TOKEN. Prints each row of the table notes as Kafka's TopicPrinter does.
import { HotshardClient, readClusterFile } from "@hotshard/client";

const client = new HotshardClient(await readClusterFile(process.argv[2]));
for await (const { changes } of client.openChangeFeed(["notes"], { adminToken: process.argv[3], snapshot: true })) {
  for (const { row } of changes) {
    const note = { noteId: Number(row.noteId), value: Number(row.value) };
    console.log(`RECORD ${JSON.stringify(["", JSON.stringify(note)])}`);
  }
}
