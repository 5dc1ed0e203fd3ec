# A paused consumer could report lost history without proof

**Found by** a model's independent test of the change feed, from the code. It was reproduced only in the simulator.

**Cause.** A shard that the directory lacks counted as lost once all nodes had been connected for 30 s. A pause of the consumer passed that time without any answer.

**Fix.** `DirectoryCheck` counts 30 rounds, at least 1 s apart, in each of which every node has sent a directory.

**Test.** `FeedAvailabilityTest.takesNoPauseOfTheConsumerAsProofOfALoss`.
