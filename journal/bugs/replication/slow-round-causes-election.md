# A batch of slow ticketing calls deposed its leader

**Found by** independent testing of the clients, by a model.

**Symptom.** A `purchaseSeats` with `maxPriceCents` takes 1 to 2 ms on an event with 13,000 sections, so a batch of 64 took
65 to 115 ms of the loop's CPU time. With such batches on 12 events of 9 shards on three nodes, 4 of 20 trials had
elections. In those, each loop ran for 330 to 710 ms and waited for a CPU for at most 130 ms.

**Cause.** A leader read the clock only between rounds, and a round has up to 192 executions. Only the monitor of an
application's jar ended a round earlier, and the bundled application has none. Leaders that share a loop add up their rounds.

**Fix.** `Leader.runRound` reads the clock after every eighth call, and ends the round, and so the slice, after 20 ms. None of
20 trials then had an election.

**Cost.** One read of the clock for eight calls. It was not benchmarked.

**That was not enough.** Each leader with slow calls still held its loop for 20 ms plus up to seven calls, and the leaders of a loop add up.
In the simulator, simultaneous batches of 64 calls of 2 ms caused elections from four leaders on one loop, and none with two or three.

A trial that read the clock after every call and ended a round after 2 ms had no election with up to 24 leaders. It was not kept, because
its effect on throughput and fairness was not measured. From the code, a round that ends among parked calls starts no new call, and a backlog of
parked calls of 16 µs each would then end every round that way. Each source of work needs its own time limit first.

**Second fix.** Parked calls get 6 ms, and new calls then get 3 ms of their own. The clock is still read once for eight calls, but first after the
second call. That adds one read to a round, which was not benchmarked. Twelve leaders on one loop then had no election.

**Tests.** `SlowRoundTest`, for new and for parked calls, and `SharedLoopElectionTest`.
