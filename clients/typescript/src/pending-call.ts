import { setTimeout as sleep } from "node:timers/promises";
import type { Batcher, RoutedAttempt } from "./batcher.js";
import { HotshardError, type ErrorCode, type Outcome } from "./errors.js";
import type { NodeSelector } from "./node-selector.js";
import { computeRetryDelayMs, isRetryable, type RetryBudget } from "./retry.js";
import type { Attempt, Failure, Request } from "./transport.js";

/** The largest delay of setTimeout. */
export const MAX_DELAY_MS = 2 ** 31 - 1;
/** An attempt that the caller ends sooner says nothing about its node. */
const MIN_UNRESPONSIVE_MS = 100;

/** What the calls of one client share. */
export interface CallContext {
  readonly nodes: NodeSelector;
  readonly batcher: Batcher;
  /** Sends the attempts of the calls of which no other attempt can take effect. */
  readonly firstDeliveryBatcher: Batcher;
  readonly retryBudget: RetryBudget;
}

/** The outcome of a cancellation is that of the request that it names, which an earlier call has sent. */
export function getInitialOutcome(request: Request): Outcome {
  return request.call?.isCancellation ? "UNKNOWN" : "NOT_APPLIED";
}

/** The attempts of one call. */
export class PendingCall {
  readonly #context: CallContext;
  readonly #request: Request;
  readonly #controller: AbortController;
  readonly #hedgeDelayMs: number | undefined;
  /** The nodes of the current round of attempts, which ends when every node has had one. */
  #triedUrls = new Set<string>();
  readonly #unauthenticatedUrls = new Set<string>();
  /** Unanswered attempts that stay open beside a later one. A result of any of them ends the call. */
  readonly #overdueAttempts: RoutedAttempt[] = [];
  #outcome: Outcome;

  /**
   * The reason of controller's signal is the error code with which the call ends. After hedgeDelayMs without a
   * response, another node gets an attempt too.
   */
  constructor(context: CallContext, request: Request, controller: AbortController, hedgeDelayMs: number | undefined) {
    this.#context = context;
    this.#request = request;
    this.#outcome = getInitialOutcome(request);
    this.#controller = controller;
    this.#hedgeDelayMs = hedgeDelayMs;
  }

  async sendWithRetries(): Promise<object> {
    const { nodes, retryBudget } = this.#context;
    const { signal } = this.#controller;
    let detail = "";
    let refusal: Failure | undefined;
    for (let retryIndex = 0; !signal.aborted; retryIndex++) {
      const startMs = performance.now();
      const routed = this.#selectBatcher().startAttempt(this.#request, signal, this.#triedUrls);
      const { nodeUrl } = routed;
      this.#triedUrls.add(nodeUrl);
      const attempt = await this.#waitForAttempt(routed);
      if (attempt === undefined) {
        detail = `attempt ${retryIndex + 1}, to ${nodeUrl}: no response`;
        continue;
      }
      if ("value" in attempt) {
        return this.#acceptResult(attempt.value);
      }
      // A refusal says nothing about earlier attempts. The request's stored error does.
      if (attempt.isFinal) {
        nodes.recordAcceptedToken();
        this.#controller.abort("CANCELLED");
        throw new HotshardError(attempt.code, attempt.outcome, this.#request.requestId, attempt.detail);
      }
      if (attempt.outcome === "UNKNOWN") {
        this.#outcome = "UNKNOWN";
      }
      if (attempt.needsPositionCheck) {
        continue;
      }
      attempt.acceptLoss?.();
      if (attempt.code === "UNAUTHENTICATED") {
        // The address can lead to a node of another cluster.
        refusal = attempt;
        this.#unauthenticatedUrls.add(nodeUrl);
      } else if (attempt.httpStatus !== undefined) {
        nodes.recordAcceptedToken();
      }
      if (!isRetryable(attempt.code) && !attempt.isNodeRefusal) {
        return this.#failCall(attempt.code, attempt.detail);
      }
      const attemptDetail = `attempt ${retryIndex + 1}, to ${nodeUrl}: ${attempt.detail}`;
      // The compiler assumes that signal is unchanged since the loop's condition.
      if (signal.aborted as boolean) {
        if (performance.now() - startMs >= MIN_UNRESPONSIVE_MS) {
          nodes.recordFailure(nodeUrl, performance.now());
        }
        // The cause is in the previous attempt, if this one was interrupted.
        detail = retryIndex === 0 ? attemptDetail : `${detail}; ${attemptDetail}`;
        break;
      }
      detail = attemptDetail;
      if (attempt.code !== "OVERLOADED" || attempt.isNodeRefusal) {
        nodes.recordFailure(nodeUrl, performance.now());
      }
      if (!nodes.hasOtherNode(this.#triedUrls)) {
        if (refusal && !(nodes.hasAcceptedToken() && nodes.hasOtherNode(this.#unauthenticatedUrls))) {
          return this.#failCall(refusal.code, refusal.detail);
        }
        this.#triedUrls = new Set(this.#unauthenticatedUrls);
      } else if (attempt.isNodeRefusal && nodes.hasUsableNode(this.#triedUrls, performance.now())) {
        continue;
      }
      // A failover must not exhaust the budget: an unavailable node does no work for the attempt.
      const addsLoad = attempt.code === "OVERLOADED" || attempt.code === "TIMEOUT";
      if (addsLoad && !retryBudget.tryAcquireRetry(performance.now())) {
        return this.#failCall(attempt.code, `the retry budget is empty after ${detail}`);
      }
      const delayMs = computeRetryDelayMs(retryIndex, attempt.retryDelayMs);
      const delay = sleep(Math.min(delayMs, MAX_DELAY_MS), undefined, { signal }).catch(() => undefined);
      const result = await Promise.race([delay, ...this.#waitForOverdueResults()]);
      if (result) {
        return this.#acceptResult(result.value);
      }
    }
    return this.#failCall(signal.reason as "TIMEOUT" | "CANCELLED", detail);
  }

  #selectBatcher(): Batcher {
    const isFirstDelivery = this.#outcome === "NOT_APPLIED" && this.#overdueAttempts.length === 0;
    return isFirstDelivery ? this.#context.firstDeliveryBatcher : this.#context.batcher;
  }

  /** Resolves with undefined if routed has become overdue. */
  async #waitForAttempt(routed: RoutedAttempt): Promise<Attempt | undefined> {
    const { nodes, retryBudget } = this.#context;
    const ending = routed.ending.then((attempt) => {
      if ("value" in attempt) {
        nodes.recordSuccess(routed.nodeUrl);
      }
      return attempt;
    });
    if (this.#hedgeDelayMs === undefined) {
      return ending;
    }
    let timer: NodeJS.Timeout | undefined;
    const overdue = new Promise<undefined>((resolve) => {
      timer = setTimeout(() => {
        const nowMs = performance.now();
        nodes.recordFailure(routed.nodeUrl, nowMs);
        if (nodes.hasOtherNode(this.#triedUrls) && retryBudget.tryAcquireRetry(nowMs)) {
          this.#overdueAttempts.push(routed);
          resolve(undefined);
        }
      }, this.#hedgeDelayMs);
    });
    try {
      return await Promise.race([ending, overdue, ...this.#waitForOverdueResults()]);
    } finally {
      clearTimeout(timer);
    }
  }

  /** The promise of an attempt that fails never settles. */
  #waitForOverdueResults(): Promise<Exclude<Attempt, Failure>>[] {
    return this.#overdueAttempts.map(async ({ ending }) => {
      const attempt = await ending;
      return "value" in attempt ? attempt : new Promise<never>(() => undefined);
    });
  }

  #acceptResult(value: object): object {
    if (this.#overdueAttempts.length > 0) {
      this.#controller.abort("CANCELLED");
    }
    return value;
  }

  async #failCall(code: ErrorCode, detail: string): Promise<object> {
    this.#controller.abort("CANCELLED");
    for (const { ending } of this.#overdueAttempts) {
      const attempt = await ending;
      if ("value" in attempt) {
        return attempt.value;
      }
      if (attempt.outcome === "UNKNOWN") {
        this.#outcome = "UNKNOWN";
      }
    }
    throw new HotshardError(code, this.#outcome, this.#request.requestId, detail);
  }
}
