# The first of two concurrent reads of a TypeScript watch never settled

**Found by** a model's independent test, from the code. The test below reproduced it.

**Cause.** `Watcher` kept only the latest caller's callback.

**Fix.** It keeps all of them, and gives results in the order of the calls.

**Cost.** None.

**Test.** `watch.test.ts`: "settles concurrent calls of next in order".
