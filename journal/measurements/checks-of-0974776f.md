# Checks of 0974776f

| Check | Result |
|---|---|
| `.ci/run` in a fresh clone | Passed in 8 minutes: 5,227 Java and 101 TypeScript tests |
| The [adapted history check](correctness-checks.md), all seven scenarios, with `arbiterDelayMs=500` in `faults` | Passed, with 2.48 million calls |
| 6,000 new simulator seeds from 52,000,000 | One failed |
| Six starts of eight local nodes, at `699624d0` | All became warm, in 60 to 86 s |

**The failed seed** is `scripts/simulate list-append-relays 52005155`, and it repeats. Shard 2 does not serve for 60 s, and its arbiter is never released.
Its voters are two unverified data replicas and an arbiter. The arbiter's node has 53 usable bytes, and so refuses the leader's checkpoint of 232.
The third data replica is verified and caught up, but demoted. No answer was wrong. Whether the simulator should have freed that disk was not examined.

**The starts** looked for the [suspected hang](one-machine-targets.md), and did not show it. A warm-up may run for 120 s, which is about the timeout of the
runs that raised the suspicion, so one slow node would explain them. That is a guess.
