# The console showed unknown figures as 0, and cut off digits

**Found by** independent testing of the console in a browser, by a model.

**Symptom.** A shard without a leader had a lag of 0. An unreachable node, and every node before the second survey, had 0 results/s. At a
width of 390 px, 537 read as 5.

**Cause.** The summaries had no value for "unknown". The tables scrolled sideways, so their edge could fall inside a number.

**Fix.** `lagEntries` is null without a leader's view, also in `status --json`, and the page shows a dash for it and for those rates. Up to
900 px, a table's rows wrap and each cell has its heading.

**Cost.** A script that reads `lagEntries` must accept null. The snapshot has version 3, so an open page asks for a reload.

**Test.** `ConsoleLagTest`, and `console.test.ts`: "shows no lag for a shard without a leader" and "cuts off no number at any width".
