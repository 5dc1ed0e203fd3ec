# After `recover`, an expired request ran again and transaction IDs could repeat

**Found by** a review of the journal's recorded limits, by a model. Both were reproduced in the simulator.

## An expired request ID
A replica deletes result files once a logged floor has passed them. One that kept its checkpoint but lost those entries led with the
older floor, which rises at only twice the clock's speed. A retry then found neither its result nor its expiry, and executed again.

The first leader after a recovery now raises the floor to the quorum's time less the retention at once. No lost floor was higher,
unless the clocks have gone back. Storing the floor in the manifest was only reasoned about: a floor that wrong clocks had raised
must be able to return, and the manifest cannot tell whether it has.

The cost: if a majority of the clocks is ahead during `recover`, results expire early by that error. Their IDs are refused.

## Transaction IDs
A term starts above the IDs that the clocks allow. If the clocks of a lost term were ahead, that is too low. The witnesses know the
lost position, and a leader skips its IDs, but a recovered leader executed calls before their replies. It now waits for them, up
to 2 s if one is down.

Two gaps remained, and were closed later:

- Only the first leader waited, so its successor allocated lower IDs than the lost ones. The successor in a shard that markers had created
  again answered from empty rows for the same reason. The log now says whether that wait has ended, and a successor waits again.
- A leader skipped only 4,096 IDs beyond a witness's record, which on a busy shard is up to 250 ms old. It thus continued in the middle of
  the lost IDs. It now skips what an executor can allocate in a second. A review of the first gap, by a model, found this one.

The floor was suspected of the first gap too. A crash of the first leader 0 to 20 ms after its start, at 11 times, executed no request again,
so nothing was changed.

## What remains
IDs can still repeat, or be lower than lost ones, if the clocks have gone back and no running witness or other shard knows them.
`LostIdTest.exceedsLostIdsIfClocksAreBehindDuringRecovery` and `exceedsLostIdsIfClocksOfLostTermWereAhead` are expected to fail.

**No complete fix is possible** for a counter that follows from files and clocks. Recover twice from the same copy, with the clocks set back
to the same readings. The second recovery has the inputs of the first, so it issues the same IDs. A random gap would make a repeat
unlikely, but is as often lower than the first as higher.

**A failed attempt.** Every recovery skipped 3 to 6 days' worth of IDs, as a restore does after wrong clocks. Both tests passed, since their
error is an hour. But a later restore of an earlier backup then issued lower IDs than the recovered cluster
(`exceedsIdsOfRecoveredClusterAfterRestore`). A recovery cannot tell whether a lost term's clocks were ahead, so that would also happen with
clocks that were never wrong.

## Tests
`LostLogRecoveryTest.executesNoRequestAgainWhoseResultWasDeleted`. In `WitnessCheckTest`:
`repeatsNoIdAfterRecoveryIfClocksOfLostTermWereAhead`, `allocatesNoLowerIdIfFirstLeaderOfRecoveryFails`,
`repeatsNoIdThatWasAllocatedAfterTheLastReport` and `servesNothingIfFirstLeaderOfShardThatMarkersCreatedAgainFails`.
