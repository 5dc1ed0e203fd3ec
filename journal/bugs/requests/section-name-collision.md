# A new section name got SECTION_EXISTS

**Found by** independent testing of the clients, by a model.

**Symptom.** `addSection` returned `SECTION_EXISTS` for a name with the `String.hashCode` and CRC32C of another, and `getSeatMap` then returned `SECTION_NOT_FOUND`.

**Cause.** The two hashes are the row's key. `addSection` and `createEvent` did not compare the stored name.

**Fix.** Open addressing. The first key is unchanged, so stored sections are found as before. Each later key is another hash of the name.

**Cost.** One more read for a colliding name. Earlier releases do not find such a section by name.

**Test.** `EventsTest.distinguishesNamesWithTheSameHashCodeAndChecksum`.
