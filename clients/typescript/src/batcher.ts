import type { NodeSelector } from "./node-selector.js";
import type { Attempt, Failure, PoolName, Request, Transport } from "./transport.js";

/** With fewer requests in progress, a call is sent at once. So a slower cluster gets fewer, larger requests. */
const MIN_BATCHING_REQUESTS = 4;
/**
 * Requests can wait for an unavailable shard, so a batch leaves without an answer after this delay for each of them.
 * With a constant delay, a slow node would get ever more connections.
 */
const BATCH_DELAY_MS_PER_REQUEST = 5;
const MAX_BATCH_CALLS = 64;
/** A node handles only a few larger bodies at a time. */
const MAX_BATCH_BYTES = 8 * 1024;
/** Such a call gets a request of its own. */
const MIN_LARGE_ARGUMENT_BYTES = MAX_BATCH_BYTES / 8;

export interface RoutedAttempt {
  readonly nodeUrl: string;
  readonly ending: Promise<Attempt>;
}

interface BatchedCall {
  readonly text: string;
  readonly finishAttempt: (attempt: Attempt) => void;
}

interface Batch {
  readonly nodeUrl: string;
  readonly calls: Set<BatchedCall>;
  readonly timer: NodeJS.Timeout;
  byteCount: number;
}

/** Selects a node for each attempt. While the client is busy, attempts that start together share a request. */
export class Batcher {
  readonly #transport: Transport;
  readonly #nodes: NodeSelector;
  readonly #isSingleDelivery: boolean;
  #openBatch: Batch | undefined;

  constructor(transport: Transport, nodes: NodeSelector, isSingleDelivery: boolean) {
    this.#isSingleDelivery = isSingleDelivery;
    this.#transport = transport;
    this.#nodes = nodes;
  }

  /** A retry joins a batch for one of triedUrls only if that node is selected again. */
  startAttempt(request: Request, signal: AbortSignal, triedUrls: ReadonlySet<string>): RoutedAttempt {
    const { requestId, call } = request;
    const isLarge = call !== undefined && Buffer.byteLength(call.argumentsJson) >= MIN_LARGE_ARGUMENT_BYTES;
    // A node refuses a whole batch if one call's arguments are not an object, or are nested a thousand deep.
    if (call?.argumentsJson.startsWith("{") && !isLarge && (this.#openBatch || this.#isBusy())) {
      const cancelField = call.isCancellation ? '"cancel":true,' : "";
      const idField = call.isPoll ? "" : `"requestId":"${requestId}",`;
      const text = `{"function":${JSON.stringify(call.functionName)},${idField}${cancelField}"arguments":${call.argumentsJson}}`;
      const batch = this.#reserveBytes(Buffer.byteLength(text) + 1, triedUrls);
      // If one call has made the whole batch invalid, each call's own request shows which.
      const ending = this.#addCall(batch, text, signal).then((attempt) =>
        "code" in attempt && isInvalidBatch(attempt)
          ? this.#resendAlone(batch.nodeUrl, request, signal, attempt)
          : attempt,
      );
      return { nodeUrl: batch.nodeUrl, ending };
    }
    const nodeUrl = this.#nodes.selectNode(performance.now(), triedUrls);
    return { nodeUrl, ending: this.#sendSingleCall(nodeUrl, request, signal, isLarge ? "largeCalls" : "shared") };
  }

  async #resendAlone(nodeUrl: string, request: Request, signal: AbortSignal, batchFailure: Failure): Promise<Attempt> {
    const attempt = await this.#sendSingleCall(nodeUrl, request, signal, "shared");
    return "code" in attempt && !attempt.isFinal && batchFailure.outcome === "UNKNOWN"
      ? { ...attempt, outcome: "UNKNOWN" }
      : attempt;
  }

  async #sendSingleCall(nodeUrl: string, request: Request, signal: AbortSignal, poolName: PoolName): Promise<Attempt> {
    if (signal.aborted) {
      return { code: "TIMEOUT", outcome: "NOT_APPLIED", detail: "not sent", retryDelayMs: 0 };
    }
    const attempt = await this.#transport.sendAttempt(nodeUrl, request, this.#isSingleDelivery, signal, poolName);
    this.#handleRequestEnd();
    return attempt;
  }

  #isBusy(): boolean {
    return this.#transport.countActiveRequests() >= MIN_BATCHING_REQUESTS;
  }

  #handleRequestEnd(): void {
    if (!this.#isBusy()) {
      this.#sendOpenBatch();
    }
  }

  #reserveBytes(byteCount: number, triedUrls: ReadonlySet<string>): Batch {
    if (
      this.#openBatch &&
      (this.#openBatch.calls.size === MAX_BATCH_CALLS || this.#openBatch.byteCount + byteCount > MAX_BATCH_BYTES)
    ) {
      this.#sendOpenBatch();
    }
    let nodeUrl = this.#openBatch?.nodeUrl;
    if (nodeUrl === undefined || triedUrls.has(nodeUrl)) {
      nodeUrl = this.#nodes.selectNode(performance.now(), triedUrls);
    }
    if (nodeUrl !== this.#openBatch?.nodeUrl) {
      this.#sendOpenBatch();
    }
    this.#openBatch ??= {
      nodeUrl,
      calls: new Set(),
      timer: setTimeout(
        () => this.#sendOpenBatch(),
        BATCH_DELAY_MS_PER_REQUEST * this.#transport.countActiveRequests(),
      ),
      byteCount: 1,
    };
    this.#openBatch.byteCount += byteCount;
    return this.#openBatch;
  }

  #addCall(batch: Batch, text: string, signal: AbortSignal): Promise<Attempt> {
    return new Promise((resolve) => {
      const finishAttempt = (attempt: Attempt) => {
        signal.removeEventListener("abort", abortAttempt);
        resolve(attempt);
      };
      const call = { text, finishAttempt };
      const abortAttempt = () => {
        batch.calls.delete(call);
        const outcome = batch === this.#openBatch ? "NOT_APPLIED" : "UNKNOWN";
        finishAttempt({ code: "TIMEOUT", outcome, detail: "no response", retryDelayMs: 0 });
      };
      signal.addEventListener("abort", abortAttempt);
      batch.calls.add(call);
    });
  }

  #sendOpenBatch(): void {
    const batch = this.#openBatch;
    this.#openBatch = undefined;
    clearTimeout(batch?.timer);
    if (batch && batch.calls.size > 0) {
      const calls = [...batch.calls];
      void this.#transport
        .sendBatch(
          batch.nodeUrl,
          calls.map((call) => call.text),
          this.#isSingleDelivery,
          (index, attempt) => calls[index]?.finishAttempt(attempt),
        )
        .then((failure) => {
          calls.forEach((call) => call.finishAttempt(failure));
          this.#handleRequestEnd();
        });
    }
  }
}

function isInvalidBatch(failure: Failure): boolean {
  return failure.httpStatus === 400 || failure.httpStatus === 413;
}
