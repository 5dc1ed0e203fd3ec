import http from "node:http";
import https from "node:https";
import type { ClusterConfig } from "./cluster.js";
import { getErrorMessage, type ErrorCode, type Outcome } from "./errors.js";
import { isObject, parseJson } from "./json.js";
import type { NodeSelector } from "./node-selector.js";
import { SeenPositions } from "./positions.js";

/** Shorter than the server's, so that the client is the one that closes an idle connection. */
const IDLE_TIMEOUT_MS = 20_000;
const MAX_CONNECTIONS_PER_NODE = 256;
const SINGLE_DELIVERY_HEADERS = { "hotshard-single-delivery": "true" };
/** The errors that a shard can store as a request's result. */
const STORABLE_CODES = new Set(["INVALID_ARGUMENT", "TOO_LARGE", "FUNCTION_FAILED", "REQUEST_CANCELLED"]);

export interface Request {
  readonly requestId: string;
  /** Absent in a request for the OpenAPI description. */
  readonly call?: {
    readonly functionName: string;
    readonly argumentsJson: string;
    readonly isCancellation?: boolean;
    /** A watch's poll is sent without requestId, so that a node refuses it if the function writes. */
    readonly isPoll?: boolean;
  };
}

export interface Failure {
  readonly code: ErrorCode;
  /** What is known about this attempt alone. */
  readonly outcome: Outcome;
  /** Whether the error is the request's stored result, so that outcome covers all attempts. */
  readonly isFinal?: boolean;
  readonly detail: string;
  readonly retryDelayMs: number;
  /** The status of Hotshard's response, if there was one. It is 200 for a line of a batch. */
  readonly httpStatus?: number;
  /** Whether the node refused the request for a reason of its own, so that another node can accept it. */
  readonly isNodeRefusal?: boolean;
  /** Whether the shard's answer was discarded, because the request lacked the position that the shard must check. */
  readonly needsPositionCheck?: boolean;
  /** Continues without the commit of a COMMIT_LOST. Only a call that reports this failure may do that. */
  readonly acceptLoss?: () => void;
}

const UNCHECKED_ANSWER: Failure = {
  code: "UNAVAILABLE",
  outcome: "UNKNOWN",
  detail: "the shard has a new leader",
  retryDelayMs: 0,
  needsPositionCheck: true,
};

export type Attempt = { readonly value: Record<string, unknown> } | Failure;

type PositionChecker = (attempt: Attempt, position: unknown) => Attempt;
type AnswerListener = (callIndex: number, attempt: Attempt) => void;

/** Requests can wait for an unavailable shard. Calls that no batch can take would then use up the others' connections. */
export type PoolName = "shared" | "largeCalls";

interface ConnectionPool {
  readonly httpAgent: http.Agent;
  readonly httpsAgent: https.Agent;
  readonly activeRequests: Set<http.ClientRequest>;
}

/** Sends attempts, singly or in batches. It uses node:http because fetch cannot tell whether a failed request was sent. */
export class Transport {
  readonly #authorization: string;
  readonly #attemptTimeoutMs: number;
  readonly #nodes: NodeSelector;
  readonly #pools: Record<PoolName, ConnectionPool>;
  readonly #positions = new SeenPositions();

  constructor(cluster: ClusterConfig, attemptTimeoutMs: number, nodes: NodeSelector) {
    const options = { keepAlive: true, timeout: IDLE_TIMEOUT_MS, maxSockets: MAX_CONNECTIONS_PER_NODE };
    this.#authorization = `Bearer ${cluster.token}`;
    this.#attemptTimeoutMs = attemptTimeoutMs;
    this.#nodes = nodes;
    const createPool = (): ConnectionPool => ({
      httpAgent: new http.Agent(options),
      httpsAgent: new https.Agent({ ...options, ca: cluster.caCertificate }),
      activeRequests: new Set(),
    });
    this.#pools = { shared: createPool(), largeCalls: createPool() };
  }

  sendAttempt(
    nodeUrl: string,
    request: Request,
    isSingleDelivery: boolean,
    signal: AbortSignal,
    poolName: PoolName,
  ): Promise<Attempt> {
    const { requestId, call } = request;
    const suffix = call?.isCancellation ? "/cancel" : "";
    const path = call ? `/v1/functions/${encodeURIComponent(call.functionName)}${suffix}` : "/v1/openapi.json";
    return this.#sendRequest(
      nodeUrl,
      path,
      { ...(!call?.isPoll && { "idempotency-key": requestId }), ...(isSingleDelivery && SINGLE_DELIVERY_HEADERS) },
      call?.argumentsJson,
      (response) => readResponse(response, isSingleDelivery),
      signal,
      this.#pools[poolName],
    );
  }

  fetchNodeList(nodeUrl: string): Promise<Attempt> {
    return this.#sendRequest(nodeUrl, "/v1/nodes", {}, undefined, (response) => readResponse(response, false));
  }

  /** Passes each answer to onAnswer as it arrives. Resolves with the failure of the calls that got none. */
  sendBatch(
    nodeUrl: string,
    callTexts: readonly string[],
    isSingleDelivery: boolean,
    onAnswer: AnswerListener,
  ): Promise<Attempt> {
    const readBatch = (response: http.IncomingMessage, checkPosition: PositionChecker) =>
      response.statusCode === 200
        ? readLines(response, isSingleDelivery, checkPosition, onAnswer)
        : readResponse(response, isSingleDelivery);
    const headers = isSingleDelivery ? SINGLE_DELIVERY_HEADERS : {};
    return this.#sendRequest(nodeUrl, "/v1/functions", headers, `[${callTexts.join()}]`, readBatch);
  }

  #sendRequest(
    nodeUrl: string,
    path: string,
    headers: http.OutgoingHttpHeaders,
    body: string | undefined,
    read: (response: http.IncomingMessage, checkPosition: PositionChecker) => Promise<Attempt>,
    signal?: AbortSignal,
    pool = this.#pools.shared,
  ): Promise<Attempt> {
    const url = createUrl(nodeUrl, path);
    const usesTls = url.protocol === "https:";
    const sentPositions = this.#positions.formatHeader();
    const checkPosition: PositionChecker = (attempt, position) => this.#checkPosition(attempt, position, sentPositions);
    const outgoing = (usesTls ? https : http).request(url, {
      agent: usesTls ? pool.httpsAgent : pool.httpAgent,
      method: body === undefined ? "GET" : "POST",
      headers: {
        authorization: this.#authorization,
        "content-type": "application/json",
        "hotshard-large-integers": "number",
        "hotshard-position": sentPositions,
        ...headers,
      },
    });
    return new Promise((resolve) => {
      // No byte of the request leaves the process before its socket is connected.
      let outcome: Outcome = "NOT_APPLIED";
      let isHandshaking = false;
      const markSent = () => {
        outcome = "UNKNOWN";
        isHandshaking = false;
      };
      const finishAttempt = (attempt: Attempt) => {
        clearTimeout(timer);
        if (pool.activeRequests.delete(outgoing)) {
          this.#nodes.endRequest(nodeUrl);
        }
        signal?.removeEventListener("abort", handleTimeout);
        resolve(attempt);
      };
      const failAttempt = (code: ErrorCode, detail: string) => {
        outgoing.destroy();
        finishAttempt({ code, outcome, detail, retryDelayMs: 0 });
      };
      const handleTimeout = () => failAttempt("TIMEOUT", "no response");
      const handleError = (error: unknown) => {
        const mayNeedTls = !usesTls && !outgoing.reusedSocket && isObject(error) && error.code === "ECONNRESET";
        failAttempt(
          "UNAVAILABLE",
          (isHandshaking ? "TLS failed: " : "") +
            getErrorMessage(error) +
            (mayNeedTls ? "; if the node uses TLS, use https and set caCertificate" : ""),
        );
      };
      const timer = setTimeout(handleTimeout, this.#attemptTimeoutMs);
      signal?.addEventListener("abort", handleTimeout);
      outgoing.on("socket", (socket) => {
        if (socket.connecting) {
          socket.once("connect", () => (isHandshaking = usesTls));
          socket.once(usesTls ? "secureConnect" : "connect", markSent);
        } else {
          markSent();
        }
      });
      outgoing.on("error", handleError);
      outgoing.on("response", (response) => {
        const load = Number(response.headers["hotshard-load"]);
        if (Number.isSafeInteger(load)) {
          this.#nodes.recordLoad(nodeUrl, load, performance.now());
        }
        read(response, checkPosition).then(
          (attempt) => finishAttempt(checkPosition(attempt, response.headers["hotshard-position"])),
          handleError,
        );
      });
      pool.activeRequests.add(outgoing);
      this.#nodes.beginRequest(nodeUrl);
      outgoing.end(body);
    });
  }

  #checkPosition(attempt: Attempt, position: unknown, sentPositions: string): Attempt {
    if (typeof position !== "string") {
      return attempt;
    }
    if ("code" in attempt && attempt.code === "COMMIT_LOST") {
      return { ...attempt, acceptLoss: () => void this.#positions.tryRecordEntry(position, sentPositions) };
    }
    return this.#positions.tryRecordEntry(position, sentPositions) ? attempt : UNCHECKED_ANSWER;
  }

  /** Counts only the shared pool. */
  countActiveRequests(): number {
    return this.#pools.shared.activeRequests.size;
  }

  close(): void {
    for (const pool of Object.values(this.#pools)) {
      // An agent would open new connections for the requests that wait for one.
      pool.activeRequests.forEach((request) => request.destroy());
      pool.httpAgent.destroy();
      pool.httpsAgent.destroy();
    }
  }
}

export function createUrl(nodeUrl: string, path: string): URL {
  const url = new URL(nodeUrl);
  url.pathname = url.pathname.replace(/\/+$/, "") + path;
  url.search = "";
  return url;
}

/** The text() of node:stream/consumers creates an iterator and a decoder, which is slow for a small body. */
export function readText(response: http.IncomingMessage): Promise<string> {
  return new Promise((resolve, reject) => {
    const chunks: Buffer[] = [];
    response.on("data", (chunk: Buffer) => chunks.push(chunk));
    response.on("end", () => resolve(Buffer.concat(chunks).toString()));
    response.on("error", reject);
  });
}

/** Rejects if the response is not Hotshard's. A proxy's error page says nothing about the outcome. */
async function readResponse(response: http.IncomingMessage, isSingleDelivery: boolean): Promise<Attempt> {
  const bodyText = await readText(response);
  const body = response.headers["content-type"]?.startsWith("application/json") ? parseJson(bodyText) : undefined;
  if (isObject(body) && response.statusCode === 200) {
    return { value: body };
  }
  return parseFailure(body, Number(response.headers["retry-after"]), response, isSingleDelivery);
}

function readLines(
  response: http.IncomingMessage,
  isSingleDelivery: boolean,
  checkPosition: PositionChecker,
  onAnswer: AnswerListener,
): Promise<Failure> {
  const readLine = (lineText: string) => {
    const { index, position, result, error, retryAfterSeconds } = parseJson(lineText) as Record<string, unknown>;
    const attempt = isObject(result)
      ? { value: result }
      : parseFailure(error, Number(retryAfterSeconds), response, isSingleDelivery);
    onAnswer(Number(index), checkPosition(attempt, position));
  };
  return new Promise((resolve, reject) => {
    let partialLine = "";
    response.setEncoding("utf8").on("data", (chunk: string) => {
      const lines = (partialLine + chunk).split("\n");
      partialLine = lines.pop() ?? "";
      try {
        lines.forEach(readLine);
      } catch (error) {
        response.destroy(error as Error);
      }
    });
    response.on("end", () =>
      resolve({ code: "UNAVAILABLE", outcome: "UNKNOWN", detail: "the batch's response ended early", retryDelayMs: 0 }),
    );
    response.on("error", reject);
  });
}

function parseFailure(
  body: unknown,
  retryAfterSeconds: number,
  response: http.IncomingMessage,
  isSingleDelivery: boolean,
): Failure {
  if (
    !isObject(body) ||
    typeof body.error !== "string" ||
    (body.outcome !== "NOT_APPLIED" && body.outcome !== "UNKNOWN")
  ) {
    throw new Error(`HTTP ${String(response.statusCode)} with a body that is not Hotshard's`);
  }
  const retryDelaySeconds = body.error === "OVERLOADED" ? retryAfterSeconds : 0;
  return {
    code: body.error as ErrorCode,
    outcome: body.outcome,
    // Without the header, a node's NOT_APPLIED covers every delivery of the request.
    isFinal: !isSingleDelivery && body.outcome === "NOT_APPLIED" && STORABLE_CODES.has(body.error),
    detail: String(body.message),
    retryDelayMs: retryDelaySeconds > 0 ? retryDelaySeconds * 1000 : 0,
    httpStatus: response.statusCode,
    // A node keeps the connection open after a shard's OVERLOADED.
    isNodeRefusal:
      response.statusCode === 401 || (response.statusCode === 429 && response.headers.connection === "close"),
  };
}
