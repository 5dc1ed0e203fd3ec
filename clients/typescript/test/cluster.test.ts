import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFile, rm } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { createRequestId, HotshardClient, readClusterFile, type Ticketing } from "../src/index.js";
import { createTemporaryDirectory, findFreePorts, LAUNCHER, LocalCluster, runProgram } from "./local-cluster.js";

const SOURCE_DIRECTORY = join(import.meta.dirname, "../src");
const PRICE_CENTS = 100n;

describe("a local cluster", () => {
  let cluster: LocalCluster;
  let client: HotshardClient<Ticketing>;

  before(async () => {
    cluster = await LocalCluster.startCluster();
    client = new HotshardClient(await readClusterFile(cluster.getFilePath()), {
      timeoutMs: 60_000,
      singleDelivery: true,
    });
  });

  after(async () => {
    client.close();
    await cluster.stopCluster();
  });

  async function createEvent(eventId: number, rowCount: number): Promise<void> {
    const sections = [{ name: "floor", rowCount, seatsPerRow: 10, priceCents: PRICE_CENTS }];
    assert.deepEqual(await client.call("createEvent", { eventId, sections }), {
      status: "OK",
      seatCount: BigInt(rowCount * 10),
    });
  }

  test("generates the ticketing types that the package includes", async () => {
    const options = ["--cluster", cluster.getFilePath(), "--name", "Ticketing"];
    const { stdout } = await runProgram(process.execPath, [
      "--import",
      "tsx",
      join(SOURCE_DIRECTORY, "generate-types.ts"),
      ...options,
    ]);
    assert.equal(
      await readFile(join(SOURCE_DIRECTORY, "ticketing.ts"), "utf8"),
      stdout,
      `regenerate src/ticketing.ts as README.md describes`,
    );
  });

  test("returns results and rejections, and the original result for a repeated ID", async () => {
    await createEvent(1, 1);
    await client.call("depositFunds", { fanId: 1, amountCents: 1000 });
    const [purchase, requestId] = [{ eventId: 1, fanId: 1, seats: [3, 4] }, createRequestId()];
    const result = await client.call("purchaseSeats", purchase, { requestId });
    assert.equal(result.status, "OK");
    assert.deepEqual([result.seats, result.totalCents], [[3n, 4n], 2n * PRICE_CENTS]);
    assert.deepEqual(await client.call("purchaseSeats", purchase, { requestId }), result);
    assert.deepEqual(await client.call("purchaseSeats", purchase), { status: "SEAT_UNAVAILABLE" });
    await assert.rejects(client.call("purchaseSeats", { ...purchase, seats: [5] }, { requestId }), {
      code: "REQUEST_ID_CONFLICT",
      requestId,
    });
  });

  test("keeps 64-bit integers exact, and refuses numbers that are not", async () => {
    const [fanId, amountCents] = [2n ** 63n - 1n, 2n ** 53n + 1n];
    assert.deepEqual(await client.call("depositFunds", { fanId, amountCents }), {
      status: "OK",
      balanceCents: amountCents,
    });
    assert.deepEqual(await client.call("getWallet", { fanId: fanId - 1n }), { status: "WALLET_NOT_FOUND" });
    await assert.rejects(client.call("getWallet", { fanId: 2 ** 53 }), { code: "INVALID_ARGUMENT", message: /fanId/ });
    await assert.rejects(client.call("purchaseSeats", { eventId: 1, fanId, quantity: 1, maxPriceCents: NaN }), {
      code: "INVALID_ARGUMENT",
      message: /maxPriceCents/,
    });
  });

  test("reports bad input, which the types also refuse", async () => {
    const outcome = "NOT_APPLIED";
    // @ts-expect-error The function does not exist.
    await assert.rejects(client.call("../health", {}), { code: "UNKNOWN_FUNCTION", outcome });
    // @ts-expect-error amountCents is missing.
    await assert.rejects(client.call("depositFunds", { fanId: 1 }), { code: "INVALID_ARGUMENT", outcome });
    await assert.rejects(client.call("getWallet", { fanId: 1 }, { requestId: "1" }), { code: "INVALID_REQUEST_ID" });
    const section = "x".repeat(8 << 20);
    await assert.rejects(client.call("getSeatMap", { eventId: 1, section }), { code: "TOO_LARGE", outcome });
    const unauthorizedClient = new HotshardClient({ ...cluster.config, token: "wrong" }, { singleDelivery: true });
    await assert.rejects(unauthorizedClient.call("getWallet", { fanId: 1 }), { code: "UNAUTHENTICATED", outcome });
    unauthorizedClient.close();
  });

  test("charges every purchase exactly once while the event's leader is killed", async () => {
    const [eventId, fanCount, purchasesPerFan, initialCents] = [2, 32, 50, 1_000_000n];
    const fanIds = Array.from({ length: fanCount }, (_, index) => 1000 + index);
    await createEvent(eventId, 1000);
    await Promise.all(fanIds.map((fanId) => client.call("depositFunds", { fanId, amountCents: initialCents })));
    const leaderNodeId = await cluster.findLeaderNodeId(`event:${eventId}`);
    const purchases: { fanId: number; requestId: string; result: Ticketing["purchaseSeats"]["result"] }[] = [];
    const buySeats = async (fanId: number) => {
      for (let index = 0; index < purchasesPerFan; index++) {
        const requestId = createRequestId();
        const result = await client.call("purchaseSeats", { eventId, fanId, quantity: 1 }, { requestId });
        if (purchases.push({ fanId, requestId, result }) === 200) {
          await cluster.killNode(leaderNodeId);
        }
      }
    };
    await Promise.all(fanIds.map(buySeats));

    assert.notEqual(await cluster.findLeaderNodeId(`event:${eventId}`), leaderNodeId);
    const seats = purchases.flatMap(({ result }) => (result.status === "OK" ? result.seats : []));
    assert.equal(new Set(seats).size, fanCount * purchasesPerFan);
    for (const { fanId, requestId, result } of purchases.slice(0, 300)) {
      assert.deepEqual(await client.call("purchaseSeats", { eventId, fanId, quantity: 1 }, { requestId }), result);
    }
    for (const fanId of fanIds) {
      const balanceCents = initialCents - BigInt(purchasesPerFan) * PRICE_CENTS;
      assert.deepEqual(await client.call("getWallet", { fanId }), { status: "OK", balanceCents });
    }
  });
});

test("verifies a node's certificate against the cluster's authority", async (context) => {
  const directory = await createTemporaryDirectory();
  const options = ["--hosts", `127.0.0.1:${await findFreePorts(2)}`, "--transport", "TLS", "--set", "warmUpMs=0"];
  await runProgram(LAUNCHER, ["init", "--directory", directory, ...options]);
  const server = spawn(LAUNCHER, ["server", "--config", join(directory, "node-0")], { stdio: "ignore" });
  const exit = once(server, "exit");
  context.after(async () => {
    server.kill("SIGKILL");
    await exit;
    await rm(directory, { recursive: true });
  });
  const config = await readClusterFile(join(directory, "cluster.json"));
  const client = new HotshardClient<Ticketing>(config, { timeoutMs: 60_000 });
  assert.deepEqual(await client.call("depositFunds", { fanId: 1, amountCents: 5 }), { status: "OK", balanceCents: 5n });

  const clientWithoutAuthority = new HotshardClient<Ticketing>({ ...config, caCertificate: undefined });
  await assert.rejects(clientWithoutAuthority.call("depositFunds", { fanId: 1, amountCents: 5 }, { timeoutMs: 1000 }), {
    outcome: "NOT_APPLIED",
    message: /TLS failed: .*certificate/,
  });
  assert.deepEqual(await client.call("getWallet", { fanId: 1 }), { status: "OK", balanceCents: 5n });
  client.close();
});
