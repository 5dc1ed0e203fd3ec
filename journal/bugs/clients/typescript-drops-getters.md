# The TypeScript client dropped an argument that was a getter

**Found** by independent testing of the clients, by a model. a1e7bf5d has it too.

**How it showed.** `purchaseSeats` with an instance whose `maxPriceCents` was a getter of its class charged 50,000 cents despite a limit of 1,000.

**Cause.** JSON has only own properties, and [the check for dropped values](typescript-drops-values.md) accepted every instance.

**Fix.** An object whose prototypes have an accessor or a data property throws a `TypeError`. Methods are allowed.

**Cost.** A class with an unrelated getter must be copied to a plain object.

**Test.** "refuses an inherited field, and accepts a class with methods" in `units.test.ts`.
