# A flood of pipelined scrapes failed other scrapes

**Found by** a model's independent test of input without a token.

**Symptom.** While 500 connections pipelined scrapes and read nothing, 43 of 58 other scrapes got `OVERLOADED`.

**Cause.** A connection with unsent bytes may use only half of the memory for responses. But a pipelined request waits for the previous response, so its connection never had any.

**Fix.** A connection without a token that has pipelined gets that half. All 59 other scrapes then passed.

**Cost.** None. Callers that did not pipeline could still fill the memory, so [another fix](unread-scrapes.md) has replaced this one.

**Test.** `RequestClassTest.servesScrapeDespiteUnreadResponsesOfPipelinedScrapes`.
