# A default nginx withheld the end of a page

**Found by** a model's test of the feed behind nginx. A snapshot stopped halfway, without an error.

**Cause.** Only watches sent `X-Accel-Buffering: no`.

**Fix.** All streamed responses share that header.

**Cost.** None.

**Test.** `ChangeFeedTest.turnsOffTheBufferingOfAProxy`.
