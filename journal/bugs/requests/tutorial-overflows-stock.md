# The tutorial's `restockItem` made the stock negative

**Found by** a model's independent test of the tutorial.

**How it showed.** A delivery of 2,147,483,647 units to a stock of 10 returned `OK`, and the item was then sold out.

**Cause.** `Item` added `int` counts without a check.

**Fix.** Both counts are `long`, and use `Math.addExact`. A quantity is still an `int`, so an overflow takes four billion maximal deliveries.

**Rejected.** A limit on an `int` stock must include the reserved units, which the item does not count. Without them, an expiry would fail.

**Cost.** The example's jar cannot be deployed over that of an earlier release, since the fields' type differs.

**Test.** `FlashSaleTest.countsBeyondTheRangeOfOneQuantity`.
