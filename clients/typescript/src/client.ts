import { addAbortListener } from "./abort-listeners.js";
import { Batcher } from "./batcher.js";
import { readChangeFeed, type ChangeFeedOptions, type ChangePage, type FeedContext } from "./change-feed.js";
import { findNodeSource, validateCluster, type ClusterConfig } from "./cluster.js";
import { HotshardError } from "./errors.js";
import { formatJson } from "./json.js";
import { NodeDiscovery } from "./node-discovery.js";
import { NodeSelector } from "./node-selector.js";
import { getInitialOutcome, MAX_DELAY_MS, PendingCall, type CallContext } from "./pending-call.js";
import { createRequestId, isRequestId } from "./request-id.js";
import { RetryBudget } from "./retry.js";
import { Transport, type Request } from "./transport.js";
import { WatchTable, type WatchOptions } from "./watch.js";

/** A call with a short timeout still has time for attempts on this many nodes. */
const MIN_ATTEMPTS_PER_TIMEOUT = 3;

/** The types of one function. An application's type maps each function's name to one of these. */
export interface FunctionSignature {
  arguments: object;
  result: { status: string };
}

type UntypedApplication = Record<string, { arguments: object; result: { status: string; [key: string]: unknown } }>;

export interface ClientOptions {
  /** The time limit of a call, retries included. Default: 10,000. */
  readonly timeoutMs?: number;
  /** The time after which an unanswered attempt is repeated on another node. Default: 3,000. */
  readonly attemptTimeoutMs?: number;
  /** The number of incomplete calls above which a new one is refused with OVERLOADED. Default: 10,000. */
  readonly maxPendingCalls?: number;
  /**
   * Declares that no proxy between this client and the nodes repeats a POST.
   * Otherwise a node's refusal of a write has the outcome UNKNOWN. Default: false.
   */
  readonly singleDelivery?: boolean;
}

/** Either the request has had no effect and never will, or it had already executed. */
export type Cancellation<Result> =
  { readonly cancelled: true } | { readonly cancelled: false; readonly result: Result };

export interface CallOptions {
  /** A UUIDv7. Pass the ID of an earlier call to get its result instead of a second execution. Default: a new one. */
  readonly requestId?: string;
  readonly timeoutMs?: number;
  /** Ends the call with CANCELLED. The server can still execute a request that was sent. */
  readonly signal?: AbortSignal;
}

/** Calls an application's functions over HTTP. Create one per process. */
export class HotshardClient<Application extends Record<keyof Application, FunctionSignature> = UntypedApplication> {
  readonly #transport: Transport;
  readonly #context: CallContext;
  readonly #discovery: NodeDiscovery;
  readonly #timeoutMs: number;
  readonly #attemptTimeoutMs: number;
  readonly #maxPendingCalls: number;
  readonly #pendingCalls = new Set<AbortController>();
  readonly #feedContext: FeedContext;
  readonly #closure = new AbortController();
  readonly #watches = new WatchTable((name, json) => this.#pollFunction(name, json), this.#closure.signal);

  constructor(cluster: ClusterConfig, options: ClientOptions = {}) {
    const { timeoutMs = 10_000, attemptTimeoutMs = 3000, maxPendingCalls = 10_000, singleDelivery = false } = options;
    if (typeof singleDelivery !== "boolean") {
      throw new TypeError(`singleDelivery must be a boolean, not a ${typeof singleDelivery}`);
    }
    this.#timeoutMs = requirePositive("timeoutMs", timeoutMs);
    this.#maxPendingCalls = requirePositive("maxPendingCalls", maxPendingCalls);
    const urls = validateCluster(cluster).nodes.map((node) => node.httpUrl);
    const nodes = new NodeSelector(urls);
    this.#attemptTimeoutMs = requirePositive("attemptTimeoutMs", attemptTimeoutMs);
    this.#transport = new Transport(cluster, attemptTimeoutMs, nodes);
    const batcher = new Batcher(this.#transport, nodes, false);
    const firstDeliveryBatcher = singleDelivery ? new Batcher(this.#transport, nodes, true) : batcher;
    this.#context = { nodes, batcher, firstDeliveryBatcher, retryBudget: new RetryBudget() };
    this.#discovery = new NodeDiscovery(urls, this.#transport, nodes, findNodeSource(cluster));
    this.#feedContext = {
      nodes,
      caCertificate: cluster.caCertificate,
      startTimeoutMs: timeoutMs,
      closeSignal: this.#closure.signal,
    };
  }

  /** Resolves with the function's result, a business rejection included, or rejects with a {@link HotshardError}. */
  async call<Name extends keyof Application & string>(
    functionName: Name,
    functionArguments: Application[Name]["arguments"],
    options: CallOptions = {},
  ): Promise<Application[Name]["result"]> {
    const request = {
      requestId: options.requestId ?? createRequestId(),
      call: { functionName, argumentsJson: formatJson(functionArguments) },
    };
    return (await this.#executeRequest(request, options)) as Application[Name]["result"];
  }

  /**
   * Ensures that the write with requestId never executes, unless it already has a result. functionName and
   * functionArguments must be those of the call. After a {@link HotshardError} with the outcome UNKNOWN, cancel again.
   */
  async cancelRequest<Name extends keyof Application & string>(
    functionName: Name,
    functionArguments: Application[Name]["arguments"],
    requestId: string,
    options: Omit<CallOptions, "requestId"> = {},
  ): Promise<Cancellation<Application[Name]["result"]>> {
    const call = { functionName, argumentsJson: formatJson(functionArguments), isCancellation: true };
    return (await this.#executeRequest({ requestId, call }, options)) as Cancellation<Application[Name]["result"]>;
  }

  /**
   * Iterates over the current result of a read-only function, and then each changed result. It can skip results, but never
   * yields an earlier one. All watches of the same arguments and interval share their polls and their result objects. It
   * outlasts failures of the cluster, and throws a {@link HotshardError} that a retry cannot fix.
   */
  watchFunction<Name extends keyof Application & string>(
    functionName: Name,
    functionArguments: Application[Name]["arguments"],
    options: WatchOptions = {},
  ): AsyncIterable<Application[Name]["result"]> {
    const results = this.#watches.watchRead(functionName, formatJson(functionArguments), options);
    return results as AsyncIterable<Application[Name]["result"]>;
  }

  /**
   * Iterates over the committed changes of tables. The feed includes every commit that follows its first page, which must
   * arrive within timeoutMs. It then outlasts failures of the cluster.
   */
  openChangeFeed(tables: readonly string[], options: ChangeFeedOptions): AsyncGenerator<ChangePage, void> {
    if (typeof options.adminToken !== "string") {
      throw new TypeError("adminToken must be the admin token of cluster.json");
    }
    return readChangeFeed(this.#feedContext, tables, options);
  }

  /** Returns the OpenAPI description of the deployed functions. */
  fetchOpenApi(): Promise<object> {
    return this.#executeRequest({ requestId: createRequestId() }, {});
  }

  /** Ends incomplete calls with CANCELLED and closes all connections. */
  close(): void {
    this.#closure.abort();
    this.#discovery.close();
    this.#pendingCalls.forEach((call) => call.abort("CANCELLED"));
    this.#transport.close();
  }

  async #pollFunction(functionName: string, argumentsJson: string): Promise<object> {
    const request = { requestId: createRequestId(), call: { functionName, argumentsJson, isPoll: true } };
    try {
      return await this.#executeRequest(request, {});
    } catch (error) {
      throw error instanceof HotshardError && error.code === "INVALID_REQUEST_ID"
        ? new HotshardError("INVALID_ARGUMENT", "NOT_APPLIED", "", `${functionName} writes, so it cannot be watched`)
        : error;
    }
  }

  async #executeRequest(request: Request, { timeoutMs = this.#timeoutMs, signal }: CallOptions): Promise<object> {
    this.#admitRequest(request, signal);
    const call = new AbortController();
    const timer = setTimeout(() => call.abort("TIMEOUT"), requirePositive("timeoutMs", timeoutMs));
    const removeAbortListener = signal && addAbortListener(signal, () => call.abort("CANCELLED"));
    this.#pendingCalls.add(call);
    this.#context.retryBudget.recordNewCall();
    try {
      const timeSliceMs = timeoutMs / MIN_ATTEMPTS_PER_TIMEOUT;
      const hedgeDelayMs = timeSliceMs < this.#attemptTimeoutMs ? timeSliceMs : undefined;
      return await new PendingCall(this.#context, request, call, hedgeDelayMs).sendWithRetries();
    } finally {
      this.#pendingCalls.delete(call);
      removeAbortListener?.();
      clearTimeout(timer);
    }
  }

  #admitRequest(request: Request, signal: AbortSignal | undefined): void {
    const { requestId } = request;
    const outcome = getInitialOutcome(request);
    if (!isRequestId(requestId)) {
      throw new HotshardError("INVALID_REQUEST_ID", outcome, requestId, `requestId=${requestId} is not a UUIDv7`);
    }
    if (this.#closure.signal.aborted || signal?.aborted) {
      const detail = this.#closure.signal.aborted ? "the client is closed" : "the signal is aborted";
      throw new HotshardError("CANCELLED", outcome, requestId, detail);
    }
    if (this.#pendingCalls.size >= this.#maxPendingCalls) {
      const detail = `the client has maxPendingCalls=${this.#maxPendingCalls} incomplete calls`;
      throw new HotshardError("OVERLOADED", outcome, requestId, detail);
    }
  }
}

function requirePositive(name: string, value: number): number {
  if (!(value >= 1 && value <= MAX_DELAY_MS)) {
    throw new RangeError(`${name}=${value} is outside 1..${MAX_DELAY_MS}`);
  }
  return value;
}
