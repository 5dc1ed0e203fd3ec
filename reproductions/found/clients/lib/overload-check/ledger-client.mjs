// Arguments: the cluster file, the duration in seconds, the first operation ID, the calls per second and singleDelivery.
import { setTimeout as sleep } from "node:timers/promises";
import { HotshardClient, createRequestId, readClusterFile } from "@hotshard/client";

const [clusterFile, durationSeconds, firstOperationId, callsPerSecond, singleDelivery] = process.argv.slice(2);
const client = new HotshardClient(await readClusterFile(clusterFile), { singleDelivery: singleDelivery === "true" });
const seenSequences = new Array(8).fill(0);
const lines = [];
const drawInteger = (bound) => Math.floor(Math.random() * bound);
let pendingCount = 0;

function checkAnswer(source, accountId, operationId, minSequence, answer) {
  if (Number(answer.accountId) !== accountId || Number(answer.operationId) !== operationId || answer.sequence < minSequence || /[^é]/.test(answer.padding)) {
    lines.push(`VIOLATION ${source} accountId=${accountId} minSequence=${minSequence} sequence=${answer.sequence}`);
  }
  seenSequences[accountId] = Math.max(seenSequences[accountId], Number(answer.sequence));
}

async function trackCall(promise, timeoutMs, operationId, isCancellation, onResult, onUnknown) {
  const startMs = performance.now();
  pendingCount++;
  try {
    onResult(await promise);
  } catch (error) {
    const kind = isCancellation && error.outcome === "NOT_APPLIED" ? "FINAL" : (error.outcome ?? `VIOLATION ${error}`);
    lines.push(`${operationId ? kind : "READ_ERROR"} ${operationId} ${error.code}`);
    if (kind === "UNKNOWN") onUnknown?.();
  }
  if (performance.now() - startMs > timeoutMs + 2000) lines.push("LATE typescript");
  pendingCount--;
}

function startOperation(operationId) {
  const accountId = drawInteger(2) ? 0 : drawInteger(8);
  const minSequence = seenSequences[accountId];
  const timeoutMs = [20, 200, 1000, 4000, 10000][drawInteger(5)];
  const options = { timeoutMs, signal: drawInteger(20) ? undefined : AbortSignal.timeout(drawInteger(30)) };
  const resultBytes = drawInteger(300) ? 0 : 100_000;
  if (drawInteger(3) === 0) {
    trackCall(client.call(drawInteger(2) ? "read" : "readComputed", { accountId, resultBytes }, options), timeoutMs, 0, false, (answer) => {
      checkAnswer("read", accountId, 0, minSequence, answer);
      lines.push("READ");
    });
    return;
  }
  const name = drawInteger(5) ? "append" : "appendComputed";
  const request = { accountId, operationId, iterationCount: 100_000, resultBytes, padding: drawInteger(30) ? "" : "x".repeat(20_000) };
  const requestId = createRequestId();
  const onResult = (answer) => {
    checkAnswer("write", accountId, operationId, minSequence + 1, answer);
    lines.push(`OK ${operationId} ${answer.sequence}`);
  };
  const cancelRequest = () => trackCall(client.cancelRequest(name, request, requestId), 10000, operationId, true,
    (answer) => (answer.cancelled ? lines.push(`FINAL ${operationId} REQUEST_CANCELLED`) : onResult(answer.result)));
  trackCall(client.call(name, request, { ...options, requestId }), timeoutMs, operationId, false, onResult, cancelRequest);
  if (drawInteger(20) === 0) cancelRequest();
}

async function runWatch(accountId) {
  let minSequence = seenSequences[accountId];
  try {
    for await (const answer of client.watchFunction("read", { accountId, resultBytes: 0 }, { signal: AbortSignal.timeout(5000) })) {
      checkAnswer("watch", accountId, 0, minSequence, answer);
      minSequence = answer.sequence;
      lines.push("WATCH");
    }
  } catch (error) {
    if (error.code !== "CANCELLED") lines.push(`VIOLATION watch ${error}`);
  }
}

let nextOperationId = Number(firstOperationId);
for (const endMs = performance.now() + durationSeconds * 1000; performance.now() < endMs; await sleep(50)) {
  for (let index = 0; index < callsPerSecond / 20; index++) startOperation(nextOperationId++);
  runWatch(drawInteger(8));
}
for (let index = 0; index < 250 && pendingCount > 0; index++) await sleep(100);
if (pendingCount > 0) lines.push(`VIOLATION pendingCount=${pendingCount}`);
client.close();
console.log(lines.join("\n"));
