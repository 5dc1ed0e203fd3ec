import { getErrorMessage, HotshardError } from "./errors.js";
import type { NodeSelector } from "./node-selector.js";
import { computeRetryDelayMs, isRetryable } from "./retry.js";

/** Exceeds the time after which a node ends a stream because it cannot reach one shard. */
const MIN_STABLE_STREAM_MS = 60_000;
/** Exceeds the time after which a node frees the stream of a consumer whose host is down. */
const OVERLOAD_TIMEOUT_MS = 45_000;
/** Applies if some nodes have other failures. They may have free streams after a restart. */
const MIXED_OVERLOAD_TIMEOUT_MS = 600_000;
/** A stream that fails this late, without a page or an error from its node, has timed out. */
const MIN_TIMEOUT_MS = 2000;

interface Overload {
  readonly startMs: number;
  lastMs: number;
  timeoutMs: number;
}

/** Selects the node for each stream of one change feed, and decides which failure ends the feed. */
export class FeedAttempts {
  readonly #nodes: NodeSelector;
  /** The nodes of the current round. Pages do not end it, because a node can deliver only some shards. */
  readonly #triedUrls = new Set<string>();
  /** The nodes that are no spares, and whose last stream did not time out. */
  readonly #responsiveUrls = new Set<string>();
  #deadlineMs: number;
  #hasPage = false;
  #streamStartMs = 0;
  #retryIndex = 0;
  #refusal: HotshardError | undefined;
  #overload: Overload | undefined;

  /** startDeadlineMs applies until the first page. */
  constructor(nodes: NodeSelector, startDeadlineMs: number) {
    this.#nodes = nodes;
    this.#deadlineMs = startDeadlineMs;
  }

  selectNode(nowMs: number): string {
    this.#streamStartMs = nowMs;
    this.#hasPage = false;
    const url = this.#nodes.selectUntriedNode(nowMs, this.#triedUrls);
    if (url !== undefined) {
      return url;
    }
    this.#triedUrls.clear();
    return this.#nodes.selectUntriedNode(nowMs, this.#triedUrls) as string;
  }

  recordPage(nowMs: number): void {
    this.#deadlineMs = Infinity;
    this.#hasPage = true;
    this.#retryIndex = 0;
    this.#refusal = undefined;
    this.#overload = undefined;
    if (nowMs - this.#streamStartMs >= MIN_STABLE_STREAM_MS) {
      this.#triedUrls.clear();
    }
  }

  /** Returns the delay before the next stream, or throws the error that ends the feed. */
  recordFailure(nodeUrl: string, error: unknown, nowMs: number): number {
    if (error instanceof HotshardError && !isRetryable(error.code)) {
      // A node that is cut off can lack a new token or table, so a whole round must fail. One that sends pages has the tables.
      if (error.code !== "UNAUTHENTICATED" && (error.code !== "INVALID_ARGUMENT" || this.#hasPage)) {
        throw error;
      }
      if (this.#refusal === undefined && this.#deadlineMs === Infinity) {
        this.#triedUrls.clear();
      }
      this.#refusal = error;
    }
    this.#triedUrls.add(nodeUrl);
    this.#checkOverload(error, nowMs);
    const repeatsNodes = this.#repeatResponsiveNodes(nodeUrl, error, nowMs);
    // The wait for a free stream has its own timeout.
    const awaitsStream = !this.#refusal && this.#overload && nowMs - this.#overload.lastMs <= OVERLOAD_TIMEOUT_MS;
    const hasExpired = nowMs >= this.#deadlineMs && !repeatsNodes && !awaitsStream;
    if (hasExpired || (this.#refusal && !this.#nodes.selectUntriedNode(nowMs, this.#triedUrls))) {
      throw (
        this.#refusal ?? new HotshardError("UNAVAILABLE", "NOT_APPLIED", "", `${nodeUrl}: ${getErrorMessage(error)}`)
      );
    }
    return computeRetryDelayMs(error === this.#refusal ? 0 : this.#retryIndex++, 0);
  }

  /** A firewall can hide all spares, so the responsive nodes follow each spare's timeout. Returns whether they do now. */
  #repeatResponsiveNodes(nodeUrl: string, error: unknown, nowMs: number): boolean {
    const isTimeout =
      !this.#hasPage && !(error instanceof HotshardError) && nowMs - this.#streamStartMs >= MIN_TIMEOUT_MS;
    const isSpare = this.#nodes.isSpare(nodeUrl);
    if (isTimeout || isSpare) {
      this.#responsiveUrls.delete(nodeUrl);
    } else {
      this.#responsiveUrls.add(nodeUrl);
    }
    if (!isTimeout || !isSpare || this.#refusal || this.#responsiveUrls.size === 0) {
      return false;
    }
    this.#responsiveUrls.forEach((url) => this.#triedUrls.delete(url));
    this.#responsiveUrls.clear();
    return true;
  }

  #checkOverload(error: unknown, nowMs: number): void {
    if (!(error instanceof HotshardError && error.code === "OVERLOADED")) {
      if (this.#overload) {
        this.#overload.timeoutMs = MIXED_OVERLOAD_TIMEOUT_MS;
      }
      return;
    }
    if (!this.#overload || nowMs - this.#overload.lastMs > OVERLOAD_TIMEOUT_MS) {
      this.#overload = { startMs: nowMs, lastMs: nowMs, timeoutMs: OVERLOAD_TIMEOUT_MS };
    }
    this.#overload.lastMs = nowMs;
    if (nowMs - this.#overload.startMs >= this.#overload.timeoutMs) {
      throw error;
    }
  }
}
