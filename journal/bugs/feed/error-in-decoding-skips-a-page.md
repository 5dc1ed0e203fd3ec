# The Java feed skipped a page after an `Error` in its decoding

**Found by** a model's independent test of the clients. A row's constructor failed an `assert` in the consumer. The next `readPage` returned a cursor beyond all 20
changes of that page.

**Cause.** `ChangeFeed.readPage` had taken the page, and remembered only a `RuntimeException`.

**Fix.** It remembers any failure, and every later call throws.

**Cost.** None.

**Test.** `ChangeFeedTest.returnsNoFurtherCursorAfterAnErrorInAPage`.
