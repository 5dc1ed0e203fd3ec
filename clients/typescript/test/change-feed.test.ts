import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import http from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import { after, before, describe, test } from "node:test";
import { HotshardClient, readClusterFile, type Ticketing } from "../src/index.js";
import { LAUNCHER, LocalCluster, runProgram } from "./local-cluster.js";

/** Answers each request with the next of bodies as a complete response, as a proxy does when its node stops. */
async function readScriptedFeed(bodies: string[], exitWhenIdle: boolean) {
  const requestedCursors: unknown[] = [];
  const server = http.createServer((request, response) => {
    if (request.method !== "POST") {
      // A feed that lasts for a second also asks for the current nodes.
      response.writeHead(404).end();
      return;
    }
    void json(request).then((body) => {
      requestedCursors.push((body as { cursor?: string }).cursor);
      response.end(bodies.shift());
    });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const nodeUrl = `http://127.0.0.1:${String((server.address() as AddressInfo).port)}`;
  const client = new HotshardClient<Ticketing>(
    { token: "token", nodes: [{ httpUrl: nodeUrl }] },
    { timeoutMs: 60_000 },
  );
  const cursors = [];
  const changes = [];
  try {
    for await (const page of client.openChangeFeed(["wallets"], { adminToken: "token", exitWhenIdle })) {
      cursors.push(page.cursor);
      changes.push(...page.changes);
    }
  } finally {
    client.close();
    server.close();
  }
  return { cursors, requestedCursors, changes };
}

function formatCursorLine(cursor: string, isLast?: boolean): string {
  return `${JSON.stringify({ type: "CURSOR", cursor, isLast })}\n`;
}

describe("a change feed behind a proxy", () => {
  for (const exitWhenIdle of [false, true]) {
    test(`continues a stream that was cut, with exitWhenIdle=${String(exitWhenIdle)}`, async () => {
      const bodies = [formatCursorLine("a", false), "", ` ${formatCursorLine("b", true)}`];
      assert.deepEqual(await readScriptedFeed(bodies, exitWhenIdle), {
        cursors: ["a", "b"],
        requestedCursors: [undefined, "a", "a"],
        changes: [],
      });
    });
  }

  test("ends after a whole page of a node that does not mark the last one", async () => {
    const bodies = [`${formatCursorLine("a")}{"type":`, formatCursorLine("b")];
    assert.deepEqual((await readScriptedFeed(bodies, true)).cursors, ["a", "b"]);
  });
});

test("a change feed omits overwritten values from a large commit", async () => {
  const formatPut = (id: number, text: string, commitId = 7) =>
    `${JSON.stringify({ type: "PUT", table: "wallets", key: { id }, row: { text }, commitId })}\n`;
  const puts = [formatPut(1, "old"), formatPut(2, "other"), formatPut(1, "new"), formatPut(1, "next", 8)];
  const body = formatPut(0, "x".repeat(8 << 20)) + puts.join("") + formatCursorLine("a", true);

  const { changes } = await readScriptedFeed([body], true);

  assert.deepEqual(
    changes.slice(1).map((change) => (change.type === "PUT" ? change.row?.text : change.type)),
    ["other", "new", "next"],
  );
});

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
