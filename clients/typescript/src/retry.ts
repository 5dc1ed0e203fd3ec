import type { ErrorCode } from "./errors.js";

const MIN_BACKOFF_MS = 5;
const MAX_BACKOFF_MS = 500;

export function isRetryable(code: ErrorCode): boolean {
  return code === "OVERLOADED" || code === "UNAVAILABLE" || code === "TIMEOUT";
}

/** Returns an exponential backoff with full jitter, or else one to two times the delay that the server asked for. */
export function computeRetryDelayMs(retryIndex: number, requestedDelayMs: number): number {
  const backoffMs = Math.min(MAX_BACKOFF_MS, MIN_BACKOFF_MS * 2 ** retryIndex);
  return requestedDelayMs + Math.random() * Math.max(requestedDelayMs, backoffMs);
}

/** Limits the retries that add load: a burst, and then one retry per five new calls plus ten a second. */
export class RetryBudget {
  static readonly BURST_RETRIES = 1000;
  static readonly CALLS_PER_RETRY = 5;
  static readonly REFILL_INTERVAL_MS = 100;

  #balance = RetryBudget.BURST_RETRIES;
  #lastRefillTimeMs = 0;

  recordNewCall(): void {
    this.#addRetries(1 / RetryBudget.CALLS_PER_RETRY);
  }

  tryAcquireRetry(nowMs: number): boolean {
    this.#addRetries((nowMs - this.#lastRefillTimeMs) / RetryBudget.REFILL_INTERVAL_MS);
    this.#lastRefillTimeMs = nowMs;
    if (this.#balance < 1) {
      return false;
    }
    this.#balance--;
    return true;
  }

  #addRetries(retryCount: number): void {
    this.#balance = Math.min(RetryBudget.BURST_RETRIES, this.#balance + retryCount);
  }
}
