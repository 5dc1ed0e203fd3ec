# `HIGH` calls of a large crowd waited for credit and for answers

**Found by** `CrowdTest.answersHighPriorityCallsPromptly`. With 2,000 unbatched clients and a slowed leader, the refunds' p99 was
266 ms, against a limit of 250.

**Cause.** A trace of each refund showed two avoidable waits.

- The slowest 2% spent 116 ms in a relay's queue. The leader sizes a window by calls served per time waited, so a few calls that wait
  long make it tiny. One relay's `HIGH` credit fell to 5 calls for about 400 clients, and its backlog lasted 200 ms.
- They spent 31 ms in the client, which sent nothing until a busy relay had answered its last burst.

**Fix.** A relay's `HIGH` window is at least one call per client, up to 1,024. A client with a `HIGH` call may have two unanswered
bursts to a busy receiver.

| Highest p99 of any step in ms, seeds 1 to 4 | Before | After |
|---|---|---|
| `UNBATCHED` | 266, 197, 242, 202 | 179, 175, 186, 196 |
| `UNBATCHED_SHORT_TIMEOUTS` | 196, 208, 221, 227 | 219, 226, **265**, 175 |

**Still open.** The second crowd gained nothing, and now exceeds the limit with seed 3, which CI does not run. On seed 1 its slowest refunds
still wait about 30 ms in the client, and the reason was not examined. The largest wait in both crowds, 60 to 110 ms, is from a call's
start at the leader to its reply at the relay.

**Cost.** A client with `HIGH` calls sends up to twice as many bursts. With eight clients, the overloaded leader handled 6 to 13% more
packets and paid about as many orders. Each relay can queue up to 1,024 `HIGH` calls at the leader, however slow they are. Nothing
was measured on real machines.

**Failed attempts.** The minimum window alone left 234 ms for the first crowd, and 271 for the second. A `HIGH` window that does not
shrink while its queue is empty left 230 for the first.

**Tests.** The test above fails without the fix. `StreamReceiverTest` has `keepsHighPriorityCreditForEachClientOfRelayAfterStall` and
`allowsOneOverlappingHighPriorityBurstToBusyReceiver`.
