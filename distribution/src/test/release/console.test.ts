import assert from "node:assert/strict";
import { mkdir, readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, beforeEach, describe, test, type TestContext } from "node:test";
import { chromium, type Browser, type Page } from "playwright-core";
import { HotshardClient, type Ticketing } from "../../../../clients/typescript/src/index.js";
import { REPOSITORY_ROOT, runProgram, waitUntil } from "../../../../clients/typescript/test/local-cluster.js";
import type { Snapshot } from "../../../../server/src/main/resources/io/hotshard/server/console/snapshot.js";
import { findProgram, ReleaseCluster } from "./release-cluster.js";

const OUTPUT_DIRECTORY = join(REPOSITORY_ROOT, "system-tests/target");
/** ConsoleSnapshotTest writes this file, so that the page is tested on the server's own output. */
const LARGE_SNAPSHOT_FILE = join(OUTPUT_DIRECTORY, "console-1000-nodes.json");

const executablePath = process.env.CHROMIUM ?? findProgram("chromium");
const skip = !executablePath || !findProgram("certutil");

describe("the web console", { skip }, () => {
  let cluster: ReleaseCluster;
  let browser: Browser;

  before(async () => {
    cluster = await ReleaseCluster.startCluster();
    const certificateStore = join(cluster.directory, ".pki/nssdb");
    await mkdir(certificateStore, { recursive: true });
    const authority = ["-n", "hotshard", "-t", "C,,", "-i", join(cluster.directory, "prod/ca.crt")];
    await runProgram("certutil", ["-A", "-d", `sql:${certificateStore}`, ...authority]);
    const env = { ...process.env, HOME: cluster.directory };
    browser = await chromium.launch({ executablePath, env, args: ["--disable-gpu", "--disable-quic"] });
  });

  beforeEach(() => cluster.startStoppedNodes());

  after(async () => {
    await cluster.stopCluster();
    await browser.close();
  });

  /** The test fails on a script error or a violation of the content security policy. */
  async function createPage(context: TestContext): Promise<Page> {
    const page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
    const errors: string[] = [];
    page.on("pageerror", (error) => errors.push(error.message));
    page.on("console", (message) => message.text().startsWith("Failed to load") || errors.push(message.text()));
    context.after(async () => {
      await page.close();
      assert.deepEqual(errors, []);
    });
    return page;
  }

  function waitForText(page: Page, selector: string, hasText: RegExp): Promise<void> {
    return page.locator(selector, { hasText }).first().waitFor();
  }

  function formatSignedInUrl(nodeId: number): string {
    return `${cluster.getUrl(nodeId)}/console#token=${cluster.config.token}`;
  }

  test("shows data only after a valid token is entered", async (context) => {
    const page = await createPage(context);
    const response = await page.goto(`${cluster.getUrl(0)}/console`);
    assert.match(response?.headers()["content-security-policy"] ?? "", /^default-src 'none'; script-src 'self';/);
    assert.equal(await page.evaluate(async () => (await fetch("/v1/console/snapshot")).status), 401);
    await page.getByLabel("Cluster token").fill("wrong");
    await page.getByRole("button").click();
    await waitForText(page, "#sign-in-error", /refused/);
    assert.equal(await page.locator("#dashboard").isVisible(), false);
    await page.getByLabel("Cluster token").fill(cluster.config.token);
    await page.getByRole("button").click();
    await waitForText(page, "#health", /Healthy/);
  });

  test("shows 1,000 nodes in under two screens, worst shards first and markup as text", async (context) => {
    const snapshot = JSON.parse(await readFile(LARGE_SNAPSHOT_FILE, "utf8")) as Snapshot;
    const markup = "<img src=x onerror=alert(1)>";
    snapshot.hotPartitions[1] = {
      partition: markup,
      callsPerSecond: 1000,
      shardId: 499,
      leaderNodeId: null,
      replies: null,
      shardRefusalsPerSecond: null,
    };
    const page = await createPage(context);
    await page.route("**/v1/console/snapshot", (route) => route.fulfill({ json: snapshot }));
    await page.goto(formatSignedInUrl(0));
    await waitForText(page, "#health", /2 shards unavailable/);
    await page.screenshot({ path: join(OUTPUT_DIRECTORY, "console-1000-nodes.png"), fullPage: true });
    assert.equal(await page.locator("#node-grid > div").count(), 1000);
    assert.equal(await page.locator("#node-grid > .unavailable").count(), 3);
    assert.match(
      await page.locator("#worst-shards tr").first().innerText(),
      /unavailable until it has nodes 500 and 501/,
    );
    assert.equal(await page.locator("#hot-partitions td", { hasText: markup }).count(), 1);
    const pageHeight = await page.evaluate(() => document.body.scrollHeight);
    assert.ok(pageHeight < 1500, `pageHeight=${pageHeight}`);
    await page.setViewportSize({ width: 400, height: 800 });
    await page.waitForFunction(() => document.documentElement.scrollWidth <= 400);
  });

  /** Opens the 1,000-node snapshot, in which two shards have no leader, with a hot partition on an overloaded shard. */
  async function openOverloadedSnapshot(context: TestContext): Promise<Page> {
    const snapshot = JSON.parse(await readFile(LARGE_SNAPSHOT_FILE, "utf8")) as Snapshot;
    snapshot.hotPartitions[0] = {
      partition: "event:42",
      callsPerSecond: 480_000,
      shardId: 2,
      leaderNodeId: 2,
      replies: { okPerSecond: 357_660, rejectionsPerSecond: 122_391, errorsPerSecond: 537, p50Ms: 31, p99Ms: 1_200 },
      shardRefusalsPerSecond: 118_000,
    };
    const page = await createPage(context);
    await page.route("**/v1/console/snapshot", (route) => route.fulfill({ json: snapshot }));
    await page.goto(formatSignedInUrl(0));
    await waitForText(page, "#hot-partitions tr", /event:42/);
    return page;
  }

  test("includes the shard's refusals in a hot partition's errors", async (context) => {
    const page = await openOverloadedSnapshot(context);
    assert.equal(await page.locator("#hot-partitions td").nth(4).textContent(), "≤ 118,537");
  });

  test("shows no lag for a shard without a leader, and no rate for an unreachable node", async (context) => {
    const page = await openOverloadedSnapshot(context);
    const tile = await page.locator("#tiles > div", { hasText: "Replica lag" }).textContent();
    assert.equal(tile, "Replica lag–unknown for 2 shards without a leader");
    assert.match((await page.locator(".replicas > span").first().getAttribute("title")) ?? "", /lag unknown$/);
    assert.match((await page.locator("#node-grid > .unavailable").first().getAttribute("title")) ?? "", /–$/);
  });

  test("shows the directory, and marks a degraded cell by its shape", async (context) => {
    const page = await openOverloadedSnapshot(context);
    assert.match(await page.locator("#worst-shards tr").last().innerText(), /^Directory/);
    assert.match((await page.locator("#shard-grid > div").last().getAttribute("title")) ?? "", /^Directory/);
    assert.match(await page.locator("#tiles").innerText(), /directory (healthy|degraded)/);
    const degradedCell = page.locator("#shard-grid > .degraded").first();
    assert.match(await degradedCell.evaluate((cell) => getComputedStyle(cell).clipPath), /^polygon/);
  });

  test("keeps a text selection through updates", async (context) => {
    const page = await openOverloadedSnapshot(context);
    await page.locator("#hot-partitions td").first().selectText();
    await page.waitForResponse("**/v1/console/snapshot");
    await page.waitForResponse("**/v1/console/snapshot");
    assert.equal(await page.evaluate(() => document.getSelection()?.toString().trim()), "event:42");
  });

  /** Opens a page that receives the current content of the returned snapshot at each request. */
  async function openMutableSnapshot(context: TestContext): Promise<[Page, Snapshot]> {
    const snapshot = JSON.parse(await readFile(LARGE_SNAPSHOT_FILE, "utf8")) as Snapshot;
    const page = await createPage(context);
    await page.route("**/v1/console/snapshot", (route) => route.fulfill({ json: snapshot }));
    await page.goto(formatSignedInUrl(0));
    await waitForText(page, "#worst-shards tr", /Directory/);
    return [page, snapshot];
  }

  test("updates a table in which text is selected", async (context) => {
    const [page, snapshot] = await openMutableSnapshot(context);
    await page.locator("#worst-shards tr").last().locator("td").first().selectText();
    assert.ok(snapshot.directory);
    snapshot.directory.cell.health = "UNAVAILABLE";
    snapshot.directory.summary.problem = "has no majority";
    await waitForText(page, "#worst-shards .dot.unavailable", /^has no majority$/);
    assert.equal(await page.evaluate(() => document.getSelection()?.toString().trim()), "Directory");

    await page.locator("#worst-shards .dot").last().selectText();
    snapshot.directory.summary.problem = "is electing";
    snapshot.worstShards.length = 1;
    await waitForText(page, "#worst-shards .dot", /^is electing$/);
    assert.equal(await page.locator("#worst-shards tr").count(), 2);
  });

  test("distinguishes node IDs from counts of nodes", async (context) => {
    const [page, snapshot] = await openMutableSnapshot(context);
    snapshot.maintenance.warmingNodeIds = [1, 2];
    snapshot.maintenance.restartUnsafeNodeIds = [0];
    await waitForText(page, "#maintenance", /Nodes warming up1, 2Nodes unsafe to restartnode 0/);
  });

  test("draws no line over the snapshots that only other pages have received", async (context) => {
    const [page, snapshot] = await openMutableSnapshot(context);
    const startMs = snapshot.timeMs;
    const intervalMs = snapshot.intervalMs;
    // A shorter interval makes the page poll sooner.
    snapshot.intervalMs = 500;
    Object.assign(snapshot.traffic ?? {}, { durationMs: snapshot.intervalMs });
    const pointCounts = [];
    for (const elapsedMs of [500, 1_500, 1_500 + intervalMs, 2_000 + intervalMs]) {
      const previousPoints = await page.locator("#rate-chart .line.ok").last().getAttribute("points");
      snapshot.timeMs = startMs + elapsedMs;
      await page.waitForFunction(
        (points) => [...document.querySelectorAll("#rate-chart .line.ok")].at(-1)?.getAttribute("points") !== points,
        previousPoints,
      );
      const points = await page.locator("#rate-chart .line.ok").last().getAttribute("points");
      pointCounts.push(points?.split(" ").length);
    }
    assert.deepEqual(pointCounts, [2, 3, 1, 2]);
  });

  test("names a paused function, and counts its calls under its name", async (context) => {
    const client = new HotshardClient<Ticketing>(cluster.config, { timeoutMs: 60_000 });
    const load = new AbortController();
    const names = ["depositFunds", "getWallet"];
    const sendCalls = async () => {
      while (!load.signal.aborted) {
        await assert.rejects(client.call("depositFunds", { fanId: 1, amountCents: 1 }), { code: "FUNCTION_PAUSED" });
        await assert.rejects(client.call("getWallet", { fanId: 1 }), { code: "FUNCTION_PAUSED" });
      }
    };
    for (const name of names) {
      context.after(() => cluster.runCommand("function", "resume", name));
      await cluster.runCommand("function", "pause", name);
    }
    const calls = sendCalls();
    try {
      const page = await createPage(context);
      await page.goto(formatSignedInUrl(0));
      await waitForText(page, "#functions tr", /^depositFunds.*FUNCTION_PAUSED [1-9]/);
      await waitForText(page, "#functions tr", /^getWallet.*FUNCTION_PAUSED [1-9]/);
      await waitForText(page, "#maintenance", /Paused functionsdepositFunds, getWallet$/);
      assert.doesNotMatch(await page.locator("#functions").innerText(), /invalidCall/);
    } finally {
      load.abort();
      await calls;
      client.close();
    }
  });

  test("shows a disconnection on a scrolled phone", async (context) => {
    const page = await openOverloadedSnapshot(context);
    await page.setViewportSize({ width: 400, height: 800 });
    await page.evaluate(() => window.scrollTo(0, 1500));
    await page.route("**/v1/console/snapshot", (route) => route.abort());
    await waitForText(page, "#connection-error", /sends no data/);
    const banner = await page.locator("#connection-error").boundingBox();
    assert.ok(banner && banner.y >= 0 && banner.y < 100, JSON.stringify(banner));
  });

  test("asks again after a token that is too long", async (context) => {
    const page = await createPage(context);
    await page.goto(`${cluster.getUrl(0)}/console/#token=${"x".repeat(20_000)}`);
    await waitForText(page, "#sign-in-error", /at most 256/);
  });

  test("cuts off no number at any width", async (context) => {
    const page = await openOverloadedSnapshot(context);
    for (const width of [320, 390, 641, 768, 901, 1101, 1440]) {
      await page.setViewportSize({ width, height: 800 });
      const overflowingTables = await page.evaluate(() =>
        [...document.querySelectorAll(".scroll")]
          .filter((container) => container.scrollWidth > container.clientWidth)
          .map((container) => container.querySelector("tbody")?.id),
      );
      assert.deepEqual(overflowingTables, [], `width=${width}`);
    }
  });

  test("shows the pause of its own node long before the snapshot's timeout", async (context) => {
    const page = await createPage(context);
    await page.goto(formatSignedInUrl(0));
    await waitForText(page, "#health", /Healthy/);
    await waitForText(page, "#node-grid", /\+ directory/);
    context.after(() => cluster.signalNode(0, "SIGCONT"));
    cluster.signalNode(0, "SIGSTOP");
    await waitForText(page, "#health", /Disconnected/);
    assert.match(await page.locator("#connection-error").innerText(), /no answer within 1000 ms/);
    cluster.signalNode(0, "SIGCONT");
    await waitForText(page, "#health", /Healthy/);
  });

  test("stays connected while a snapshot is slow and its node is live", async (context) => {
    const page = await createPage(context);
    let probeCount = 0;
    await page.route("**/health/live", (route) => route.fulfill({ json: { probeCount: ++probeCount } }));
    await page.route("**/v1/console/snapshot", () => undefined);
    await page.goto(formatSignedInUrl(0));
    await waitUntil("the page has sent 8 probes", () => probeCount >= 8);
    assert.doesNotMatch((await page.locator("#connection-error").textContent()) ?? "", /no answer/);
  });

  test("keeps the hot partition in view through an outage, with advice at the top of a phone", async (context) => {
    const page = await createPage(context);
    await page.setViewportSize({ width: 400, height: 800 });
    const leaderNodeId = await cluster.findLeaderNodeId("fan:42");
    await page.goto(formatSignedInUrl((leaderNodeId + 1) % 3));
    const crowd = await cluster.startJavaClient(`
      for (int round = 0; round < 6_000; round++, Thread.sleep(20)) {
        for (int index = 0; index < 50; index++) {
          client.callAsync(Functions.TRANSFER_FUNDS, new TransferFundsRequest(42, 43, 1));
        }
      }`);
    context.after(() => crowd.kill("SIGKILL"));
    await waitForText(page, "#hot-partitions tr", /fan:42shard \d on node \d0[1-9][\d,]+0[\d.]+ ms[\d.]+ ms/);
    await waitForText(page, "#maintenance", /version0Nodes warming upnoneNodes unsafe to restartnone/);
    assert.match(await cluster.runCommand("status"), /^fan:42 +\d +\d +[\d,]+ +0 +[1-9][\d,]+ +0 +[\d.]+ +[\d.]+$/m);

    await Promise.all([leaderNodeId, (leaderNodeId + 2) % 3].map((nodeId) => cluster.stopNode(nodeId, "SIGKILL")));
    await page.reload();
    await waitForText(page, "#health", /3 shards unavailable/);
    await waitForText(page, "#hot-partitions tr", /fan:42shard \d has no leader/);
    await page.screenshot({ path: join(OUTPUT_DIRECTORY, "console-phone.png") });
    assert.doesNotMatch(await page.locator("#tiles").innerText(), /0 errors/);
    const advice = await page
      .locator("#problems li", { hasText: /unavailable until it has nodes/ })
      .first()
      .boundingBox();
    assert.ok(advice && advice.y < 150 && advice.x + advice.width <= 400, JSON.stringify(advice));
  });

  test("shows live rates, a failover, and other nodes when its own node is killed", async (context) => {
    const client = new HotshardClient<Ticketing>(cluster.config, { timeoutMs: 60_000 });
    const load = new AbortController();
    const sendCalls = async () => {
      for (let fanId = 1; !load.signal.aborted; fanId++) {
        await client.call("depositFunds", { fanId, amountCents: 1 });
        await client.call("getWallet", { fanId: -fanId });
      }
    };
    const calls = sendCalls();
    try {
      const leaderNodeId = await cluster.findLeaderNodeId("event:1");
      const [page, leaderPage] = [await createPage(context), await createPage(context)];
      await page.goto(formatSignedInUrl((leaderNodeId + 1) % 3));
      await leaderPage.goto(formatSignedInUrl(leaderNodeId));
      await waitForText(page, "#functions tr", /depositFunds.*OK [1-9]/);
      await waitForText(page, "#functions .rejection", /WALLET_NOT_FOUND [1-9]/);
      await waitForText(leaderPage, "#tiles", /3 \/ 3/);
      assert.equal(new URL(page.url()).hash, "");

      await cluster.stopNode(leaderNodeId, "SIGKILL");
      await waitForText(page, "#events", new RegExp(`Node ${leaderNodeId} is unreachable`));
      await waitForText(page, "#events", /is led by node/);
      await waitForText(page, "#health", /3 shards degraded/);
      await waitForText(leaderPage, "#health", /Disconnected/);
      await leaderPage.locator("#connection-error a").first().click();
      await waitForText(leaderPage, "#health", /3 shards degraded/);
    } finally {
      load.abort();
      await calls;
      client.close();
    }
  });
});
