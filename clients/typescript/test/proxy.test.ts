import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, request, type IncomingMessage, type RequestListener } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { after, before, describe, test, type TestContext } from "node:test";
import { createRequestId, HotshardClient, type Ticketing } from "../src/index.js";
import { LocalCluster } from "./local-cluster.js";

const NO_TIMEOUTS = { timeoutMs: 180_000, attemptTimeoutMs: 60_000 };
/** With more than four concurrent calls, the client sends both single calls and a batch. */
const CALL_COUNT = 8;

async function startServer(context: TestContext, listener: RequestListener): Promise<string> {
  const server = createServer({ keepAliveTimeout: 0 }, listener);
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

function createClient(
  context: TestContext,
  token: string,
  httpUrl: string,
  singleDelivery?: boolean,
): HotshardClient<Ticketing> {
  const client = new HotshardClient<Ticketing>({ token, nodes: [{ httpUrl }] }, { ...NO_TIMEOUTS, singleDelivery });
  context.after(() => client.close());
  return client;
}

test("keeps the path of httpUrl", async (context) => {
  const origin = await startServer(context, ({ url }, response) => {
    response.writeHead(200, { "content-type": "application/json" }).end(JSON.stringify({ url }));
  });
  for (const [path, expectedPrefix] of Object.entries({ "": "", "/": "", "/a/b": "/a/b", "/a/": "/a", "//a": "//a" })) {
    const result = await createClient(context, "token", origin + path).call("getWallet", { fanId: 1 });
    assert.deepEqual(result, { url: `${expectedPrefix}/v1/functions/getWallet` });
  }
});

describe("a cluster behind a proxy", () => {
  let cluster: LocalCluster;

  before(async () => {
    cluster = await LocalCluster.startCluster();
  });

  after(() => cluster.stopCluster());

  async function forwardRequest(source: IncomingMessage, body: string, token: string): Promise<IncomingMessage> {
    const options = { method: source.method, headers: { ...source.headers, authorization: `Bearer ${token}` } };
    const outgoing = request(cluster.getNode(0).httpUrl + String(source.url), options).end(body);
    return ((await once(outgoing, "response")) as [IncomingMessage])[0];
  }

  /** Starts a proxy that discards each response and repeats the request with secondToken. */
  function startRepeatingProxy(context: TestContext, secondToken: string): Promise<string> {
    return startServer(context, (source, response) => {
      text(source)
        .then(async (body) => {
          await text(await forwardRequest(source, body, cluster.config.token));
          const secondResponse = await forwardRequest(source, body, secondToken);
          secondResponse.pipe(response.writeHead(Number(secondResponse.statusCode), secondResponse.headers));
        })
        .catch(() => response.destroy());
    });
  }

  async function assertDepositsFail(client: HotshardClient<Ticketing>, amountCents: number, expectedError: object) {
    const calls = Array.from({ length: CALL_COUNT }, () => client.call("depositFunds", { fanId: 1, amountCents }));
    await Promise.all(calls.map((call) => assert.rejects(call, expectedError)));
  }

  test("reports UNKNOWN if a node refuses the repetition of an applied call", async (context) => {
    const { token } = cluster.config;
    const client = createClient(context, token, await startRepeatingProxy(context, "invalid"));
    await assertDepositsFail(client, 1, { code: "UNAUTHENTICATED", outcome: "UNKNOWN" });
    const wallet = await createClient(context, token, cluster.getNode(0).httpUrl).call("getWallet", { fanId: 1 });
    assert.deepEqual(wallet, { status: "OK", balanceCents: BigInt(CALL_COUNT) });
  });

  test("reports UNKNOWN for a refusal in a line of a batch", async (context) => {
    const { token } = cluster.config;
    const client = createClient(context, token, await startRepeatingProxy(context, token));
    const calls = Array.from({ length: CALL_COUNT }, () => client.call("missing" as "getWallet", { fanId: 1 }));
    await Promise.all(calls.map((call) => assert.rejects(call, { code: "UNKNOWN_FUNCTION", outcome: "UNKNOWN" })));
  });

  test("reports NOT_APPLIED for a front end's refusal only with singleDelivery", async (context) => {
    const { token } = cluster.config;
    const client = createClient(context, token, await startRepeatingProxy(context, token));
    await assertDepositsFail(client, -1, { code: "INVALID_ARGUMENT", outcome: "UNKNOWN" });
    const validClient = createClient(context, token, cluster.getNode(0).httpUrl, true);
    await assertDepositsFail(validClient, -1, { code: "INVALID_ARGUMENT", outcome: "NOT_APPLIED" });
    const directClient = createClient(context, "invalid", cluster.getNode(0).httpUrl, true);
    await assertDepositsFail(directClient, 1, { code: "UNAUTHENTICATED", outcome: "NOT_APPLIED" });
  });

  test("does not answer NOT_APPLIED over HTTP to the repetition of an applied call", async (context) => {
    const response = await fetch(`${await startRepeatingProxy(context, "invalid")}/v1/functions/depositFunds`, {
      method: "POST",
      headers: { "content-type": "application/json", "idempotency-key": createRequestId() },
      body: JSON.stringify({ fanId: 2, amountCents: 1 }),
    });
    const { outcome } = (await response.json()) as { outcome: string };
    const directClient = createClient(context, cluster.config.token, cluster.getNode(0).httpUrl);
    assert.deepEqual(await directClient.call("getWallet", { fanId: 2 }), { status: "OK", balanceCents: 1n });
    assert.equal(outcome, "UNKNOWN");
  });

  test("cancels requests singly and in batches, although each cancellation is repeated", async (context) => {
    const { token } = cluster.config;
    const client = createClient(context, token, await startRepeatingProxy(context, token));
    const deposit = { fanId: 3, amountCents: 5 };
    const executedId = createRequestId();
    const result = await client.call("depositFunds", deposit, { requestId: executedId });
    const unusedIds = Array.from({ length: CALL_COUNT }, createRequestId);

    const answers = [...unusedIds, executedId].map((requestId) =>
      client.cancelRequest("depositFunds", deposit, requestId),
    );

    assert.deepEqual(await Promise.all(answers), [
      ...unusedIds.map(() => ({ cancelled: true })),
      { cancelled: false, result },
    ]);
    const expectedError = { code: "REQUEST_CANCELLED", outcome: "NOT_APPLIED" };
    await Promise.all(
      unusedIds.map((requestId) => assert.rejects(client.call("depositFunds", deposit, { requestId }), expectedError)),
    );
    assert.deepEqual(await client.call("getWallet", { fanId: 3 }), { status: "OK", balanceCents: 5n });
  });
});
