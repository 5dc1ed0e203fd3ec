# Undoing the executor's regressions

## Problem

The executor had become 12 to 24% slower between a1e7bf5d and b781a51f, and a hot leader had no headroom. The target was 1.25 times b781a51f's speed in
`churn`, and 1.5 times in `sales` and `sellout`. **All three were missed.** [call-path.md](../design/call-path.md) and [write-path.md](../design/write-path.md) have the earlier attempts.

## Changes

No change by itself exceeds the 4% by which identical builds differed. So each row has the stage's ns per call in one profile before and one after, scaled to 2,000 to 2,100
for `churn` and 400 for `sellout`. The last column is the share of `Leader.runSlice` on a real two-core leader, which had 300 shards before and 120 after.

| Change | In one process | Real leader |
|---|---|---|
| A waiting call keeps arguments that hold no array, so a refund is decoded once | `churn` 62 to under 17 | 4.0% to under 1.4% |
| A table without hot rows consults `HotKeyDetector` for one read in 17 | `churn` 38 to 8 | |
| One multiplicative hash instead of two CRCs as the fingerprint | `sellout` 28 to 19, before its last shortening | |
| A frame's next 2 KiB are loaded before its calls are decoded | | Decoding, with the row above: 6.7% to 5.8% |
| Replies are counted in one run for each frame, function and status, even if those alternate | | Replies 4.0% to 2.0% |
| Prefetching first computes all addresses, and then loads them in one short loop | `churn` 64 to about 52 | |
| The latest interval of used timestamps is cached | At most 4 | |
| A resumed call prefetches no sealed generation of results | | 1.6% before; not measured after |

A stored result does not say which fingerprint it has. A retry that matches neither new one is compared with the CRCs, unless the result has a tag.
So the format needed no marker, and only a retry of an old request or a conflict pays for both.

## Result

The leader's ns per call, as b781a51f / new. The builds alternated in slices.

| Mix | Idle Zen 3, audited, a276d64c | Three cores of a busy Zen 5; 500,000 fans, unaudited; with the optimistic loans of 81d9f157 |
|---|---|---|
| `churn` | 1,946 / 1,866 | 2,277 / 2,233; 2,472 / 2,328; 2,408 / 2,268 |
| `sales` | 1,389 / 1,309 | 1,236 / 1,195; 1,186 / 1,209; 1,132 / 1,128 |
| `sellout` | 401 / 348 | 345 / 344; 333 / 353; 356 / 379; 356 / 356; 356 / 396; 390 / 396 |
| `shop-churn` | 1,653 / 1,547 | 1,919 / 1,804; 1,923 / 1,905; 2,066 / 2,014 |
| `shop-sales` | | 834 / 884; 917 / 868; 930 / 971 |

So `churn` gained 2 to 6%, `sales` at most 6%, and `sellout` gained on one processor and lost up to 11% on the other. Before these changes, the last three runs of `sellout` took 375, 401 and 405 ns.

Three nodes of four cores on the Zen 3, with one audited step of 5 s each. Cells are p50/p99 in ms, and the new build's last row ran under a profiler:

| Workload | b781a51f | a276d64c |
|---|---|---|
| `sellout` at 1.8 million/s | 9.7/71 | 10.4/61 |
| `sales` at 600,000/s | 10.1/27 | 10.3/29 |
| `sales` at 750,000/s | Invalid: the generator lagged | 29/138 |

After its first second, `sellout` had a p99 of 18 to 21 ms in the valid runs at 2 million/s. That second, in which the seats sell, still limits it. Four of six runs at that rate
fell over 400 ms behind and were invalid. In both that were examined, request IDs were then looked up on disk, and calls were refused.

## The decoder thread

It used to allocate each `ClientCall`, so the executor fetched four cache lines from another core and then wrote them. It now passes the arguments and three hashes in two
arrays, and the executor fills its own reused objects. In one process with four clients, in ns per call:

| Mix | No thread | Whole calls | Arguments and hashes |
|---|---|---|---|
| `sellout` | 342; 345; 359 | 337; 343; 342 | 306; 326; 343 |
| `sales` | 1,169 | 1,185 | 1,172 |

On three real nodes only one run of each was valid, and the new form had 7% more samples in the executor's rounds. **The gain is not established.** It stays because the decoder no longer allocates an object of
about 230 bytes for each call.

## What failed

| Attempt | Result |
|---|---|
| Loading all recently used entries of the row cache at the start of a slice (not committed) | `churn` 2,501 to 2,453. Reading a seat block took as long as before. |
| `prefetchw` for allocation, instead of the JVM's `prefetchnta` on AMD. I had guessed that the latter evicts new objects early. | Zen 5: `churn` 2,225 and 2,137 to 2,214 and 2,191. Zen 3: -7% to +5% over four mixes. |
| No allocation prefetch | Zen 3: within 2% |
| C2's default inlining limits, again | `churn` 2,860 to 2,698; `sales` 1,331 to 1,363; `sellout` 412 to 467 |
| Forced inlining of 13 methods of decoding, admission and replies | `sellout` 356, 396, 396 to 365, 374, 374 |

Four planned changes were not built:

| Change | Reason |
|---|---|
| A frame header for repeated partitions and functions | Reading a call's header and finding its function take about 15 ns. It would save bytes, but not this time. |
| A generated decoding loop | The arguments' codec is generated already, and takes 33 of a rejection's 96 ns of decoding. |
| No object per call | Only a call that waits keeps its object, and [reusing those](../design/call-path.md#third-attempt) had shown no gain. |
| No second encoding for a jar's fingerprint | It occurs only if the bytecode shows that the constructor can change the arguments. |

## What remains

The profile is flat: no source method has over 3% of `sellout`, or 2% of `churn`. On the busy Zen 5 a dependent load took 5 ns within 512 KiB and 157 ns within 2 MiB, and
pauses of 1 ms raised the former to 159 ns. So little of the hot data survives from one slice to the next. The largest such cost is the chain from a cache entry to its seat
block and its bitmap, at about 6% of `churn`. Queueing and answering frames of one or two calls takes about 10%.
