# The client

The client sets three figures: the cost of a call, the gap after a leader fails, and the load that retries add. Its
core has no I/O, so the scripted tests and the simulator run the production logic.

## Finding a new leader

A crashed leader closes its connections. A paused or partitioned one looks exactly like a slow one, or like one with a
parked call. Options, all reasoned about; only the last was built:

| Option | Problem |
|---|---|
| Resend everything to another replica after a timeout | A short timeout doubles a slow leader's backlog; a long one misses the failover target. |
| Probe with one pending call | The call then has attempts on several connections at once, which complicates its outcome. |
| A probe frame type | Needs handling in the server, the simulator and the shard, and tells no more than the next option. |
| A call of function 0, which does not exist | Chosen. A follower answers UNAVAILABLE with a hint, and only a leader answers anything else. |

Only a replica's own answer displaces a silent leader, because a hint carries no term and can be stale. Answers to
probes do not end the silence: a leader that is cut off from its followers still gives them.

The silence threshold is 25 ms although no election starts before 200 ms. With 100 ms, a call submitted just after the
election would wait that long at the old leader. On simulated time, `FailoverTest` has 10,000 calls answered within
5 ms of the election after a crash and within 30 ms after silence, each sent to the new leader once.

On three local processes at 20,000 deposits/s, with the machine loaded by others, every deposit applied exactly once:

| Fault | Longest gap between results (ms) | From the socket's close to the next result (ms) |
|---|---|---|
| SIGSTOP | 229, 251, 218 | |
| SIGKILL | 176, 120, 101 | not measured |
| SIGKILL, second series | 98, 110, 117 | 15, 23, 25 |

The assumption that a killed process closes its sockets at once was wrong: a separate connection saw the close 83 to
92 ms after the last result. The likely cause, not confirmed, is that Linux frees the process's memory (750 MB here)
before it closes its files.

Probing is polling: 300 clients at 3 ms send a follower up to 100,000 probes/s during an election. Replicas now hold
probes instead; see admission.md.

## Batching

A window of frames in flight would adapt by itself, but replies are per call, and one parked call would hold its frame
open. So the rule uses time: send at once if the shard has no unanswered call or a frame is full, and otherwise once
per interval of the shard, preferably when its replies arrive (threading.md).

## Call IDs and timeouts

The first design indexed calls by slot and generation. With 20 bits of slot, the generation wraps after 2,048 reuses,
and a late reply to an abandoned attempt could complete another call with a wrong result. IDs now count up per
connection and skip occupied slots, and the connection is replaced before they wrap.

There is no timer per call. The core keeps a lower bound of all timeouts and scans its calls when that passes: every
3 s when all is well, and at most every 10 ms otherwise.

## Cost of a call

One client thread against the tests' echo node on loopback, closed loop, 8,192 calls pending, on a 32-core machine
that others loaded (load average about 25). Three alternating runs of 2 s:

| Version | Calls/s (millions) | Client CPU per call (ns) | Allocation per call |
|---|---|---|---|
| A new argument buffer per call | 1.9, 2.6, 3.0 | 400, 324, 289 | 402 B |
| A thread-local argument buffer | 2.3, 3.3, 2.9 | 329, 248, 277 | 298 B |

Allocation includes the caller's arguments and the decoded result. In one run of the first version, one call per
frame cost 1,010 ns against 440 ns.

## Retries under overload

A call that finds the retry budget empty fails at once. Keeping it until the budget refills (reasoned only) would fill
the client with old calls and delay recovery. With nine of ten attempts refused, `RetryTest` sees under 1.25 attempts
per call.

## HTTP

Netty's `HttpServerCodec` has a pipeline depth limit of 128 and failed the test of 1,000 pipelined requests. Its
aggregator writes 100 and 413 responses itself, ahead of earlier requests' responses. The server therefore uses the
plain decoder and encoder, and one handler writes all responses. That handler executes a connection's requests one at
a time, since pipelined writes must take effect in order.
