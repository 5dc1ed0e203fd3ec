# Admission under overload

[streams.md](streams.md) has since replaced the detection of overload, the grace and the pacing of refusals.

All figures are from 8 cores that other builds and tests loaded several times over, so they show behavior and not
speed. Figures marked "simulated" are from `AdmissionQueueTest`, whose executor serves 100 calls per millisecond.

## Fairness between partitions

The first queue was fair between connections and priorities. An overloaded event therefore delayed and refused every
other partition of its shard, and on a shared connection nothing could separate them.

| Option | Assessment |
|---|---|
| Decode each call on arrival | Reasoned only. At 10x load, nine of ten decodes are for calls that are then refused. |
| The client sends a hot partition in frames of its own | Reasoned only. Every client and relay would need to detect hot partitions, and none sees the total. |
| A queue for every partition | Reasoned only. A frame of 1,000 fans would become 1,000 frames. |
| A 2-byte tag per call, and a queue only for a partition with over 64 waiting calls | Chosen. The scan that validates a frame reads the tags. Only a frame that mixes a hot partition with others is copied, and only with over 256 calls queued. |

Simulated, with the event at 10x and other partitions in the same frames: they wait at most 5 ms and none is refused.
On one real shard, with the event going from 30,000 to 300,000 calls/s: the background kept its 2,000 calls/s, with a
p99 per second of 88, 35, 45, 22 and 21 ms, against 13 to 27 ms before. The generator's own lag had a p99 of 31 ms, so
the target of 25 ms is not shown on real processes. The cost to an admitted call was not measured.

## Bounding the delay

A limit in bytes allowed 2 s of delay. A fixed limit in time would refuse the 40,000 retries of a failover, and so would
CoDel, which reacts to any queue that stands for 100 ms. What differs is the trend: after a burst the queue shrinks.
So a queue sheds only once it is long and has been growing, and then at arrival, which is cheapest.

Two wrong guesses:

- Refusing only at arrival and by age. What had piled up before detection kept the queue above its limit, and a
  connection with 1 call/ms beside a flood lost 87 calls (simulated). Connections above their share are now trimmed.
- 0.5 s of growth for every queue. Cold nodes on busy cores serve about 1,000 calls/s for a while, so runs at 2,000 and
  3,000 calls/s shed thousands of calls. A backlog under 10,000 calls now gets 5 s.

In the real run above, goodput rose from 51,000 to 204,000 decisions/s, the event's p99 stayed at 190 to 260 ms, latency
was normal 2 s after the overload, and the audit passed.

## The queue that admission could not see

With 2,000 unbatched connections and a 1 s timeout, goodput fell to zero at 10x and never returned, while the shard
answered 17 million attempts and refused almost none. Socket buffers were nearly empty; a heap histogram showed 103,000
reply tasks. The socket loop read all its sockets and then ran tasks for only 500 us, so it accepted calls faster than it
sent replies. Every reply came after its timeout, and the retries sustained the load. A loop without replicas now has
50 ms for tasks, so excess input waits in the sockets, where it also forms batches. A similar run then made 75,000
decisions/s, limited by the generator, and passed its audit. `SocketLoopTest` covers the budget.

## Cheap refusals and probes

A refusal of a frame repeated its message for each call. A reply of length 0 now repeats the previous error, so a
refused call costs 5 bytes and the client decodes the error once.

Clients probed each replica every 3 ms during an election. Having the replica dictate a longer interval (reasoned only)
would delay the discovery of the leader by as much. Instead a replica that does not lead holds a probe until it is
elected or 250 ms pass: four probes a second per client, and no polling delay.

## Stored results at full size

`bench-results`, on 6 of those cores: 80 million results in 174 s, at most 128 of 128 MiB of results and 770 MiB per
process, flat from 16 million on. 100,000 retries of all ages returned their original results in 3.3 s after a kill of
the leader, and in 2.7 s after a restart of all nodes, which took 6.8 s.

At first a leader refused writes only once it was over the budget, and a follower never waited. With 2 MiB and a busy
disk, one run peaked at 2.5 MiB. Allowing 8 MiB more in the check was wrong: it also hid a peak of 3.5 MiB during the log
replay after a restart. The check demands the exact budget at all times. Now no batch is admitted or applied while over
half of the budget waits for file writes. The half is reasoned, not compared, and the figures above precede it.

## Remaining limits

- Authenticated connections are bounded one by one (1 MiB of input, 512 KiB of unread replies) and by their number, but
  not by a common budget.
- Result memory is checked between batches, so one batch with results of more than half the budget can exceed it. That
  takes a budget of a few MiB, since a batch of calls closes at 256 KiB plus one result of at most 1 MiB. Closing the gap
  would need followers that apply a batch in parts, or a minimum too large for tests that want frequent spills.
- Time in socket buffers and in the hand-off to the shard's thread does not count toward a call's delay.
- Turns are counted in calls, so a partition with expensive calls gets more than half of the executor's time.

## A new leader's first backlog

An on-sale on fresh nodes shed 400,000 calls because its first second was slow, and a new leader on real machines shed
121,000. Raising the threshold of a large backlog from 10,000 to 80,000 calls would have covered both, but let any
overload build up 1.8 s of delay, which the queue's own test forbids; it was not kept. The slow start belongs to a new
leader, so only a new leader's first 3 s of backlog are exempt ([failover.md](../measurements/failover.md) limits that). Refusals now leave in bursts every 10 ms, and a backlog
lengthens the batch interval, both to save packets; their separate gains were lost in the host's noise.

## Restoring the grace

At 80,000 attempts/s the hot executor has a tenth to spare. Any backlog of 1,000 calls spent the grace, so it was gone within
seconds. Each time that the host then slowed the core for half a second, the queue was cut to 50 ms. The refused calls
returned after about 1 s or failed, where waiting would have taken 300 ms. Two of three 30 s runs of fa0c338 shed 38,095
and 73,023 calls, and ten minutes had errors in 79 seconds.

Now only a growing backlog or a refusal spends the grace, and other time restores it. The first version ignored refusals, so
a queue that was full, and therefore not growing, earned grace; the queue's test of 10x overload caught that. A higher
threshold for a large backlog was rejected again, since it delays the shedding of a lasting overload.

Three runs of 15fb77a then shed nothing, with a paid p99 of 141, 130 and 473 ms. The two commits did not run alternately with
each other. The latency did not improve: the change turns failed calls into late ones.
