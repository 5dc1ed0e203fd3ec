# Scrapes that were never read failed other scrapes

**Found by** a model's independent test of input without a token, as a lead.

**Symptom.** While connections with small receive windows each requested the metrics once, 107 of 108 other scrapes got `OVERLOADED`. With 500 replicas, six of eight concurrent scrapes failed even though all read.

**Cause.** Each connection held its own copy of the response, and the limit refused new responses. The [earlier fix](pipelined-scrapes-fail-other-scrapes.md) recognized only callers that pipeline.

**Fix.** A response without a token is never refused for memory. It is written 8 KiB at a time from an array that all its readers share, and `SharedBodies` charges that array once.
From half of the limit on, the metrics are reused for 5 s, so few arrays are added. Above the limit, the readers of the oldest array close. Both cases then had no failure.

**Cost.** One write for each 8 KiB. While megabytes of metrics are unread, a scrape can be 5 s old. The arrays take up to 14 MiB of heap, plus the largest one.

**Tests.** `RequestClassTest`, whose case of unread responses without a token had asserted the refusal, and `reproductions/found/access/unread-scrapes-fail-other-scrapes`.
