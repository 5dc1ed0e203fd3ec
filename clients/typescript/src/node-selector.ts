const EXCLUSION_MS = 5000;

/** Rotates through the nodes, and skips those that failed recently unless all did. */
export class NodeSelector {
  readonly #urls: readonly string[];
  readonly #excludedUntilMs = new Map<string, number>();
  #index: number;

  constructor(urls: readonly string[]) {
    this.#urls = urls;
    this.#index = Math.floor(Math.random() * urls.length);
  }

  selectNode(nowMs: number): string {
    for (let remainingCount = this.#urls.length; ; remainingCount--) {
      this.#index = (this.#index + 1) % this.#urls.length;
      const url = this.#urls[this.#index] as string;
      if (remainingCount === 0 || (this.#excludedUntilMs.get(url) ?? 0) <= nowMs) {
        return url;
      }
    }
  }

  recordFailure(url: string, nowMs: number): void {
    this.#excludedUntilMs.set(url, nowMs + EXCLUSION_MS);
  }

  recordSuccess(url: string): void {
    this.#excludedUntilMs.delete(url);
  }
}
