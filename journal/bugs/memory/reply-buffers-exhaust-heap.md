# Thousands of clients that read seat maps exhausted a relay's heap

**Found by** independent stress testing, by a model.

**Symptom.** With 4,000 Java clients that each read five seat maps of 64 KiB, the followers that relayed them ran out of heap.

**Cause.** Each stream kept the array of its last answer for 10 s, unless that was over four times the answer. Each could also
hold 64 KiB of replies while the rate of answers was limited. Nothing bounded either sum.

**Fix.** The streams of a receiver share 8 MiB for kept arrays and 16 MiB for delayed replies, in equal parts
(`AnswerScheduler.setStreamCount`). A stream that got its part while there were fewer keeps it until its next answer.

**Cost.** With thousands of streams, a large answer allocates its array again, and leaves without waiting for its turn.

**Test.** `ReplyMemoryTest`.
