import assert from "node:assert/strict";
import { rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { runInNewContext } from "node:vm";
import { createRequestId, deriveRequestId, HotshardClient, readClusterFile } from "../src/index.js";
import { formatJson, parseJson } from "../src/json.js";
import { NodeSelector } from "../src/node-selector.js";
import { isRequestId } from "../src/request-id.js";
import { computeRetryDelayMs, RetryBudget } from "../src/retry.js";
import { createTemporaryDirectory } from "./local-cluster.js";

test("derives the same request ID as the Java client", () => {
  assert.equal(deriveRequestId(1_700_000_000_000, "cart-é7"), "018bcfe5-6800-7668-8e9e-90337aea8605");
  assert.throws(() => deriveRequestId(-1, "cart"), /creationTimeMs=-1/);
});

test("creates distinct UUIDv7s with the current time", () => {
  const startMs = Date.now();
  const ids = Array.from({ length: 1000 }, createRequestId);
  assert.equal(new Set(ids.filter(isRequestId)).size, ids.length);
  const timesMs = ids.map((id) => parseInt(id.replace("-", "").slice(0, 12), 16));
  assert.ok(Math.min(...timesMs) >= startMs && Math.max(...timesMs) <= Date.now());
});

test("keeps integers exact and tells them from doubles", () => {
  assert.deepEqual(parseJson('{"a":-9223372036854775808,"b":1.0,"c":1.0E21}'), { a: -(2n ** 63n), b: 1, c: 1e21 });
  assert.equal(formatJson([2n ** 63n - 1n, 7, 2 ** 53, NaN]), '[9223372036854775807,7,9.007199254740992e+15,"NaN"]');
});

test("sends a value exactly or refuses it", () => {
  assert.equal(formatJson([-0, 0, new Date(0)]), '[-0,0,"1970-01-01T00:00:00.000Z"]');
  assert.throws(() => formatJson({ order: { until: new Date(NaN) } }), /field until is an invalid Date/);
  assert.throws(() => deriveRequestId(0, "a\ud83d"), /unpaired surrogate/);
  assert.ok(isRequestId(deriveRequestId(0, "a\ud83d\ude00")));
});

test("refuses a value that JSON would change or drop", () => {
  const values: unknown[] = [new Map([[1, 2]]), new Set([1]), () => 1, Symbol(), Object(NaN), Promise.resolve(1), /a/];
  for (const value of [...values, new Error("text"), { toJSON: () => new Set() }]) {
    assert.throws(() => formatJson({ order: { limit: value } }), /field limit has type \w+, which JSON would/);
    assert.throws(() => formatJson([value]), TypeError);
  }
  assert.throws(() => formatJson([undefined]), /field 0 has type Undefined/);
  const boxedValues = [Object(1), Object("a"), Object(2n)] as unknown[];
  assert.equal(formatJson({ a: undefined, b: boxedValues, c: { toJSON: () => NaN } }), '{"b":[1,"a",2],"c":"NaN"}');
});

test("sends only the viewed bytes of a Buffer or a Uint8Array, in Base64", () => {
  const bytes = Uint8Array.of(9, 251, 255, 0, 9);
  const views = [
    bytes.subarray(1, 4),
    Buffer.from(bytes).subarray(1, 4),
    runInNewContext("Uint8Array.of(251, 255, 0)") as unknown,
  ];
  for (const view of views) {
    assert.equal(formatJson({ photo: view, pages: [view] }), '{"photo":"+/8A","pages":["+/8A"]}');
  }
  assert.equal(formatJson({ photo: Buffer.alloc(0) }), '{"photo":""}');
  structuredClone(bytes.buffer, { transfer: [bytes.buffer] });
  assert.throws(() => formatJson({ photo: bytes }), /detached/);
});

test("refuses other binary values and sparse arrays", () => {
  const buffer = new ArrayBuffer(8);
  const viewTypes = [DataView, Int8Array, Uint8ClampedArray, Int32Array, Float64Array, BigInt64Array];
  const views = viewTypes.map((viewType) => Reflect.construct(viewType, [buffer]) as object);
  const viewWithToJson = Object.assign(new Int32Array(1), { toJSON: () => ({}) });
  for (const photo of [...views, viewWithToJson, buffer, new SharedArrayBuffer(8), new Blob(["a"])]) {
    assert.throws(() => formatJson({ photo }), /field photo has type \w+, which JSON would/);
  }
  assert.throws(() => formatJson({ seats: Array<number>(2) }), /field 0 has type Undefined/);
});

test("refuses an inherited field, and accepts a class with methods", () => {
  class Order {
    quantity = 1;
    describeOrder(): string {
      return String(this.quantity);
    }
  }
  class LimitedOrder extends Order {
    get maxPriceCents(): number {
      return 1000 * this.quantity;
    }
  }
  assert.equal(formatJson(new Order()), '{"quantity":1}');
  assert.throws(() => formatJson(new LimitedOrder()), TypeError);
  assert.throws(() => formatJson({ order: Object.create({ maxPriceCents: 1000 }) as object }), /field order/);
});

test("limits retries to a burst, then to a share of new calls and of time", () => {
  const budget = new RetryBudget();
  const countRetries = (nowMs: number): number => (budget.tryAcquireRetry(nowMs) ? 1 + countRetries(nowMs) : 0);
  assert.equal(countRetries(0), RetryBudget.BURST_RETRIES);
  for (let index = 0; index < 2 * RetryBudget.CALLS_PER_RETRY + 1; index++) {
    budget.recordNewCall();
  }
  assert.equal(countRetries(0), 2);
  assert.equal(countRetries(3 * RetryBudget.REFILL_INTERVAL_MS), 3);
});

test("spreads retry delays and respects the server's minimum", () => {
  const backoffsMs = Array.from({ length: 100 }, () => computeRetryDelayMs(30, 0));
  assert.ok(new Set(backoffsMs).size > 50 && Math.max(...backoffsMs) <= 500);
  assert.ok(computeRetryDelayMs(0, 1000) >= 1000);
});

test("skips a failed node for a while, unless all have failed", () => {
  const selector = new NodeSelector(["a", "b"]);
  const selectNodes = (nowMs: number) => [selector.selectNode(nowMs), selector.selectNode(nowMs)].sort();
  selector.recordFailure("a", 0);
  assert.deepEqual(selectNodes(1), ["b", "b"]);
  assert.deepEqual(selectNodes(60_000), ["a", "b"]);
  selector.recordFailure("a", 60_000);
  selector.recordFailure("b", 60_000);
  assert.deepEqual(selectNodes(60_001), ["a", "b"]);
});

test("skips a node with over twice the mean load, until its report expires or the others fail", () => {
  const selector = new NodeSelector(["a", "b", "c"]);
  const selectNodes = (nowMs: number) => new Set([0, 1, 2].map(() => selector.selectNode(nowMs)));
  Object.entries({ a: 25_000, b: 25_000, c: 0 }).forEach(([url, load]) => selector.recordLoad(url, load, 0));
  assert.deepEqual(selectNodes(1), new Set("abc"));
  selector.recordLoad("a", 160_000, 1);
  assert.deepEqual(selectNodes(2), new Set("bc"));
  selector.recordFailure("b", 2);
  selector.recordFailure("c", 2);
  assert.deepEqual(selectNodes(3), new Set("a"));
  assert.deepEqual(selectNodes(60_000), new Set("abc"));
});

test("names the invalid key of a configuration, and never quotes the token", async (context) => {
  const nodes = [{ httpUrl: "http://127.0.0.1:1" }];
  assert.throws(() => new HotshardClient({ token: "a\nb", nodes }), /token must be/);
  assert.throws(() => new HotshardClient({ token: "t", nodes: [] }), /nodes must be/);
  assert.throws(() => new HotshardClient({ token: "t", caCertificate: "pem", nodes }), /nodes\[0].httpUrl .* https:/);
  assert.throws(() => new HotshardClient({ token: "t", nodes }, { timeoutMs: NaN }), /timeoutMs=NaN/);
  const directory = await createTemporaryDirectory();
  context.after(() => rm(directory, { recursive: true }));
  const path = join(directory, "cluster.json");
  await writeFile(path, '{"token": secret}');
  await assert.rejects(readClusterFile(path), { message: `cluster file ${path}: not valid JSON` });
  await writeFile(path, '{"version": 2}');
  await assert.rejects(readClusterFile(path), /version=2/);
});

test("reads a cluster file with a byte order mark and CRLF", async (context) => {
  const directory = await createTemporaryDirectory();
  context.after(() => rm(directory, { recursive: true }));
  const path = join(directory, "cluster.json");
  await writeFile(path, '\uFEFF{"token": "t",\r\n"nodes": [{"httpUrl": "http://127.0.0.1:1"}]}\r\n');
  assert.equal((await readClusterFile(path)).token, "t");
});
