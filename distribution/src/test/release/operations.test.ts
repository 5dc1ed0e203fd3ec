import assert from "node:assert/strict";
import { once } from "node:events";
import { writeFile } from "node:fs/promises";
import https from "node:https";
import { connect } from "node:net";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { after, before, beforeEach, describe, test } from "node:test";
import { createRequestId, HotshardClient } from "../../../../clients/typescript/src/index.js";
import { runProgram, waitUntil } from "../../../../clients/typescript/test/local-cluster.js";
import { DESCRIPTOR_LIMIT, findProgram, ReleaseCluster } from "./release-cluster.js";

const DEPOSIT_PATH = "/v1/functions/depositFunds";

describe("an installed cluster", () => {
  let cluster: ReleaseCluster;

  before(async () => (cluster = await ReleaseCluster.startCluster()));
  beforeEach(() => cluster.startStoppedNodes());
  after(() => cluster.stopCluster());

  function waitForLog(pattern: string): Promise<void> {
    return waitUntil(`a node has logged ${pattern}`, () => new RegExp(pattern).test(cluster.log));
  }

  test("gives the same verdict to probes and scripts as its nodes fail", async () => {
    await waitUntil("status --check passes", () => cluster.runCommand("status", "--check").then(Boolean, () => false));

    await cluster.stopNode(0, "SIGKILL");
    await cluster.waitForResponse(2, "/health", 200, '"health":"DEGRADED","summary":"3 shards degraded"');
    await cluster.waitForResponse(2, "/health/ready", 200, "OK");
    await assert.rejects(cluster.runCommand("status", "--check"), {
      code: 1,
      stdout: /NOT healthy: 3 shards degraded/,
    });

    await cluster.stopNode(1, "SIGKILL");
    await cluster.waitForResponse(2, "/health", 503, "NO_LEADER");
    await cluster.waitForResponse(2, "/health/ready", 503, "NO_LEADER");
    assert.equal((await cluster.sendRequest(2, "/health/live")).statusCode, 200);
  });

  test("answers the calls that a node accepted before SIGTERM, and logs one as slow", async () => {
    const fanIds = Array.from({ length: 20 }, (_, index) => 100 + index);
    const agent = new https.Agent({ keepAlive: true });
    const depositToAll = () =>
      Promise.all(fanIds.map((fanId) => cluster.sendRequest(0, DEPOSIT_PATH, { fanId, amountCents: 1 }, { agent })));
    await depositToAll();
    [1, 2].forEach((nodeId) => cluster.signalNode(nodeId, "SIGSTOP"));
    const responses = depositToAll();
    await cluster.waitForResponse(0, "/health/ready", 503, "NO_LEADER");
    const exit = cluster.stopNode(0, "SIGTERM");
    await waitUntil("node 0 refuses calls", async () =>
      (await cluster.sendRequest(0, DEPOSIT_PATH, {})).body.includes("the node is stopping"),
    );
    await cluster.waitForResponse(0, "/health/ready", 503, "DRAINING");
    [1, 2].forEach((nodeId) => cluster.signalNode(nodeId, "SIGCONT"));

    assert.deepEqual(
      await responses,
      fanIds.map(() => ({ statusCode: 200, body: '{"status":"OK","balanceCents":2}' })),
    );
    await exit;
    await waitForLog(
      "Slow HTTP call: .*requestId=\\S{36} function=depositFunds partition=fan:1\\d\\d forwardedMs=\\d+",
    );
  });

  test("serves operators while clients open more connections than a node has descriptors", async (context) => {
    const agent = new https.Agent({ keepAlive: true, maxFreeSockets: DESCRIPTOR_LIMIT });
    context.after(() => agent.destroy());
    const responses = [];
    for (let connectionCount = 10; connectionCount <= 100; connectionCount += 10) {
      const calls = Array.from({ length: connectionCount }, () =>
        cluster.sendRequest(0, "/v1/functions/getWallet", { fanId: 1 }, { agent }),
      );
      responses.push(...(await Promise.all(calls)));
    }
    assert.match(responses.find((response) => response.statusCode === 429)?.body ?? "", /maxClientConnections=96/);

    const httpPort = Number(new URL(cluster.getUrl(0)).port);
    for (let index = 0; index < DESCRIPTOR_LIMIT; index++) {
      const socket = connect(httpPort - (index % 2), "127.0.0.1").on("error", () => undefined);
      context.after(() => socket.destroy());
      await once(socket, "connect");
    }
    assert.equal((await cluster.sendRequest(0, "/metrics")).statusCode, 200);
    assert.doesNotMatch(await cluster.runCommand("status"), /unreachable/);
    assert.doesNotMatch(cluster.log, /Too many open files/);
  });

  test("logs a failed call with its request ID, function, partition and times", async () => {
    const requestId = createRequestId();
    await cluster.sendRequest(0, DEPOSIT_PATH, { fanId: 7, amountCents: 1 }, { requestId });
    const line = `Failed call: .*requestId=${requestId} function=depositFunds partition=fan:7 queueMs=\\d+ executionMs=\\d+`;
    await cluster.sendRequest(0, DEPOSIT_PATH, { fanId: 7, amountCents: 2 }, { requestId });
    await waitForLog(`${line} error=REQUEST_ID_CONFLICT`);
  });

  test("logs a call that fails inside the Java client", async () => {
    await Promise.all([0, 1].map((nodeId) => cluster.stopNode(nodeId, "SIGKILL")));
    await cluster.startJavaClient(
      "client.call(Functions.DEPOSIT_FUNDS, new DepositRequest(9, 1), null, Duration.ofMillis(300));",
    );
    await waitForLog(
      "Failed call: .*requestId=\\S{36} function=depositFunds partition=fan:9 beforeLastAttemptMs=\\d+ lastAttemptMs=\\d+ error=[A-Z_]+",
    );
  });

  test("tells a TypeScript client without TLS what it lacks", async () => {
    const nodes = [{ httpUrl: cluster.getUrl(0).replace("https:", "http:") }];
    const client = new HotshardClient({ token: "unused", nodes }, { timeoutMs: 2000 });
    await assert.rejects(client.call("getWallet", { fanId: 1 }), /use https and set caCertificate/);
    await waitForLog("Failed TLS handshake: omittedLineCount=\\d+ address=\\S+ does not use TLS");
  });

  test("has metrics that follow the conventions", { skip: !findProgram("promtool") }, async () => {
    const check = runProgram("promtool", ["check", "metrics"]);
    const { body } = await cluster.sendRequest(0, "/metrics");
    check.child.stdin?.end(body);
    assert.equal((await check).stderr, "");
    assert.match(body, /hotshard_http_errors_total\{error="FUNCTION_FAILED"\} 0/);
  });

  test("is reached by the Java client through the second address of its host name", async () => {
    await writeFile(join(cluster.directory, "hosts"), "127.0.0.2 localhost\n127.0.0.1 localhost\n");
    const program = "IO.println(client.call(Functions.DEPOSIT_FUNDS, new DepositRequest(8, 5_000)).getValue());";
    const client = await cluster.startJavaClient(program, "-Djdk.net.hosts.file=hosts");
    assert.equal(await text(client.stdout), "Balance[balanceCents=5000]\n");
  });
});
