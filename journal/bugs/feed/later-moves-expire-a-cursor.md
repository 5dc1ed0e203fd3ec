# 256 later moves expired a cursor whose log was retained

**Found by** a model's reading of the design, and its test on real nodes. A cursor that was minutes old failed with `CURSOR_EXPIRED`.

**Cause.** A destination kept only its last 256 arrivals, by which the feed finds the batch that activated a move.

**Fix.** An arrival that leaves that record gets a row of its own, which 0.4.0 ignores. None is deleted, since the leader does not know how much log other replicas
retain.

**Cost.** A row of some tens of bytes for each move, forever.

**Test.** `ChangeFeedScenarioTest.followsAMoveAfterHundredsOfLaterArrivals`.
