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

The second crowd gained nothing, and exceeded the limit with seed 3, which CI does not run. [A second fix](#second-fix) followed.

**Cost.** A client with `HIGH` calls sends up to twice as many bursts. With eight clients, the overloaded leader handled 6 to 13% more
packets and paid about as many orders. Each relay can queue up to 1,024 `HIGH` calls at the leader, however slow they are. Nothing
was measured on real machines.

**Failed attempts.** The minimum window alone left 234 ms for the first crowd, and 271 for the second. A `HIGH` window that does not
shrink while its queue is empty left 230 for the first.

**Tests.** The test above fails without the fix. `StreamReceiverTest` has `keepsHighPriorityCreditForEachClientOfRelayAfterStall` and
`overlapsHighPriorityBurstsToBusyReceiverAtGrowingIntervals`.

## Second fix

**Cause.** A trace of each refund through nine points showed that the slowest ones met a relay's stall, of 97 ms with seed 3. Three
avoidable waits then outlasted the stall.

- The client had used its one overlapping burst, and waited for the relay's next answer: 99 ms on average for the slowest 2%.
- Its `HIGH` window at the relay had shrunk to 1 to 4 calls, which were all unacknowledged.
- A reply waited for its turn in a round of answers to about 400 clients: 26 ms on average for all refunds.

**Fix.** Further `HIGH` bursts overlap at intervals that grow with their number. Every `HIGH` window has at least 8 calls. While a relay
limits its answers, every second one goes to a client with a `HIGH` reply. The rate of answers is unchanged.

| `UNBATCHED_SHORT_TIMEOUTS`, seeds 1 to 6 | Before | After |
|---|---|---|
| Highest p99 of any step in ms | 219, 226, **265**, 175, 206, 242 | 192, 187, 157, 170, 186, 149 |
| Median in `SLOWED_OVERLOAD` in ms | 90 to 99 | 70 to 79 |
| Paid/s in `SLOWED_OVERLOAD` | 8,157 to 9,091 | 8,360 to 8,851 |

With [the limit on the minimum windows](high-priority-overload.md), all checks of `CrowdTest` pass for seeds 1 to 8. The highest p99 of any crowd
is 198, 200, 165, 170, 187, 155, 209 and 220 ms.

**Cost.** A relay's round of answers to its other clients takes up to twice as long. The minimum windows
[delayed the recovery from an overload](high-priority-overload.md). Nothing was measured on real machines.

**Failed attempt.** The bursts and the answers without the minimum window gave 264 ms with seed 3.

**What remains.** The slowest refunds now meet two stalls in a row, for example of a relay and of the owner of their wallet. The model's
stalls last up to 100 ms each, so some seed may still exceed the limit. `SimulatedCpu` draws their durations from the simulation's shared
generator, so an unrelated change alters them.

**Tests.** `ForwardedCallsTest`, the two tests of `StreamReceiverTest` above, and `scripts/simulate crowd 3`.
