import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { HotshardClient, HotshardError, readClusterFile, type Ticketing } from "../src/index.js";
import { WatchTable, type WatchOptions } from "../src/watch.js";
import { LocalCluster } from "./local-cluster.js";

/** A table whose polls end when the test settles them. */
function createTable() {
  const polls: { resolve: (result: object) => void; reject: (error: Error) => void }[] = [];
  const table = new WatchTable(
    () => new Promise((resolve, reject) => polls.push({ resolve, reject })),
    new AbortController().signal,
  );
  const startWatch = (options: WatchOptions = {}) => table.watchRead("f", "{}", options)[Symbol.asyncIterator]();
  const waitForPoll = async (index: number) => {
    while (polls.length <= index) {
      await sleep(5);
    }
    return polls[index] as (typeof polls)[number];
  };
  return { polls, startWatch, waitForPoll };
}

test("gives a new watcher the result of the next poll, and shares that poll", async () => {
  const { polls, startWatch, waitForPoll } = createTable();
  const first = startWatch({ intervalMs: 3_600_000 });
  const others = Array.from({ length: 10_000 }, () => startWatch({ intervalMs: 3_600_000 }));
  (await waitForPoll(0)).resolve({ state: 1 });
  assert.deepEqual(await first.next(), { value: { state: 1 } });
  (await waitForPoll(1)).resolve({ state: 2 });
  for (const watcher of [first, ...others]) {
    assert.deepEqual(await watcher.next(), { value: { state: 2 } });
    await watcher.return?.();
  }
  assert.equal(polls.length, 2);
});

test("settles concurrent calls of next in order", { timeout: 60_000 }, async () => {
  const { startWatch, waitForPoll } = createTable();
  const watcher = startWatch();
  const results = Promise.all([watcher.next(), watcher.next()]);
  (await waitForPoll(0)).resolve({ state: 1 });
  (await waitForPoll(1)).resolve({ state: 2 });
  assert.deepEqual(await results, [{ value: { state: 1 } }, { value: { state: 2 } }]);
  await watcher.return?.();
});

test("skips unchanged results and retryable errors, and keeps only the newest for a slow consumer", async () => {
  const { startWatch, waitForPoll } = createTable();
  const retriedCodes: string[] = [];
  const watcher = startWatch({ onRetry: (error) => retriedCodes.push(error.code) });
  (await waitForPoll(0)).resolve({ state: 1 });
  (await waitForPoll(1)).resolve({ state: 2 });
  const thirdPoll = await waitForPoll(2);
  assert.deepEqual(await watcher.next(), { value: { state: 2 } });
  const next = watcher.next();
  thirdPoll.resolve({ state: 2 });
  (await waitForPoll(3)).reject(new HotshardError("TIMEOUT", "UNKNOWN", "", "expected by the test"));
  (await waitForPoll(4)).resolve({ state: 3 });
  assert.deepEqual(await next, { value: { state: 3 } });
  assert.deepEqual(retriedCodes, ["TIMEOUT"]);

  const pending = watcher.next();
  await watcher.return?.();
  assert.equal((await pending).done, true);
});

describe("watches of a cluster", () => {
  let cluster: LocalCluster;
  let client: HotshardClient<Ticketing>;

  before(async () => {
    cluster = await LocalCluster.startCluster();
    client = new HotshardClient(await readClusterFile(cluster.getFilePath()), { timeoutMs: 60_000 });
  });

  after(async () => {
    client.close();
    await cluster.stopCluster();
  });

  test("refuses to watch a write, singly and in a batch, without executing it", async () => {
    const refusals = Array.from({ length: 20 }, (_, index) => {
      const watch = client.watchFunction("depositFunds", { fanId: 1, amountCents: index + 1 });
      return assert.rejects(watch[Symbol.asyncIterator]().next(), { code: "INVALID_ARGUMENT" });
    });
    await Promise.all(refusals);
    assert.equal((await client.call("getWallet", { fanId: 1 })).status, "WALLET_NOT_FOUND");
    assert.throws(() => client.watchFunction("getWallet", { fanId: 1 }, { intervalMs: 99 }), RangeError);
  });

  test("follows a balance while a node is killed, until its signal aborts", async () => {
    const abort = new AbortController();
    const balances: bigint[] = [];
    await assert.rejects(
      async () => {
        for await (const result of client.watchFunction("getWallet", { fanId: 2 }, { signal: abort.signal })) {
          balances.push(result.status === "OK" ? result.balanceCents : 0n);
          if (balances.length === 2) {
            await cluster.killNode(0);
          } else if (balances.length === 4) {
            abort.abort();
          }
          await client.call("depositFunds", { fanId: 2, amountCents: 1 });
        }
      },
      { code: "CANCELLED" },
    );
    assert.deepEqual(balances, [0n, 1n, 2n, 3n]);
  });
});
