import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { HotshardClient, type ErrorCode } from "../src/index.js";
import { findFreePorts } from "./local-cluster.js";

const SHARD_COUNT = 40;

interface ShardArguments {
  shardId: number;
}

/** Starts a mock node whose shards answer a position of an earlier term with state.error, and has a client call them all. */
async function startMockNode(context: TestContext) {
  const state: { term: number; executionCount: number; error?: ErrorCode } = { term: 1, executionCount: 0 };
  const answerCall = ({ shardId }: ShardArguments, header: string) => {
    const position = `abcdef01-${shardId}=${state.term}.1`;
    if (state.error && header.includes(`abcdef01-${shardId}=`) && !header.includes(position)) {
      const error = { error: state.error, outcome: "UNKNOWN", message: "cause" };
      return { error, position: state.error === "COMMIT_LOST" ? position : undefined };
    }
    state.executionCount++;
    return { result: { status: "OK" }, position };
  };
  const server = createServer((request, response) => {
    if (request.method === "GET") {
      response.writeHead(404).end();
      return;
    }
    const header = String(request.headers["hotshard-position"]);
    void json(request).then((body) => {
      if (Array.isArray(body)) {
        const calls = body as { arguments: ShardArguments }[];
        response.end(
          calls.map((call, index) => JSON.stringify({ index, ...answerCall(call.arguments, header) }) + "\n").join(""),
        );
      } else {
        const { result, error, position } = answerCall(body as ShardArguments, header);
        const headers = { "content-type": "application/json", ...(position && { "hotshard-position": position }) };
        response.writeHead(result ? 200 : 412, headers).end(JSON.stringify(result ?? error));
      }
    });
  });
  const port = await findFreePorts(1);
  await once(server.listen(port, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  const nodes = [{ httpUrl: `http://127.0.0.1:${port}` }];
  const client = new HotshardClient({ token: "token", nodes }, { timeoutMs: 180_000, attemptTimeoutMs: 60_000 });
  context.after(() => client.close());
  const callAllShards = () => Array.from({ length: SHARD_COUNT }, (_, shardId) => client.call("f", { shardId }));
  await Promise.all(callAllShards());
  return { client, state, callAllShards };
}

test("fails no call after a change of leader", async (context) => {
  const { state, callAllShards } = await startMockNode(context);
  state.term++;
  await Promise.all(callAllShards());
  state.executionCount = 0;
  await Promise.all(callAllShards());
  assert.equal(state.executionCount, SHARD_COUNT);
});

test("executes no call on a recently used shard that lacks a commit", async (context) => {
  const { client, state } = await startMockNode(context);
  await client.call("f", { shardId: 0 });
  Object.assign(state, { term: 2, executionCount: 0, error: "COMMIT_MISSING" });
  await assert.rejects(client.call("f", { shardId: 0 }), { code: "COMMIT_MISSING", outcome: "UNKNOWN" });
  assert.equal(state.executionCount, 0);
});

test("fails the calls of every shard until its loss is accepted, and then once", async (context) => {
  const { state, callAllShards } = await startMockNode(context);
  for (const code of ["COMMIT_MISSING", "COMMIT_MISSING", "COMMIT_LOST"] as const) {
    state.term++;
    state.error = code;
    await Promise.all(callAllShards().map((call) => assert.rejects(call, { code, outcome: "UNKNOWN" })));
  }
  await Promise.all(callAllShards());
});
