const EXCLUSION_MS = 5000;
/** How long the confirmed nodes must have failed before an unconfirmed node gets a call. */
const MIN_OUTAGE_MS = 1000;
/** Fewer than half of the nodes can exceed this multiple of the mean load. */
const MAX_LOAD_RATIO = 2;
const MAX_SPARES_PER_ROUND = 3;
// A node's cost is its number of requests in progress, or else one of these.
const BUSY_COST = Number.MAX_SAFE_INTEGER - 5;
const FAILED_COST = BUSY_COST + 1;
const UNCONFIRMED_COST = BUSY_COST + 2;
const UNCONFIRMED_AND_FAILED_COST = BUSY_COST + 3;
const FAILED_AND_TRIED_COST = BUSY_COST + 4;
const INELIGIBLE_COST = BUSY_COST + 5;

interface LoadReport {
  readonly load: number;
  readonly timeMs: number;
}

/**
 * Selects the node with the fewest requests in progress, and rotates among equal ones. A hot shard's leader and a node
 * that failed recently are last resorts. A discovered node is unconfirmed until it answers, because a firewall can drop
 * the client's packets to it.
 */
export class NodeSelector {
  readonly #configuredUrls: Set<string>;
  readonly #reachableUrls = new Set<string>();
  /** The time of each node's first failure since its last answer. */
  readonly #outageStartMs = new Map<string, number>();
  #urls: readonly string[];
  #spareUrls: readonly string[] = [];
  readonly #requestCounts = new Map<string, number>();
  readonly #excludedUntilMs = new Map<string, number>();
  readonly #loadReports = new Map<string, LoadReport>();
  #totalLoad = 0;
  #hasAcceptedToken = false;
  #index: number;

  constructor(urls: readonly string[]) {
    this.#configuredUrls = new Set(urls);
    this.#urls = urls;
    this.#index = Math.floor(Math.random() * urls.length);
  }

  /** Makes urls eligible before they have answered. */
  addConfiguredUrls(urls: readonly string[]): void {
    urls.forEach((url) => this.#configuredUrls.add(url));
  }

  /** spareUrls are selected only while all of urls have failed recently. */
  setNodes(urls: readonly string[], spareUrls: readonly string[]): void {
    this.#urls = urls;
    this.#spareUrls = spareUrls;
    this.#index %= urls.length;
    this.#loadReports.clear();
    this.#totalLoad = 0;
  }

  /** Among nodes that failed recently, triedUrls come last. */
  selectNode(nowMs: number, triedUrls?: ReadonlySet<string>): string {
    const firstIndex = this.#index + 1;
    let minCost = Infinity;
    for (let offset = 0; offset < this.#urls.length && minCost > 0; offset++) {
      const index = (firstIndex + offset) % this.#urls.length;
      const cost = this.#computeCost(this.#urls[index] as string, nowMs, triedUrls);
      if (cost < minCost) {
        minCost = cost;
        this.#index = index;
      }
    }
    let selectedUrl = this.#urls[this.#index] as string;
    for (let index = 0; index < this.#spareUrls.length && minCost >= FAILED_COST; index++) {
      const url = this.#spareUrls[index] as string;
      const cost = this.#computeCost(url, nowMs, triedUrls);
      if (cost < minCost) {
        minCost = cost;
        selectedUrl = url;
      }
    }
    return selectedUrl;
  }

  /**
   * Returns the best node outside triedUrls, or undefined. A firewall can hide the spares, and each then delays the
   * return to the other nodes, so only a few of them are tried.
   */
  selectUntriedNode(nowMs: number, triedUrls: ReadonlySet<string>): string | undefined {
    const selectFrom = (urls: readonly string[]) => {
      const offset = Math.floor(Math.random() * urls.length);
      return [...urls.slice(offset), ...urls.slice(0, offset)]
        .filter((url) => !triedUrls.has(url))
        .sort(
          (left, right) => this.#computeCost(left, nowMs, undefined) - this.#computeCost(right, nowMs, undefined),
        )[0];
    };
    const triedSpareCount = this.#spareUrls.filter((url) => triedUrls.has(url)).length;
    return selectFrom(this.#urls) ?? (triedSpareCount < MAX_SPARES_PER_ROUND ? selectFrom(this.#spareUrls) : undefined);
  }

  isSpare(url: string): boolean {
    return this.#spareUrls.includes(url);
  }

  hasOtherNode(urls: ReadonlySet<string>): boolean {
    return this.#urls.some((url) => !urls.has(url)) || this.#spareUrls.some((url) => !urls.has(url));
  }

  /** Returns whether a confirmed node outside urls has not failed recently. */
  hasUsableNode(urls: ReadonlySet<string>, nowMs: number): boolean {
    const isUsable = (url: string) => !urls.has(url) && this.#computeCost(url, nowMs, urls) < FAILED_COST;
    return this.#urls.some(isUsable) || this.#spareUrls.some(isUsable);
  }

  /** Returns whether any node has ever accepted the client's token. */
  hasAcceptedToken(): boolean {
    return this.#hasAcceptedToken;
  }

  recordAcceptedToken(): void {
    this.#hasAcceptedToken = true;
  }

  beginRequest(url: string): void {
    this.#requestCounts.set(url, this.#countRequests(url) + 1);
  }

  endRequest(url: string): void {
    this.#requestCounts.set(url, this.#countRequests(url) - 1);
  }

  /** load is the value of a response's Hotshard-Load header. */
  recordLoad(url: string, load: number, nowMs: number): void {
    this.#totalLoad += load - (this.#loadReports.get(url)?.load ?? 0);
    this.#loadReports.set(url, { load, timeMs: nowMs });
  }

  recordFailure(url: string, nowMs: number): void {
    this.#excludedUntilMs.set(url, nowMs + EXCLUSION_MS);
    this.#outageStartMs.set(url, this.#outageStartMs.get(url) ?? nowMs);
  }

  /** Records whether url answered a request for the node list. */
  recordPoll(url: string, isReachable: boolean): void {
    if (isReachable) {
      this.#reachableUrls.add(url);
    } else {
      this.#reachableUrls.delete(url);
    }
  }

  recordSuccess(url: string): void {
    this.#excludedUntilMs.delete(url);
    this.#outageStartMs.delete(url);
    this.#reachableUrls.add(url);
    this.recordAcceptedToken();
  }

  #countRequests(url: string): number {
    return this.#requestCounts.get(url) ?? 0;
  }

  #computeCost(url: string, nowMs: number, triedUrls: ReadonlySet<string> | undefined): number {
    const isExcluded = nowMs < (this.#excludedUntilMs.get(url) ?? 0);
    if (isExcluded && triedUrls?.has(url)) {
      return FAILED_AND_TRIED_COST;
    }
    if (!this.#isConfirmed(url)) {
      if (!this.#hasLastingOutage(nowMs)) {
        return INELIGIBLE_COST;
      }
      return isExcluded ? UNCONFIRMED_AND_FAILED_COST : UNCONFIRMED_COST;
    }
    if (isExcluded) {
      return FAILED_COST;
    }
    return this.#isBusy(url, nowMs) ? BUSY_COST : this.#countRequests(url);
  }

  #isConfirmed(url: string): boolean {
    return this.#configuredUrls.has(url) || this.#reachableUrls.has(url);
  }

  #hasLastingOutage(nowMs: number): boolean {
    return this.#urls.every(
      (url) => !this.#isConfirmed(url) || nowMs - (this.#outageStartMs.get(url) ?? nowMs) >= MIN_OUTAGE_MS,
    );
  }

  #isBusy(url: string, nowMs: number): boolean {
    const report = this.#loadReports.get(url);
    return (
      report !== undefined &&
      nowMs < report.timeMs + EXCLUSION_MS &&
      report.load * this.#loadReports.size > MAX_LOAD_RATIO * this.#totalLoad
    );
  }
}
