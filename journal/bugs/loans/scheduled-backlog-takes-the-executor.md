# A backlog of slow scheduled calls took the whole executor

**Found by:** a model's independent test of the engine.

**Symptom.** Calls of 25 ms took up to 97% of the time, and another partition's client got no reply for seconds.

**Cause.** 64 calls were queued before any was charged, and their total delay was capped at 50 ms. A slow call ended each round before new calls had their turn. Any client's permit could start any partition's call.

**Fix.** Each call is charged before the next starts, and only a single charge is capped. A permit belongs to its partition. After a slow call, the next round begins with the next source of work.

**Cost.** Such a backlog takes five times as long as its executions, as the manual says.

**Test.** `ScheduledCallFairnessTest.limitsBacklogToOneFifthOfTimeBesideClientCalls`.
