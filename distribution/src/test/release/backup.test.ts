import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { createRequestId } from "../../../../clients/typescript/src/index.js";
import { ReleaseCluster } from "./release-cluster.js";

test("a backup taken with one node down exports, and restores with its results", async (context) => {
  const source = await ReleaseCluster.startCluster();
  context.after(() => source.stopCluster());
  const requestId = createRequestId();
  const sendDeposit = (cluster: ReleaseCluster, options = {}) =>
    cluster.sendRequest(0, "/v1/functions/depositFunds", { fanId: 7, amountCents: 500 }, options);
  const expectedResponse = await sendDeposit(source, { requestId });
  await sendDeposit(source);
  await source.stopNode(2, "SIGKILL");

  const backupDirectory = join(source.directory, "backup");
  await source.runCommand("backup", "--directory", backupDirectory);
  assert.match(await source.runCommand("export", "wallets", "--backup", backupDirectory), /"balanceCents":1000,/);

  const target = await ReleaseCluster.startCluster();
  context.after(() => target.stopCluster());
  await target.runCommand("restore", "--directory", backupDirectory);
  assert.deepEqual(await sendDeposit(target, { requestId }), expectedResponse);
  assert.match((await sendDeposit(target)).body, /"balanceCents":1500\b/);
});
