import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { after, before, describe, test } from "node:test";
import { HotshardClient, readClusterFile, type Ticketing } from "../src/index.js";
import { LAUNCHER, LocalCluster, runProgram } from "./local-cluster.js";

describe("the change feed", () => {
  let cluster: LocalCluster;
  let client: HotshardClient<Ticketing>;
  let adminToken: string;

  before(async () => {
    cluster = await LocalCluster.startCluster();
    client = new HotshardClient(await readClusterFile(cluster.getFilePath()), { timeoutMs: 60_000 });
    ({ adminToken } = JSON.parse(await readFile(cluster.getFilePath(), "utf8")) as { adminToken: string });
  });

  after(async () => {
    client.close();
    await cluster.stopCluster();
  });

  test("reports errors that a retry cannot fix, and an aborted signal", async () => {
    await assert.rejects(client.openChangeFeed(["unknown"], { adminToken }).next(), { code: "INVALID_ARGUMENT" });
    await assert.rejects(client.openChangeFeed(["wallets"], { adminToken: "wrong" }).next(), {
      code: "UNAUTHENTICATED",
    });
    const abort = new AbortController();
    const feed = client.openChangeFeed(["wallets"], { adminToken, signal: abort.signal });
    await feed.next();
    abort.abort();
    await assert.rejects(feed.next(), { code: "CANCELLED" });
  });

  test("continues from the cursor of the changes command", async () => {
    await client.call("depositFunds", { fanId: 1, amountCents: 5 });
    const options = ["--cluster", cluster.getFilePath(), "--snapshot", "--exit-when-idle"];
    const { stdout } = await runProgram(LAUNCHER, ["changes", "wallets", ...options]);
    const lines = stdout
      .trimEnd()
      .split("\n")
      .map((line) => JSON.parse(line) as { key?: object; cursor?: string });
    assert.deepEqual(
      lines.flatMap((line) => line.key ?? []),
      [{ fanId: 1 }],
    );
    await client.call("depositFunds", { fanId: 2n ** 60n, amountCents: 5 });

    const keys = [];
    const cursor = lines.at(-1)?.cursor;
    for await (const { changes } of client.openChangeFeed(["wallets"], { adminToken, cursor, exitWhenIdle: true })) {
      keys.push(...changes.map((change) => change.type === "PUT" && change.key));
    }
    assert.deepEqual(keys, [{ fanId: 2n ** 60n }]);
  });

  test("delivers each change once although every node is killed in turn", async () => {
    const feed = client.openChangeFeed(["wallets"], { adminToken });
    await feed.next();
    const balances: unknown[] = [];
    for (let nodeId = 0; nodeId < 3; nodeId++) {
      await client.call("depositFunds", { fanId: 3, amountCents: 1 });
      await cluster.killNode(nodeId);
      await client.call("depositFunds", { fanId: 3, amountCents: 1 });
      while (balances.length < 2 * (nodeId + 1)) {
        const { value: page } = await feed.next();
        assert.ok(page);
        balances.push(...page.changes.map((change) => change.type === "PUT" && change.row?.balanceCents));
      }
      await cluster.restartNodes();
    }
    assert.deepEqual(balances, [1n, 2n, 3n, 4n, 5n, 6n]);
  });
});
