# A client's scheduled call waited behind a backlog

**Found by:** a model's independent test of the engine.

**Symptom.** It started 10 s late behind 15,000 calls of another partition.

**Cause.** One paced cursor read all rows in time order, so it did not reach the call that had a permit.

**Fix.** The cursor is not paced, and puts calls without a permit in a queue for each partition. See [the design](../../design/scheduled-calls.md#backlogs).

**Cost.** Calls of different partitions no longer start in time order, and a client's call can overtake a backlog that scheduled calls have created in its own partition. Each call takes one more search of the rows.

**Test.** `ScheduledCallFairnessTest.startsCallsOfClientOnTimeBesideBacklog`, `startsCallOfClientOnTimeBesideBacklogsOfManyPartitions` and `dividesPaceBetweenBacklogsByTime`.
