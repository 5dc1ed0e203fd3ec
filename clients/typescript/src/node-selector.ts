const EXCLUSION_MS = 5000;
/** Fewer than half of the nodes can exceed this multiple of the mean load. */
const MAX_LOAD_RATIO = 2;
// A node's cost is its number of requests in progress, or else one of these.
const BUSY_COST = Number.MAX_SAFE_INTEGER - 2;
const FAILED_COST = Number.MAX_SAFE_INTEGER - 1;
const FAILED_AND_TRIED_COST = Number.MAX_SAFE_INTEGER;

interface LoadReport {
  readonly load: number;
  readonly timeMs: number;
}

/**
 * Selects the node with the fewest requests in progress, and rotates among equal ones. A hot shard's leader and a node
 * that failed recently are last resorts.
 */
export class NodeSelector {
  #urls: readonly string[];
  #spareUrls: readonly string[] = [];
  readonly #requestCounts = new Map<string, number>();
  readonly #excludedUntilMs = new Map<string, number>();
  readonly #loadReports = new Map<string, LoadReport>();
  #totalLoad = 0;
  #hasAcceptedToken = false;
  #index: number;

  constructor(urls: readonly string[]) {
    this.#urls = urls;
    this.#index = Math.floor(Math.random() * urls.length);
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
    const spareUrl =
      minCost >= FAILED_COST
        ? this.#spareUrls.find((url) => this.#computeCost(url, nowMs, triedUrls) < minCost)
        : undefined;
    return spareUrl ?? (this.#urls[this.#index] as string);
  }

  hasOtherNode(urls: ReadonlySet<string>): boolean {
    return this.#urls.some((url) => !urls.has(url)) || this.#spareUrls.some((url) => !urls.has(url));
  }

  /** Returns whether a node outside urls has not failed recently. */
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
  }

  recordSuccess(url: string): void {
    this.#excludedUntilMs.delete(url);
    this.recordAcceptedToken();
  }

  #countRequests(url: string): number {
    return this.#requestCounts.get(url) ?? 0;
  }

  #computeCost(url: string, nowMs: number, triedUrls: ReadonlySet<string> | undefined): number {
    if (nowMs < (this.#excludedUntilMs.get(url) ?? 0)) {
      return triedUrls?.has(url) ? FAILED_AND_TRIED_COST : FAILED_COST;
    }
    return this.#isBusy(url, nowMs) ? BUSY_COST : this.#countRequests(url);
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
