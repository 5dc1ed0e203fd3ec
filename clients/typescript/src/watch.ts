import { setTimeout as sleep } from "node:timers/promises";
import { addAbortListener } from "./abort-listeners.js";
import { HotshardError } from "./errors.js";
import { formatJson } from "./json.js";
import { isRetryable } from "./retry.js";

const MIN_INTERVAL_MS = 100;
const MAX_INTERVAL_MS = 3_600_000;
const MAX_FAILURE_DELAY_MS = 1000;

export interface WatchOptions {
  /** The time between two polls, from 100 to 3,600,000. Default: 100. */
  readonly intervalMs?: number;
  /** Ends the watch with CANCELLED. */
  readonly signal?: AbortSignal;
  /** Gets the error of each poll that is repeated: OVERLOADED, UNAVAILABLE or TIMEOUT. The last result is then stale. */
  readonly onRetry?: (error: HotshardError) => void;
}

/** Executes a read once. */
type Poller = (functionName: string, argumentsJson: string) => Promise<object>;

/** One iteration. It keeps only the newest result that its consumer has not taken. */
class Watcher {
  #result: object | undefined;
  #failure: Error | undefined;
  /** One for each pending call of takeResult, oldest first. */
  readonly #wakeCallbacks: (() => void)[] = [];

  constructor(readonly onRetry: WatchOptions["onRetry"]) {}

  offerResult(result: object): void {
    this.#result = result;
    this.#wakeConsumers();
  }

  fail(failure: unknown): void {
    this.#failure ??= failure as Error;
    this.#wakeConsumers();
  }

  async takeResult(): Promise<object> {
    while (!this.#failure && !this.#result) {
      await new Promise<void>((resolve) => this.#wakeCallbacks.push(resolve));
    }
    if (this.#failure) {
      throw this.#failure;
    }
    const result = this.#result as object;
    this.#result = undefined;
    return result;
  }

  #wakeConsumers(): void {
    this.#wakeCallbacks.splice(0).forEach((wake) => {
      wake();
    });
  }
}

/** The watchers of one read and interval. Its polls never overlap, so its results never go back. */
class WatchedRead {
  /** They have been offered the last result. */
  readonly #currentWatchers = new Set<Watcher>();
  /** They joined before the running poll began. */
  readonly #awaitingWatchers = new Set<Watcher>();
  /** They wait for the next poll, since the running one can miss a write that preceded them. */
  readonly #newWatchers = new Set<Watcher>();
  #lastResultJson: string | undefined;
  #longDelay: AbortController | undefined;

  addWatcher(watcher: Watcher): void {
    this.#newWatchers.add(watcher);
    this.#longDelay?.abort();
  }

  removeWatcher(watcher: Watcher): void {
    this.#getWatcherSets().forEach((watchers) => watchers.delete(watcher));
    if (!this.#hasWatchers()) {
      this.#longDelay?.abort();
    }
  }

  /** Runs until no watcher is left, and then calls onEnd. */
  async runPolls(poll: () => Promise<object>, intervalMs: number, onEnd: () => void): Promise<void> {
    for (let failureCount = 0; this.#hasWatchers();) {
      const startMs = performance.now();
      moveWatchers(this.#newWatchers, this.#awaitingWatchers);
      try {
        this.#deliverResult(await poll());
        failureCount = 0;
        await sleep(Math.max(0, startMs + MIN_INTERVAL_MS - performance.now()));
        await this.#waitUnlessJoined(startMs + intervalMs - performance.now());
      } catch (error) {
        this.#deliverError(error);
        const maxDelayMs = Math.min(MAX_FAILURE_DELAY_MS, MIN_INTERVAL_MS * 2 ** failureCount++);
        await sleep((maxDelayMs * (1 + Math.random())) / 2);
      }
    }
    onEnd();
  }

  async #waitUnlessJoined(delayMs: number): Promise<void> {
    if (delayMs >= 1 && this.#newWatchers.size === 0 && this.#hasWatchers()) {
      this.#longDelay = new AbortController();
      await sleep(delayMs, undefined, { signal: this.#longDelay.signal }).catch(() => undefined);
      this.#longDelay = undefined;
    }
  }

  #deliverResult(result: object): void {
    const resultJson = formatJson(result);
    if (resultJson !== this.#lastResultJson) {
      this.#currentWatchers.forEach((watcher) => watcher.offerResult(result));
    }
    this.#lastResultJson = resultJson;
    this.#awaitingWatchers.forEach((watcher) => watcher.offerResult(result));
    moveWatchers(this.#awaitingWatchers, this.#currentWatchers);
  }

  #deliverError(error: unknown): void {
    for (const watcher of [...this.#currentWatchers, ...this.#awaitingWatchers]) {
      try {
        if (!(error instanceof HotshardError && isRetryable(error.code))) {
          throw error;
        }
        watcher.onRetry?.(error);
      } catch (failure) {
        watcher.fail(failure);
        this.removeWatcher(watcher);
      }
    }
  }

  #hasWatchers(): boolean {
    return this.#getWatcherSets().some((watchers) => watchers.size > 0);
  }

  #getWatcherSets(): Set<Watcher>[] {
    return [this.#currentWatchers, this.#awaitingWatchers, this.#newWatchers];
  }
}

/** A client's watches. It polls each watched read once for all its watchers, with ordinary calls that share batches. */
export class WatchTable {
  readonly #readsByKey = new Map<string, WatchedRead>();
  readonly #poller: Poller;
  readonly #closeSignal: AbortSignal;

  constructor(poller: Poller, closeSignal: AbortSignal) {
    this.#poller = poller;
    this.#closeSignal = closeSignal;
  }

  watchRead(functionName: string, argumentsJson: string, options: WatchOptions): AsyncIterable<object> {
    const { intervalMs = MIN_INTERVAL_MS } = options;
    if (!(intervalMs >= MIN_INTERVAL_MS && intervalMs <= MAX_INTERVAL_MS)) {
      throw new RangeError(`intervalMs=${intervalMs} is outside ${MIN_INTERVAL_MS}..${MAX_INTERVAL_MS}`);
    }
    return {
      [Symbol.asyncIterator]: () => this.#startWatcher(functionName, argumentsJson, { ...options, intervalMs }),
    };
  }

  /** A generator's return() would wait behind a pending next(), and so for the result's next change. */
  #startWatcher(
    functionName: string,
    argumentsJson: string,
    { intervalMs, signal, onRetry }: WatchOptions & { intervalMs: number },
  ): AsyncIterator<object> {
    const watcher = new Watcher(onRetry);
    const read = this.#joinRead(watcher, functionName, argumentsJson, intervalMs);
    const signals = signal ? [signal, this.#closeSignal] : [this.#closeSignal];
    let isReturned = false;
    const endWatch = () => {
      listenerRemovers.forEach((removeListener) => removeListener());
      read.removeWatcher(watcher);
      watcher.fail(new HotshardError("CANCELLED", "NOT_APPLIED", "", "the client is closed, or the signal is aborted"));
    };
    const listenerRemovers = signals.map((source) => addAbortListener(source, endWatch));
    if (signals.some((source) => source.aborted)) {
      endWatch();
    }
    return {
      next: () =>
        watcher.takeResult().then(
          (value) => ({ value }),
          (error: unknown) => {
            endWatch();
            return isReturned ? { done: true, value: undefined } : Promise.reject(error as Error);
          },
        ),
      return: () => {
        isReturned = true;
        endWatch();
        return Promise.resolve({ done: true, value: undefined });
      },
    };
  }

  #joinRead(watcher: Watcher, functionName: string, argumentsJson: string, intervalMs: number): WatchedRead {
    const key = JSON.stringify([functionName, intervalMs]) + argumentsJson;
    const existingRead = this.#readsByKey.get(key);
    const read = existingRead ?? new WatchedRead();
    read.addWatcher(watcher);
    if (!existingRead) {
      this.#readsByKey.set(key, read);
      const poll = () => this.#poller(functionName, argumentsJson);
      void read.runPolls(poll, intervalMs, () => this.#readsByKey.delete(key));
    }
    return read;
  }
}

function moveWatchers(source: Set<Watcher>, target: Set<Watcher>): void {
  source.forEach((watcher) => target.add(watcher));
  source.clear();
}
