# A move or an answer sent a frame above the limit

**Found by** independent testing of moves, and a code review, by models.

**Symptom.** While returns changed a moving range, its source sent one frame of 39 to 121 MB. The receiver closed the connection
each time that the link repeated it. The review found that the replies of 32 batches can exceed the limit too.

**Cause.** Only a move's step sent the range's changes, and no step runs while the open batch is full. An answer was one frame.

**Fix.** The end of each batch sends the changes once they reach 256 KiB. A chunk thus still ends between two calls, which cutting
it by size would not ensure. Above 16 MiB, which only rewrites of a hot row can reach, the copy is aborted, as it is when it
falls behind. An answer starts another frame from 4 MiB on.

**Cost.** Chunks wait for the link's window.

**Tests.** `MoveChunkTest`; `StreamReceiverTest.splitsRepliesOfManyBatchesIntoFramesWithinTheLimit`.
