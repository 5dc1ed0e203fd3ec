# Two applications trusted rows that an operator had changed

**Found by** models' reviews of the code.

| Application | How it showed | Fix | Test |
|---|---|---|---|
| Ticketing | A payment overflowed an imported `refundableCents`, and kept a negative one of release 0.4.0 | The amount stays between 0 and `Long.MAX_VALUE` | `WalletAmountsTest` |
| The recipe `Fans` | After `delete-partition` of an address, its former owner deleted the new owner's index entry | `saveFan` deletes only its own entry | `RecipesTest` |

**Cause.** Both relied on an invariant that only their own functions keep.
