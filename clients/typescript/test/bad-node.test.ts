import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { HotshardClient, type ClientOptions, type ErrorCode } from "../src/index.js";

type Responder = (response: ServerResponse, body: unknown) => unknown;

const JSON_HEADERS = { "content-type": "application/json" };
const RESULT = { status: "OK" };
const ignoreRequest: Responder = () => undefined;
const resetConnection: Responder = (response) => response.destroy();
const refuseToken = createErrorResponder(401, "UNAUTHENTICATED");
const refuseConnection = createErrorResponder(429, "OVERLOADED", { connection: "close", "retry-after": "600" });
const sendResults: Responder = (response, body) =>
  response
    .writeHead(200, JSON_HEADERS)
    .end(
      Array.isArray(body)
        ? body.map((_, index) => `${JSON.stringify({ index, result: RESULT })}\n`).join("")
        : JSON.stringify(RESULT),
    );

function createErrorResponder(status: number, error: ErrorCode, headers = {}): Responder {
  const body = JSON.stringify({ error, outcome: "NOT_APPLIED", message: "cause" });
  return (response) => response.writeHead(status, { ...JSON_HEADERS, ...headers }).end(body);
}

/** Starts one mock node for each of responders. */
async function startClient(context: TestContext, responders: Responder[], options?: ClientOptions) {
  const nodes = [];
  for (const responder of responders) {
    const server = createServer({ keepAliveTimeout: 0 }, (request, response) => {
      if (request.method === "POST") {
        void json(request).then((body) => responder(response, body));
      } else {
        response.writeHead(404).end();
      }
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    context.after(() => server.close().closeAllConnections());
    nodes.push({ httpUrl: `http://127.0.0.1:${(server.address() as AddressInfo).port}` });
  }
  const client = new HotshardClient({ token: "token", nodes }, { timeoutMs: 20_000, ...options });
  context.after(() => client.close());
  return client;
}

for (const [description, responder] of Object.entries({
  "belongs to another cluster": refuseToken,
  "refuses connections": refuseConnection,
  "is unresponsive": ignoreRequest,
})) {
  test(`loses no call to a node that ${description}`, async (context) => {
    const client = await startClient(context, [responder, sendResults], { timeoutMs: 9000, attemptTimeoutMs: 9000 });
    const results = await Promise.all(Array.from({ length: 500 }, () => client.call("f", {})));
    assert.deepEqual(results, Array<object>(500).fill(RESULT));
  });
}

test("skips a node that has left an attempt unanswered until the caller's signal", async (context) => {
  const client = await startClient(context, [ignoreRequest, sendResults], { attemptTimeoutMs: 6000 });
  const isSuccessful = () =>
    client.call("f", {}, { signal: AbortSignal.timeout(2000) }).then(
      () => true,
      () => false,
    );
  const successes = [await isSuccessful(), await isSuccessful(), await isSuccessful(), await isSuccessful()];
  assert.equal(successes.filter((success) => !success).length, 1);
});

test("accepts the result of an attempt that has become overdue", async (context) => {
  const pendingResponses: ServerResponse[] = [];
  const answerFirstAfterSecond: Responder = (response, body) =>
    pendingResponses.push(response) === 2 && sendResults(pendingResponses[0] as ServerResponse, body);
  const client = await startClient(context, [answerFirstAfterSecond, answerFirstAfterSecond], { timeoutMs: 6000 });
  assert.deepEqual(await client.call("f", {}), RESULT);
});

test("stays UNKNOWN when a refusal follows an overdue attempt", async (context) => {
  let attemptCount = 0;
  const refuseSecond: Responder = (response, body) =>
    ++attemptCount === 2 && createErrorResponder(410, "REQUEST_EXPIRED")(response, body);
  const client = await startClient(context, [refuseSecond, refuseSecond], { timeoutMs: 6000 });
  await assert.rejects(client.call("f", {}), { code: "REQUEST_EXPIRED", outcome: "UNKNOWN" });
});

test("reports a wrong token, also while a node is down", async (context) => {
  for (const responders of [[refuseToken], [refuseToken, refuseToken, resetConnection]]) {
    const client = await startClient(context, responders);
    await assert.rejects(client.call("f", {}), { code: "UNAUTHENTICATED" });
  }
});

test("waits for a failover although another address refuses the token", async (context) => {
  let attemptCount = 0;
  const recoverLater: Responder = (response, body) =>
    (++attemptCount > 3 ? sendResults : createErrorResponder(503, "UNAVAILABLE"))(response, body);
  const client = await startClient(context, [refuseToken, recoverLater]);
  assert.deepEqual(await client.call("f", {}), RESULT);
});

test("fails only the call that makes a batch invalid", async (context) => {
  let invalidBatchCount = 0;
  const refuseInvalid: Responder = (response, body) => {
    const isInvalid = JSON.stringify(body).includes("invalid");
    invalidBatchCount += Number(isInvalid && Array.isArray(body));
    return (isInvalid ? createErrorResponder(400, "INVALID_ARGUMENT") : sendResults)(response, body);
  };
  const client = await startClient(context, [refuseInvalid]);
  const calls = Array.from({ length: 40 }, (_, index) => client.call("f", index === 20 ? { invalid: 1 } : {}));
  const endings = await Promise.allSettled(calls);
  assert.deepEqual(
    endings.flatMap(({ status }, index) => (status === "rejected" ? [index] : [])),
    [20],
  );
  assert.equal(invalidBatchCount, 1);
});

test("answers small calls while large ones wait for an unavailable shard", async (context) => {
  const ignoreLargeCalls: Responder = (response, body) =>
    JSON.stringify(body).includes("padding") || sendResults(response, body);
  const client = await startClient(context, [ignoreLargeCalls], { timeoutMs: 600_000, attemptTimeoutMs: 600_000 });
  for (let index = 0; index < 300; index++) {
    client.call("f", { padding: "x".repeat(1100) }).catch(() => undefined);
  }

  assert.deepEqual(await client.call("f", {}, { timeoutMs: 60_000 }), RESULT);
});

test(
  "answers a large call while others wait for an unavailable shard",
  { todo: "expected to fail: the waiting calls take all connections for large calls" },
  async (context) => {
    const ignoreWaitingCalls: Responder = (response, body) =>
      JSON.stringify(body).includes("waiting") || sendResults(response, body);
    const client = await startClient(context, [ignoreWaitingCalls], { timeoutMs: 600_000, attemptTimeoutMs: 600_000 });
    for (let index = 0; index < 300; index++) {
      client.call("f", { waiting: "x".repeat(1100) }).catch(() => undefined);
    }

    assert.deepEqual(await client.call("f", { served: "x".repeat(1100) }, { timeoutMs: 3_000 }), RESULT);
  },
);

test("a change feed skips the nodes that lack its token", async (context) => {
  let requestCount = 0;
  const refuseTwice: Responder = (response, body) =>
    ++requestCount <= 2 ? refuseToken(response, body) : response.end('{"type":"CURSOR","cursor":"first"}\n');
  const client = await startClient(context, [refuseTwice, refuseTwice, refuseTwice]);

  const { value: page } = await client.openChangeFeed(["orders"], { adminToken: "new" }).next();

  assert.equal(page?.cursor, "first");
});
