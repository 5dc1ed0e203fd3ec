import type { NodeSource } from "./cluster.js";
import type { NodeSelector } from "./node-selector.js";
import type { Transport } from "./transport.js";

const REFRESH_INTERVAL_MS = 5000;
const RETRY_DELAY_MS = 1000;

/** The body of GET /v1/nodes. */
export interface NodeList {
  readonly version: bigint;
  readonly httpUrls: readonly string[];
  readonly removedHttpUrls: readonly string[];
}

/** The nodes that get calls, and those that get calls only while all of these have failed. */
export interface NodeAssignment {
  readonly urls: readonly string[];
  readonly spareUrls: readonly string[];
}

/**
 * Replaces each configured node that has been removed with a current one. Returns only configuredUrls if none is a
 * node's own URL: the client then uses a proxy, and may have no route to the nodes.
 */
export function assignNodes(configuredUrls: readonly string[], list: NodeList, offset: number): NodeAssignment {
  const origins = configuredUrls.map(getOrigin);
  const activeOrigins = list.httpUrls.map(getOrigin);
  const removedOrigins = list.removedHttpUrls.map(getOrigin).filter((origin) => !activeOrigins.includes(origin));
  if (!origins.some((origin) => activeOrigins.includes(origin) || removedOrigins.includes(origin))) {
    return { urls: configuredUrls, spareUrls: [] };
  }
  const keptUrls = configuredUrls.filter((url) => !removedOrigins.includes(getOrigin(url)));
  const otherUrls = activeOrigins.filter((origin) => !origins.includes(origin));
  otherUrls.push(...otherUrls.splice(0, offset % otherUrls.length));
  const substituteUrls = otherUrls.splice(0, configuredUrls.length - keptUrls.length);
  return { urls: [...keptUrls, ...substituteUrls], spareUrls: otherUrls };
}

/** Asks the known nodes in turn for the cluster's nodes, so that the client outlives those of its configuration. */
export class NodeDiscovery {
  #configuredUrls: readonly string[];
  readonly #source: NodeSource | undefined;
  readonly #transport: Transport;
  readonly #nodes: NodeSelector;
  /** Spreads the clients over the nodes. */
  readonly #offset = Math.floor(Math.random() * 2 ** 20);
  readonly #polledUrls = new Set<string>();
  #knownUrls: readonly string[];
  /** The substitutes and the first spare of a new list, which are polled out of turn to confirm them. */
  #priorityUrls: string[] = [];
  #requestCount = 0;
  #version = 0n;
  #timer: NodeJS.Timeout | undefined;

  constructor(configuredUrls: readonly string[], transport: Transport, nodes: NodeSelector, source?: NodeSource) {
    this.#source = source;
    this.#configuredUrls = configuredUrls;
    this.#knownUrls = configuredUrls;
    this.#transport = transport;
    this.#nodes = nodes;
    this.#scheduleRefresh(RETRY_DELAY_MS);
  }

  close(): void {
    clearTimeout(this.#timer);
    this.#timer = undefined;
  }

  #scheduleRefresh(delayMs: number): void {
    this.#timer = setTimeout(() => void this.#refreshNodes(), delayMs).unref();
  }

  #selectNextUrl(): string {
    return this.#knownUrls[(this.#offset + this.#requestCount++) % this.#knownUrls.length] as string;
  }

  async #refreshNodes(): Promise<void> {
    const url = this.#priorityUrls.shift() ?? this.#selectNextUrl();
    const attempt = await this.#transport.fetchNodeList(url);
    const list = "value" in attempt && isNodeList(attempt.value, new URL(url).protocol) ? attempt.value : undefined;
    const listedUrls = list ? [] : ((await this.#source?.()) ?? []);
    if (this.#timer === undefined) {
      return;
    }
    if (listedUrls.some((listedUrl) => !this.#configuredUrls.includes(listedUrl))) {
      this.#replaceConfiguredUrls(listedUrls);
    }
    this.#polledUrls.add(url);
    this.#nodes.recordPoll(url, list !== undefined);
    if (list && list.version > this.#version) {
      const assignment = assignNodes(this.#configuredUrls, list, this.#offset);
      this.#priorityUrls = [...assignment.urls, ...assignment.spareUrls.slice(0, 1)].filter(
        (assignedUrl) => !this.#polledUrls.has(assignedUrl) && !this.#configuredUrls.includes(assignedUrl),
      );
      this.#version = list.version;
      this.#knownUrls = [...assignment.urls, ...assignment.spareUrls];
      this.#nodes.setNodes(assignment.urls, assignment.spareUrls);
    }
    this.#scheduleRefresh(list && this.#priorityUrls.length === 0 ? REFRESH_INTERVAL_MS : RETRY_DELAY_MS);
  }

  /** All known nodes can have been replaced while this process was paused or cut off. */
  #replaceConfiguredUrls(urls: readonly string[]): void {
    const otherUrls = this.#knownUrls.filter((url) => !urls.includes(url));
    this.#configuredUrls = urls;
    this.#knownUrls = [...urls, ...otherUrls];
    this.#priorityUrls = urls.slice(0, 1);
    // The next list is assigned again, even if it has the same version.
    this.#version--;
    this.#nodes.addConfiguredUrls(urls);
    this.#nodes.setNodes(urls, otherUrls);
  }
}

function getOrigin(url: string): string {
  return new URL(url).origin;
}

/** A list that arrived over TLS cannot make the client send its token in plaintext. */
function isNodeList(value: object, protocol: string): value is NodeList {
  const { version, httpUrls, removedHttpUrls } = value as Record<string, unknown>;
  const isUrlList = (urls: unknown): urls is string[] =>
    Array.isArray(urls) &&
    urls.every((url) => typeof url === "string" && URL.canParse(url) && new URL(url).protocol === protocol);
  return typeof version === "bigint" && isUrlList(httpUrls) && httpUrls.length > 0 && isUrlList(removedHttpUrls);
}
