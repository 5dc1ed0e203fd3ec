import assert from "node:assert/strict";
import { test } from "node:test";
import { HotshardClient, readClusterFile, type Ticketing } from "../src/index.js";
import { assignNodes } from "../src/node-discovery.js";
import { NodeSelector } from "../src/node-selector.js";
import { LAUNCHER, LocalCluster, runProgram } from "./local-cluster.js";

const createUrls = (...hosts: string[]) => hosts.map((host) => `https://${host}:7401`);
const NODE_LIST = { version: 9n, httpUrls: createUrls("b", "c", "d"), removedHttpUrls: createUrls("a", "b") };

test("replaces each removed node with one current node", () => {
  assert.deepEqual(assignNodes(createUrls("a", "b"), NODE_LIST, 1), {
    urls: createUrls("b", "d"),
    spareUrls: createUrls("c"),
  });
});

test("uses no node's own URL behind a proxy", () => {
  assert.deepEqual(assignNodes(createUrls("proxy"), NODE_LIST, 0), { urls: createUrls("proxy"), spareUrls: [] });
});

test("selects a spare node only while all others have failed", () => {
  const nodes = new NodeSelector(["a"]);
  nodes.setNodes(["a"], ["b"]);
  nodes.recordPoll("b", true);
  assert.equal(nodes.selectNode(0), "a");
  nodes.recordFailure("a", 0);
  assert.equal(nodes.selectNode(0), "b");
});

test("selects an unconfirmed spare only for a call that has failed in an outage of 1 s", () => {
  const nodes = new NodeSelector(["a"]);
  const triedUrls = new Set(["a"]);
  nodes.setNodes(["a"], ["b"]);
  nodes.recordFailure("a", 0);
  assert.equal(nodes.selectNode(999, triedUrls), "a");
  assert.equal(nodes.hasUsableNode(triedUrls, 999), false);
  nodes.recordFailure("a", 999);
  assert.equal(nodes.selectNode(1000), "a");
  assert.equal(nodes.selectNode(1000, triedUrls), "b");
  nodes.recordSuccess("b");
  assert.equal(nodes.selectNode(1000), "b");
  nodes.recordPoll("b", false);
  assert.equal(nodes.selectNode(1000), "a");
});

test("rotates through a substitute only once it has answered, or if no other node is left", () => {
  const nodes = new NodeSelector(["a", "b"]);
  const selectTwice = () => [nodes.selectNode(0), nodes.selectNode(0)].sort();
  nodes.setNodes(["a", "c"], []);
  assert.deepEqual(selectTwice(), ["a", "a"]);
  nodes.recordPoll("c", true);
  assert.deepEqual(selectTwice(), ["a", "c"]);
  nodes.setNodes(["d", "e"], []);
  assert.deepEqual(selectTwice(), ["d", "e"]);
});

test("keeps idle and busy clients working while every node is replaced twice", async (context) => {
  const cluster = await LocalCluster.startCluster();
  context.after(() => cluster.stopCluster());
  const fileConfig = await readClusterFile(cluster.getFilePath());
  // With a copy of the nodes, a client does not read the file again.
  const config = { ...fileConfig, nodes: [...fileConfig.nodes] };
  const busyClient = new HotshardClient<Ticketing>(config, { timeoutMs: 60_000 });
  const idleClient = new HotshardClient<Ticketing>(config, { timeoutMs: 60_000 });
  context.after(() => [busyClient, idleClient].forEach((client) => client.close()));

  for (let nodeId = 0; nodeId < 6; nodeId++) {
    for (const command of [["add-node"], ["remove-node", "--node", String(nodeId)]]) {
      await runProgram(LAUNCHER, [...command, "--cluster", cluster.getFilePath()]);
      await busyClient.call("depositFunds", { fanId: 1, amountCents: 1 });
    }
  }

  const wallet = await idleClient.call("getWallet", { fanId: 1 });
  assert.equal(wallet.status === "OK" && wallet.balanceCents, 12n);

  const strandedClient = new HotshardClient<Ticketing>(fileConfig, { timeoutMs: 60_000 });
  context.after(() => strandedClient.close());
  assert.deepEqual(await strandedClient.call("getWallet", { fanId: 1 }), wallet);
});
