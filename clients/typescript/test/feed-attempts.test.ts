import assert from "node:assert/strict";
import { test } from "node:test";
import { HotshardError, type ErrorCode } from "../src/errors.js";
import { FeedAttempts } from "../src/feed-attempts.js";
import { NodeSelector } from "../src/node-selector.js";

const SPARE_URLS = ["spare1", "spare2", "spare3", "spare4", "spare5"];

function createError(code: ErrorCode): HotshardError {
  return new HotshardError(code, "NOT_APPLIED", "", "cause");
}

function createAttempts(): FeedAttempts {
  const nodes = new NodeSelector(["listed"]);
  nodes.setNodes(["listed"], SPARE_URLS);
  return new FeedAttempts(nodes, 10_000);
}

/** Returns the attempts of a feed that has had a page from the only listed node. */
function startFeed(): FeedAttempts {
  const attempts = createAttempts();
  assert.equal(attempts.selectNode(0), "listed");
  attempts.recordPage(0);
  return attempts;
}

/** Fails one stream a second, and returns its node. */
function failStreams(attempts: FeedAttempts, error: Error, firstSecond: number, streamCount: number): string[] {
  return Array.from({ length: streamCount }, (_, index) => {
    const nowMs = (firstSecond + index) * 1000;
    const url = attempts.selectNode(nowMs);
    attempts.recordFailure(url, error, nowMs);
    return url;
  });
}

test("a change feed tries three unlisted nodes, and then the listed one again", () => {
  const urls = failStreams(startFeed(), new Error("refused"), 0, 5);

  assert.equal(new Set(urls.slice(1, 4).filter((url) => SPARE_URLS.includes(url))).size, 3);
  assert.deepEqual([urls[0], urls[4]], ["listed", "listed"]);
});

test("a change feed returns to the listed node after each unlisted one that times out", () => {
  const attempts = createAttempts();
  const spareUrls = new Set<string>();
  for (const second of [0, 4, 8]) {
    assert.deepEqual(failStreams(attempts, createError("UNAVAILABLE"), second, 1), ["listed"]);
    const spareUrl = attempts.selectNode(second * 1000);
    spareUrls.add(spareUrl);
    attempts.recordFailure(spareUrl, new Error("no response"), (second + 4) * 1000);
  }

  assert.equal(spareUrls.size, 3);
  assert.throws(() => failStreams(attempts, createError("UNAVAILABLE"), 12, 1), { message: /listed: / });
});

test("a change feed waits for a free stream beyond the timeout of its start", () => {
  const attempts = createAttempts();
  failStreams(attempts, createError("OVERLOADED"), 0, 45);

  assert.throws(() => failStreams(attempts, createError("OVERLOADED"), 45, 1), { code: "OVERLOADED" });
});

test("a change feed leaves a node that sends pages and then reports an unreadable shard", () => {
  const attempts = startFeed();
  attempts.recordFailure("listed", createError("UNAVAILABLE"), 15_000);
  const spareUrl = attempts.selectNode(15_000);
  attempts.recordPage(16_000);
  attempts.recordFailure(spareUrl, createError("UNAVAILABLE"), 30_000);

  assert.ok(![spareUrl, "listed"].includes(attempts.selectNode(30_000)));
});

test("a change feed reports a revoked token although some nodes are unlisted", () => {
  const attempts = startFeed();
  failStreams(attempts, createError("UNAUTHENTICATED"), 0, 3);

  assert.throws(() => failStreams(attempts, createError("UNAUTHENTICATED"), 3, 1), { code: "UNAUTHENTICATED" });
});

test("a change feed reports that no node has a free stream, and waits longer if one is down", () => {
  const attempts = startFeed();
  failStreams(attempts, createError("OVERLOADED"), 0, 45);
  assert.throws(() => failStreams(attempts, createError("OVERLOADED"), 45, 1), { code: "OVERLOADED" });

  attempts.recordPage(100_000);
  failStreams(attempts, createError("OVERLOADED"), 100, 1);
  failStreams(attempts, new Error("refused"), 101, 1);
  failStreams(attempts, createError("OVERLOADED"), 102, 598);
  assert.throws(() => failStreams(attempts, createError("OVERLOADED"), 700, 1), { code: "OVERLOADED" });
});

test("ends the feed if a stream with pages cannot decode a change", () => {
  assert.throws(() => startFeed().recordFailure("listed", createError("INVALID_ARGUMENT"), 1000), {
    code: "INVALID_ARGUMENT",
  });
});
