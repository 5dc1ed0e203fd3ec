# A Connect worker that returns from a pause leaves old values in Kafka

**Found by** a model's independent test of the connector's offsets. Release 0.4.0 has it too.

**How it shows.** Without exactly-once, a worker was paused until its task was reassigned. After its return, 4,500 to 8,200 of 20,000 keys ended with an old value.

**Cause.** The old task sends part of its backlog before the worker revokes it. Its successor is past those changes, and does not repeat them.

**Why it stays.** The worker can pause after `poll` has returned its records, and before its producer has sent them. No code of the connector runs between those steps, so only the broker can refuse them.
That is the fencing of exactly-once, under which the script passes, and which the manual's configuration requires. A check in `poll` could shorten the backlog that the old task sends; it was not built.

**Test.** `reproductions/found/runs/returning-worker-leaves-old-values` is expected to fail.
