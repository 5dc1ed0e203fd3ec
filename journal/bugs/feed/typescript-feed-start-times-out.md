# The start of a TypeScript feed failed after a brief refusal

**Found by** a model's independent test of the feed's consumers. If a firewall hid the unlisted nodes, one refusal by the listed node ended the start with `UNAVAILABLE` after 12 s.

**Cause.** Three unlisted nodes, at 4 s each, preceded the listed node's second attempt. Also, `timeoutMs` ended a start that waited for a free stream, although the README promises 45 s.

**Fix.** After each timeout of an unlisted node, the responsive listed nodes come next, and the first of them is tried even after `timeoutMs`. That timeout does not apply while nodes answer `OVERLOADED`.

**Cost.** Behind such a firewall, each refusal delays the feed by 4 s.

**Test.** `feed-attempts.test.ts`.
