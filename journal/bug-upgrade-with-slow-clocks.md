# A request ID executed twice after an upgrade with clocks that were behind

**Found** by independent testing of [the fix for wrong floors](bug-wrong-shard-time.md), by a model. It was never released.

**How it showed.** A request executed and expired on a1e7bf5d. The new release first started with all clocks 118 s behind. After
their correction, a retry executed again.

**Cause.** Data of a1e7bf5d has no record of used timestamps, so the first leader assumes those up to 60 s from its present. That
missed those between the slow clocks and the old floor. The floor was lowered, and returned at only twice the real rate.
The return to a former floor had already fixed those steps, but not if the shard stored a result before the correction.

**Fix** (`RequestExpiry`). The shard logs the old floor, also that of a backup of format 1. Below it, the floor follows the clocks
without a speed limit.

**Cost.** If the old floor was wrong and is still in the future, a majority of clocks that steps ahead expires results at once, as
far as that floor.

**What remains.** Clocks that stay behind reach those timestamps at the real rate. The shard then has the same state and input as
one with correct clocks and a wrong floor, which must execute them. Keeping the old floor would refuse all writes there for as long
as the error. A range that moves before the correction has only its destination's old floor. So the clocks must be right at the
first start after the upgrade.

**Tests.** `LegacyExpiryTest.keepsIdExpiredAfterCorrection`. `keepsIdExpiredWhileClocksStayBehind` is expected to fail.
