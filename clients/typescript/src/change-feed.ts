import http from "node:http";
import https from "node:https";
import { setTimeout as sleep } from "node:timers/promises";
import { HotshardError, type ErrorCode } from "./errors.js";
import { FeedAttempts } from "./feed-attempts.js";
import { parseJson } from "./json.js";
import type { NodeSelector } from "./node-selector.js";
import { createUrl, readText } from "./transport.js";

/** A node checks a cursor within 2 s, and then sends a line at least once a second. */
const READ_TIMEOUT_MS = 4000;

/** Beyond this many characters, a page keeps only each row's last change of each type in a commit. */
const MAX_VERBATIM_PAGE_LENGTH = 8 << 20;

export interface ChangeFeedOptions {
  /** The adminToken of cluster.json. */
  readonly adminToken: string;
  /** Also delivers the rows that exist. A cursor overrides this. */
  readonly snapshot?: boolean;
  /** Continues after the page with this cursor. */
  readonly cursor?: string;
  /** Reads part I of N equal parts of the partitions, numbered from 0. */
  readonly slice?: `${number}/${number}`;
  /** Replaces the errors CURSOR_EXPIRED and HISTORY_LOST with a RESET and a snapshot of the affected range. */
  readonly reset?: boolean;
  /** Ends the feed once it has delivered its snapshot and all changes from before its start. */
  readonly exitWhenIdle?: boolean;
  /** Ends the feed with CANCELLED. */
  readonly signal?: AbortSignal;
}

export interface RowChange {
  readonly type: "SNAPSHOT" | "PUT" | "DELETE";
  readonly table: string;
  readonly key: Record<string, bigint | string>;
  /** Absent in a DELETE. */
  readonly row?: Record<string, unknown>;
  readonly partitionHash: bigint;
  readonly timeMs: bigint;
  readonly commitId: bigint;
}

/** The consumer must discard its rows whose partitionHash is in this range. A snapshot of the range follows. */
export interface RangeReset {
  readonly type: "RESET";
  readonly firstHash: bigint;
  readonly lastHash: bigint;
}

export type Change = RowChange | RangeReset;

export interface ChangePage {
  readonly changes: Change[];
  readonly cursor: string;
}

interface ErrorBody {
  readonly error: ErrorCode;
  readonly message: string;
}

type Line = Change | { type: "CURSOR"; cursor: string; isLast?: boolean } | ({ type: "ERROR" } & ErrorBody);

export interface FeedContext {
  readonly nodes: NodeSelector;
  readonly caCertificate?: string;
  readonly startTimeoutMs: number;
  readonly closeSignal: AbortSignal;
}

/** Reads from one node at a time. After a failure, it continues from the last whole page on another. */
export async function* readChangeFeed(
  context: FeedContext,
  tables: readonly string[],
  options: ChangeFeedOptions,
): AsyncGenerator<ChangePage, void> {
  const signal = AbortSignal.any([context.closeSignal, ...(options.signal ? [options.signal] : [])]);
  const attempts = new FeedAttempts(context.nodes, performance.now() + context.startTimeoutMs);
  let { cursor } = options;
  while (!signal.aborted) {
    const nodeUrl = attempts.selectNode(performance.now());
    try {
      for await (const page of readPages(context, nodeUrl, tables, { ...options, cursor, signal })) {
        cursor = page.cursor;
        attempts.recordPage(performance.now());
        signal.throwIfAborted();
        yield page;
      }
      return;
    } catch (error) {
      // The compiler assumes that signal is unchanged since the loop's condition.
      if (!(signal.aborted as boolean)) {
        await sleep(attempts.recordFailure(nodeUrl, error, performance.now()));
      }
    }
  }
  throw createError({ error: "CANCELLED", message: "the client is closed, or the signal is aborted" });
}

async function* readPages(
  context: FeedContext,
  nodeUrl: string,
  tables: readonly string[],
  { adminToken, signal, ...selection }: ChangeFeedOptions,
): AsyncGenerator<ChangePage, void> {
  const url = createUrl(nodeUrl, "/v1/admin/changes");
  const request = (url.protocol === "https:" ? https : http).request(url, {
    method: "POST",
    headers: {
      authorization: `Bearer ${adminToken}`,
      "content-type": "application/json",
      "hotshard-large-integers": "number",
    },
    agent: false,
    ca: context.caCertificate,
    signal,
  });
  // The timer does not run while the caller processes a page.
  const startTimer = () => setTimeout(() => request.destroy(new Error("no response")), READ_TIMEOUT_MS);
  let timer = startTimer();
  try {
    const response = await new Promise<http.IncomingMessage>((resolve, reject) => {
      request.on("response", resolve).on("error", reject);
      request.end(JSON.stringify({ tables, ...selection }));
    });
    if (response.statusCode !== 200) {
      throw parseError(response.statusCode, await readText(response));
    }
    const changesByKey = new Map<number | string, Change>();
    let pageLength = 0;
    let partialLine = "";
    let canEnd = false;
    for await (const chunk of response.setEncoding("utf8") as AsyncIterable<string>) {
      timer.refresh();
      const texts = (partialLine + chunk).split("\n");
      partialLine = texts.pop() ?? "";
      for (const text of texts) {
        const line = parseJson(text) as Line;
        pageLength += text.length;
        if (line.type === "ERROR") {
          throw createError(line);
        } else if (line.type === "CURSOR") {
          clearTimeout(timer);
          const changes = [...changesByKey.values()];
          changesByKey.clear();
          pageLength = 0;
          yield { changes, cursor: line.cursor };
          if (line.isLast === true) {
            return;
          }
          // A node of release 0.4.0 does not mark its last page.
          canEnd = line.isLast === undefined && selection.exitWhenIdle === true;
          timer = startTimer();
        } else {
          const key = pageLength > MAX_VERBATIM_PAGE_LENGTH && line.type !== "RESET" ? formatKey(line) : pageLength;
          changesByKey.delete(key);
          changesByKey.set(key, line);
        }
      }
    }
    // A proxy can forward a connection that was cut as a complete response.
    if (!canEnd || changesByKey.size > 0 || partialLine !== "") {
      throw new Error("the stream has ended before its last page");
    }
  } finally {
    clearTimeout(timer);
    request.destroy();
  }
}

function formatKey({ type, table, commitId, key }: RowChange): string {
  return JSON.stringify([type, table, commitId, ...Object.values(key)].map(String));
}

/** A proxy's error page is a reason to try another node. */
function parseError(statusCode: number | undefined, bodyText: string): Error {
  return bodyText.startsWith('{"error":')
    ? createError(parseJson(bodyText) as ErrorBody)
    : new Error(`HTTP ${String(statusCode)} with a body that is not Hotshard's`);
}

function createError({ error, message }: ErrorBody): HotshardError {
  return new HotshardError(error, "NOT_APPLIED", "", message);
}
