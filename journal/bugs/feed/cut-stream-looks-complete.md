# A stream that was cut looked complete

**Found by** a model's independent test behind nginx. When its node stopped, a TypeScript snapshot ended normally after 11,410 of 400,000 rows.

**Cause.** The stream had no end marker, and a proxy that uses HTTP/1.0 forwards a closed connection as a complete response.

**Fix.** Each `CURSOR` line has `isLast`. The TypeScript client treats any other end as a failure, and continues from its cursor. A node of 0.4.0 sends no such field, so
with `exitWhenIdle` its end after a whole page still counts.

**Cost.** None. A client of 0.4.0 ignores the field, and keeps the bug behind such a proxy.

**Test.** "a change feed behind a proxy" in `change-feed.test.ts`.
