# A call starved if the key of a borrowed row changed between executions

**Found by** independent testing of loans, by a model, on a1e7bf5d.

**Symptom.** A function inserted a row for a user on another shard, with the shop's next order number or the time as its key. Up to
all 198 of such calls timed out, while those for users on the shop's own shard succeeded.

**Cause.** When the borrowed row arrived, the function ran again and needed another one. Wound-wait orders the calls for one row,
and nothing ordered a call against the changes of its other inputs.

**Fix** (`StarvingCalls`). It applies once a call has twice released a borrowed row for another one. A function has two inputs that can change:

| Input | Mechanism |
|---|---|
| The time | The function runs once at a future time, and is discarded. If its keys differ, the call borrows those rows and waits. When the clocks pass that time, the shard stops at it for one slice, in which no new call starts. After a miss, the lead doubles. |
| Rows | The call holds a `PartitionLock` on its home partition and those of its lendable rows. Other clients' writes there are discarded and parked until it ends, and then ignore the next holder once, so that they do not starve in turn. |

Neither can change an answer: each committed execution sees the shard's real time and rows, and only its moment is chosen.

Independent testing of the first version showed that a key from both inputs could still starve. The lead only grew, and a wait for a long one
counted as a slow loan, so the call never got the lock again. The lead now falls to 64 ms after an execution at the planned time, and starts again at
8 ms after its maximum. Such calls also wait for each other's lock.

**Rejected.** Letting a call keep the time of its first execution would make the time go back on its rows. Lending a key range changes the
logged loans, fences, moves and backups. The lock was first rejected too, because it lets a cross-shard call block a hot partition. It
is therefore limited to 250 ms, taken only after a loan of at most 125 ms, and its queue is emptied when it times out.

**Cost.** Other calls pay one check for each write, and one for each wait. While calls starve, writes to their partitions wait for one or two loans.
In the script that found the bug, all 600 calls now succeed, beside 80,817 local ones.

**Still open.** Scheduled calls ignore the lock, because parking them would let later ones overtake them. A call that only they defeat, or whose
loans take over 125 ms, or over 64 ms if its key also depends on the time, can time out. A scheduled one fails after 1,000 executions (`ScheduledCallKeyTest`).
A peer's frame can also raise the shard's time past a planned one. With clocks that differed by up to 400 ms, 7 of 46 calls timed out in one
independent run, and 1 of 147 in a run without skew on overloaded cores. Stopping there would mean delaying the frame.

**Test.** `ChangingRowKeyTest`. `commitsBesideScheduledCalls` is expected to fail.
