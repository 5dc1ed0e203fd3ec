# The simulator compared the placement during a move

**Found by** the simulator, in seed 21007860 of `ticketing-control`. The check was wrong, not the system.

**Symptom.** Shard 0 had given away half of its hashes, and the directory still listed that move as in progress. All data checks had passed.

**Cause.** The simulated operator takes 2 s without a change for the end of the controller's work. The controller left shard 0 alone for 2.4 s
because it had recently been hot, and then moved two replicas and the range. The final power loss came before the directory had recorded the move's end.

**Wrong guess.** The pause equals the delay for stable shard sizes, but only by chance. An independent review noticed that replica moves do not use that delay.

**Fix.** If the directory lists an operation at the final check, the controller must first settle again, within the same timeout. The comparison and
everything before it are unchanged.

**Test.** `scripts/simulate ticketing-control 21007860`.
