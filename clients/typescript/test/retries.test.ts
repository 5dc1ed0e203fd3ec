import assert from "node:assert/strict";
import { getEventListeners, once } from "node:events";
import { createServer, type ServerResponse } from "node:http";
import { json } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { createRequestId, HotshardClient, type ClientOptions, type ErrorCode, type Outcome } from "../src/index.js";
import { RetryBudget } from "../src/retry.js";
import { findFreePorts, waitUntil } from "./local-cluster.js";

type Responder = (response: ServerResponse) => unknown;

/** A timeout changes the outcome, so none may occur on a slow machine unless a test asks for it. */
const NO_TIMEOUTS = { timeoutMs: 60_000, attemptTimeoutMs: 60_000 };
const JSON_HEADERS = { "content-type": "application/json" };
const sendResult: Responder = (response) => response.writeHead(200, JSON_HEADERS).end('{"status":"OK"}');
const resetConnection: Responder = (response) => response.destroy();
const ignoreRequest: Responder = () => undefined;
const sendProxyError: Responder = (response) => response.writeHead(502).end("<h1>Bad gateway</h1>");
const truncateResult: Responder = (response) =>
  response.writeHead(200, { ...JSON_HEADERS, "content-length": 99 }).write("{", () => response.destroy());

function createErrorResponder(error: ErrorCode, outcome: Outcome = "NOT_APPLIED"): Responder {
  return (response) => response.writeHead(500, JSON_HEADERS).end(JSON.stringify({ error, outcome, message: "cause" }));
}

/** Starts mock nodes that answer successive attempts with responders, of which the last one repeats. */
async function startMockNodes(context: TestContext, responders: Responder[], options?: ClientOptions, nodeCount = 2) {
  const basePort = await findFreePorts(nodeCount);
  const attempts: { port: number; requestId: unknown; isSingleDelivery: boolean }[] = [];
  const nodes = [];
  for (let port = basePort; port < basePort + nodeCount; port++) {
    const server = createServer({ keepAliveTimeout: 0 }, (request, response) => {
      if (request.url === "/v1/nodes") {
        sendProxyError(response);
        return;
      }
      void json(request).then((body) => {
        const calls = Array.isArray(body) ? body : [{ requestId: request.headers["idempotency-key"] }];
        const isSingleDelivery = request.headers["hotshard-single-delivery"] === "true";
        attempts.push(...calls.map(({ requestId }: { requestId: unknown }) => ({ port, requestId, isSingleDelivery })));
        responders[Math.min(attempts.length, responders.length) - 1]?.(response);
      });
    });
    await once(server.listen(port, "127.0.0.1"), "listening");
    context.after(() => server.close().closeAllConnections());
    nodes.push({ httpUrl: `http://127.0.0.1:${port}` });
  }
  const client = new HotshardClient({ token: "token", nodes }, { ...NO_TIMEOUTS, ...options });
  context.after(() => client.close());
  return { client, attempts };
}

const UNKNOWN_ATTEMPTS = {
  "a reset connection": resetConnection,
  "a truncated result": truncateResult,
  "a proxy's error page": sendProxyError,
  "an unanswered attempt": ignoreRequest,
  "the server's timeout": createErrorResponder("TIMEOUT", "UNKNOWN"),
};

for (const [description, responder] of Object.entries(UNKNOWN_ATTEMPTS)) {
  const options = responder === ignoreRequest ? { attemptTimeoutMs: 1000 } : {};

  test(`retries on another node with the same ID after ${description}`, async (context) => {
    const { client, attempts } = await startMockNodes(context, [responder, sendResult], options);
    assert.deepEqual(await client.call("f", {}), { status: "OK" });
    assert.notEqual(attempts[0]?.port, attempts[1]?.port);
    assert.equal(new Set(attempts.map((attempt) => attempt.requestId)).size, 1);
  });

  test(`stays UNKNOWN when refusals follow ${description}`, async (context) => {
    const responders = [responder, createErrorResponder("OVERLOADED"), createErrorResponder("REQUEST_EXPIRED")];
    const { client } = await startMockNodes(context, responders, options);
    await assert.rejects(client.call("f", {}), { code: "REQUEST_EXPIRED", outcome: "UNKNOWN" });
  });
}

test("reports NOT_APPLIED when every attempt was refused, and does not retry a final error", async (context) => {
  const responders = (["UNAVAILABLE", "OVERLOADED", "INVALID_ARGUMENT"] as const).map((code) =>
    createErrorResponder(code),
  );
  const { client, attempts } = await startMockNodes(context, responders);
  await assert.rejects(client.call("f", {}), { code: "INVALID_ARGUMENT", outcome: "NOT_APPLIED" });
  assert.equal(attempts.length, 3);
});

test("lets a stored function failure settle an unknown attempt", async (context) => {
  const { client } = await startMockNodes(context, [resetConnection, createErrorResponder("FUNCTION_FAILED")]);
  await assert.rejects(client.call("f", {}), { code: "FUNCTION_FAILED", outcome: "NOT_APPLIED" });
});

for (const singleDelivery of [false, true]) {
  test(`with singleDelivery=${String(singleDelivery)}, claims none after an unknown attempt`, async (context) => {
    const responders = [createErrorResponder("UNAVAILABLE"), resetConnection, sendResult];
    const { client, attempts } = await startMockNodes(context, responders, { singleDelivery });
    await client.call("f", {});
    assert.deepEqual(
      attempts.map((attempt) => attempt.isSingleDelivery),
      [singleDelivery, singleDelivery, false],
    );
  });
}

test("reports UNKNOWN for a cancellation that was refused or never sent", async (context) => {
  const { client, attempts } = await startMockNodes(context, [createErrorResponder("UNKNOWN_FUNCTION")], {
    singleDelivery: true,
  });
  await assert.rejects(client.cancelRequest("f", {}, createRequestId()), {
    code: "UNKNOWN_FUNCTION",
    outcome: "UNKNOWN",
  });
  assert.equal(attempts[0]?.isSingleDelivery, false);
  client.close();
  await assert.rejects(client.cancelRequest("f", {}, createRequestId()), { code: "CANCELLED", outcome: "UNKNOWN" });
});

test("adds one listener to a signal that many calls share, until the last has ended", async (context) => {
  const { client, attempts } = await startMockNodes(context, [ignoreRequest]);
  const controller = new AbortController();
  const { signal } = controller;
  const rejections = Array.from({ length: 100 }, () =>
    assert.rejects(client.call("f", {}, { signal }), { code: "CANCELLED" }),
  );
  await assert.rejects(client.call("f", {}, { signal, timeoutMs: 1 }), { code: "TIMEOUT" });
  await waitUntil("the calls arrive", () => attempts.length >= rejections.length);
  assert.equal(getEventListeners(signal, "abort").length, 1);
  controller.abort();
  await Promise.all(rejections);
  assert.equal(getEventListeners(signal, "abort").length, 0);
});

test("reports NOT_APPLIED when no connection was established", async () => {
  const client = new HotshardClient({ token: "t", nodes: [{ httpUrl: `http://127.0.0.1:${await findFreePorts(1)}` }] });
  await assert.rejects(client.call("f", {}, { timeoutMs: 200 }), { code: "TIMEOUT", outcome: "NOT_APPLIED" });
});

test("ends an unanswered call at its deadline", async (context) => {
  const { client } = await startMockNodes(context, [ignoreRequest]);
  await assert.rejects(client.call("f", {}, { timeoutMs: 1000 }), { code: "TIMEOUT", outcome: "UNKNOWN" });
});

test("bounds pending calls, and cancels them by signal and by close", async (context) => {
  const { client, attempts } = await startMockNodes(context, [ignoreRequest], { maxPendingCalls: 2 });
  const controller = new AbortController();
  const calls = [client.call("f", {}, { signal: controller.signal }), client.call("f", {})];
  const rejections = calls.map((call) => assert.rejects(call, { code: "CANCELLED", outcome: "UNKNOWN" }));
  await assert.rejects(client.call("f", {}), { code: "OVERLOADED", outcome: "NOT_APPLIED" });
  await waitUntil("both requests arrive", () => attempts.length === 2);
  controller.abort();
  await rejections[0];
  client.close();
  await rejections[1];
  await assert.rejects(client.call("f", {}), { code: "CANCELLED", outcome: "NOT_APPLIED" });
});

test("sends no request to a node that has one in progress while another has none", async (context) => {
  const { client, attempts } = await startMockNodes(context, [ignoreRequest, sendResult]);
  client.call("f", {}).catch(() => undefined);
  await waitUntil("the first call arrives", () => attempts.length === 1);
  for (let count = 0; count < 3; count++) {
    await client.call("f", {});
  }
  assert.equal(attempts.filter(({ port }) => port === attempts[0]?.port).length, 1);
});

test("avoids a node that reports a high load", async (context) => {
  const responders = [100_000, 0].map(
    (load): Responder =>
      (response) =>
        sendResult(response.setHeader("Hotshard-Load", load)),
  );
  const { client, attempts } = await startMockNodes(context, responders, {}, 3);
  for (let count = 0; count < 9; count++) {
    await client.call("f", {});
  }
  assert.equal(attempts.filter(({ port }) => port === attempts[0]?.port).length, 1);
});

test("ends each call of a batch by itself", async (context) => {
  const singleCallCount = 4;
  const lines = [
    { index: 2, result: { status: "OK" } },
    { index: 0, error: { error: "INVALID_ARGUMENT", outcome: "NOT_APPLIED", message: "cause" } },
  ];
  const sendTwoLines: Responder = (response) =>
    response.write(lines.map((line) => `${JSON.stringify(line)}\n`).join(""));
  const { client, attempts } = await startMockNodes(context, [
    ...Array<Responder>(singleCallCount).fill(ignoreRequest),
    sendTwoLines,
  ]);
  for (let count = 0; count < singleCallCount; count++) {
    client.call("f", {}).catch(() => undefined);
  }
  await waitUntil("the single calls arrive", () => attempts.length === singleCallCount);
  const [unsent, unanswered] = [new AbortController(), new AbortController()];
  const unsentCall = client.call("f", {}, { signal: unsent.signal });
  const invalidCall = client.call("f", {});
  const unansweredCall = client.call("f", {}, { signal: unanswered.signal });
  const validCall = client.call("f", {});

  unsent.abort();
  await assert.rejects(unsentCall, { code: "CANCELLED", outcome: "NOT_APPLIED" });
  await assert.rejects(invalidCall, { code: "INVALID_ARGUMENT", outcome: "NOT_APPLIED" });
  assert.deepEqual(await validCall, { status: "OK" });
  unanswered.abort();
  await assert.rejects(unansweredCall, { code: "CANCELLED", outcome: "UNKNOWN" });
  assert.equal(attempts.length, singleCallCount + 3);
});

test("stops retrying an overloaded cluster when the budget is empty", async (context) => {
  const { client, attempts } = await startMockNodes(context, [createErrorResponder("OVERLOADED")]);
  const [callCount, startMs] = [200, performance.now()];
  const expectedError = { code: "OVERLOADED", outcome: "NOT_APPLIED", message: /retry budget/ };
  const calls = Array.from({ length: callCount }, () => client.call("f", {}));
  // Only the first failure is certain: the last few calls retry more slowly than the budget refills.
  await assert.rejects(Promise.race(calls), expectedError);
  const failedCalls: Promise<unknown>[] = [];
  calls.forEach((call) => void call.catch(() => failedCalls.push(call)));
  await waitUntil("three quarters of the calls have failed", () => failedCalls.length >= 0.75 * callCount);
  await Promise.all(failedCalls.map((call) => assert.rejects(call, expectedError)));
  const refillCount = (performance.now() - startMs) / RetryBudget.REFILL_INTERVAL_MS;
  assert.ok(attempts.length <= callCount + RetryBudget.BURST_RETRIES + refillCount, `${attempts.length} attempts`);
});
