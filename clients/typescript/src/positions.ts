/** Every request carries the positions of this many recently used shards, at about 50 bytes each. */
const MAX_RECENT_SHARDS = 16;
/** With these too, the header stays within a node's limit of 8 KiB. */
const MAX_UNCHECKED_SHARDS = 64;

/**
 * The latest commit position that the client has seen of each shard. An entry is `shard=term.counter`, and a later one
 * is the greater string. The client does not know a call's shard in advance, so a request can lack that shard's entry.
 */
export class SeenPositions {
  readonly #entriesByShard = new Map<string, string>();
  readonly #recentShards = new Set<string>();
  /** The shards that have answered in a new term, without having checked their entry. */
  readonly #uncheckedShards = new Set<string>();

  formatHeader(): string {
    const shards = [...this.#uncheckedShards, ...this.#recentShards];
    return shards.map((shard) => this.#entriesByShard.get(shard)).join();
  }

  /**
   * Takes the entry of a response to a request with sentHeader. Returns false if the shard may lack the known position.
   * The response must then be discarded; the next request has the shard check that position.
   */
  tryRecordEntry(entry: string, sentHeader: string): boolean {
    const shard = entry.slice(0, entry.indexOf("=") + 1);
    const knownEntry = this.#entriesByShard.get(shard) ?? entry;
    if (!knownEntry.startsWith(entry.slice(0, entry.indexOf("."))) && !sentHeader.includes(shard)) {
      addLatest(this.#uncheckedShards, shard, MAX_UNCHECKED_SHARDS);
      return false;
    }
    this.#entriesByShard.set(shard, entry > knownEntry ? entry : knownEntry);
    this.#uncheckedShards.delete(shard);
    addLatest(this.#recentShards, shard, MAX_RECENT_SHARDS);
    return true;
  }
}

function addLatest(shards: Set<string>, shard: string, maxSize: number): void {
  shards.delete(shard);
  shards.add(shard);
  const [oldestShard] = shards;
  if (shards.size > maxSize && oldestShard !== undefined) {
    shards.delete(oldestShard);
  }
}
