import assert from "node:assert/strict";
import { readdir, readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import {
  findFreePorts,
  REPOSITORY_ROOT,
  runProgram,
  waitUntil,
} from "../../../../clients/typescript/test/local-cluster.js";
import { NODE_IDS, ReleaseCluster } from "./release-cluster.js";

const WAITING_MESSAGE = "Ready for the first start";
const MANIFEST_PATH = join(REPOSITORY_ROOT, "distribution/src/assembly/kubernetes.yaml");

/** The tests run in order on one cluster. Its nodes have the arguments of kubernetes.yaml, and the image's files only. */
describe("nodes with a shared, read-only configuration", () => {
  let cluster: ReleaseCluster;

  before(async () => {
    const manifest = await readFile(MANIFEST_PATH, "utf8");
    const template = /args: \[(.*)]/.exec(manifest)?.[1] ?? assert.fail("kubernetes.yaml has no args");
    cluster = await ReleaseCluster.initializeCluster(["--shared-config"], (nodeId) =>
      template
        .replaceAll(",", "")
        .replace("$(NODE_ID)", String(nodeId))
        .replace("/etc/hotshard", "prod/shared")
        .replace("/var/lib/hotshard", `volumes/${nodeId}`),
    );
    const dockerfile = await readFile(join(cluster.directory, "container/Dockerfile"), "utf8");
    for (const name of await readdir(cluster.directory)) {
      if (name !== "prod" && !dockerfile.includes(`COPY ${name} `)) {
        await rm(join(cluster.directory, name), { recursive: true });
      }
    }
    await editConfiguration(() => Promise.resolve());
  });
  after(() => cluster.stopCluster());

  async function editConfiguration(edit: () => Promise<unknown>): Promise<void> {
    await runProgram("chmod", ["u+w", "prod/shared"], { cwd: cluster.directory });
    await edit();
    await runProgram("chmod", ["a-w", "prod/shared"], { cwd: cluster.directory });
  }

  function getMarkerPath(): string {
    return join(cluster.directory, "prod/shared/first-start");
  }

  function waitForLogCount(message: string, expectedCount: number): Promise<void> {
    return waitUntil(
      `${expectedCount} nodes have logged ${message}`,
      () => cluster.log.split(message).length - 1 === expectedCount,
    );
  }

  async function restartWithEmptyVolume(nodeIds: number[]): Promise<void> {
    for (const nodeId of nodeIds) {
      await cluster.stopNode(nodeId, "SIGKILL");
      await rm(join(cluster.directory, `volumes/${nodeId}`), { recursive: true });
    }
    cluster.log = "";
    nodeIds.forEach((nodeId) => cluster.startNode(nodeId));
  }

  test("are replaced only by evictions, which honor the disruption budget", async () => {
    const manifest = await readFile(MANIFEST_PATH, "utf8");
    assert.match(manifest, /^ {2}updateStrategy: \{ type: OnDelete }$/m);
    assert.match(manifest, /^ {2}maxUnavailable: 1$/m);
  });

  test("create the cluster only once the marker is deleted, also if a node restarts before that", async () => {
    NODE_IDS.forEach((nodeId) => cluster.startNode(nodeId));
    await waitForLogCount(WAITING_MESSAGE, NODE_IDS.length);
    await cluster.stopNode(0, "SIGTERM");
    cluster.startNode(0);
    await waitForLogCount(WAITING_MESSAGE, NODE_IDS.length + 1);
    await assert.rejects(cluster.sendRequest(1, "/health/live"), { code: "ECONNREFUSED" });

    await editConfiguration(() => rm(getMarkerPath()));
    await cluster.startStoppedNodes();
    await cluster.runCommand("call", "depositFunds", '{"fanId": 7, "amountCents": 500}');
  });

  test("refuse a missing, an unknown and another volume's node ID", async () => {
    const runServer = (...options: string[]) =>
      runProgram("bin/hotshard", ["server", "--config", "prod/shared", ...options], { cwd: cluster.directory });
    await assert.rejects(runServer(), { code: 1, stderr: /pass --node-id/ });
    await assert.rejects(runServer("--node-id", "3"), { code: 1, stderr: /nodeId=3 must be an index/ });
    await cluster.stopNode(0, "SIGTERM");
    await assert.rejects(runServer("--node-id", "1", "--data-directory", "volumes/0"), {
      code: 1,
      stderr: /belongs to another cluster or node/,
    });
    await cluster.startStoppedNodes();
  });

  test("rebuild an empty volume from their peers, although the marker is deployed again", async () => {
    await editConfiguration(() => writeFile(getMarkerPath(), ""));
    await restartWithEmptyVolume([2]);
    await cluster.waitForResponse(2, "/health/ready", 200, "OK");
    assert.match(await cluster.runCommand("call", "getWallet", '{"fanId": 7}'), /"balanceCents" ?: ?500/);
    await editConfiguration(() => rm(getMarkerPath()));
  });

  test("admit an added node, and get renewed certificates in the same layout", async () => {
    const port = await findFreePorts(2);
    await editConfiguration(async () =>
      assert.match(await cluster.runCommand("add-node", "--host", `localhost:${port}`), /--node-id 3/),
    );
    await cluster.runCommand("renew-certificates", "--directory", "renewed");
    await editConfiguration(() => runProgram("cp", ["-r", "renewed/shared", "prod"], { cwd: cluster.directory }));
    cluster.startNode(3);
    await waitUntil("node 3 is reachable", async () =>
      /\[0, 1, 2, 3]/.test(await cluster.runCommand("upgrade", "status")),
    );
    await cluster.stopNode(3, "SIGKILL");
  });

  test("serve nothing if all volumes are empty", async () => {
    await restartWithEmptyVolume(NODE_IDS);
    for (const nodeId of NODE_IDS) {
      await cluster.waitForResponse(nodeId, "/health/live", 200, "OK");
    }
    await assert.rejects(cluster.runCommand("call", "getWallet", '{"fanId": 7}'), { code: 1 });
    for (const nodeId of NODE_IDS) {
      assert.equal((await cluster.sendRequest(nodeId, "/health/ready")).statusCode, 503);
      assert.equal((await cluster.sendRequest(nodeId, "/health")).statusCode, 503);
    }
  });
});
