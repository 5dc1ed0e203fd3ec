# Deploying an application

**Problem.** A new jar must reach every node, including those that are down, and replace the old one under load without
a failed request or a misread byte. The alternatives below were reasoned about, not built. `DeployTest` and
`CatalogUpdateTest` check the chosen design.

## Distribution

The directory shard holds only a small setting with versions and SHA-256 digests. Jars and the schema history travel
between nodes over HTTP, and each node stores them durably before the switch. Storing them in the directory would put
megabytes into a state that every node caches. A starting node asks a few peers for the setting, because it warms up
and answers HTTP before the directory reaches it.

## Switching

Stopping all shards at one instant would make a hot shard wait for the slowest one, so versions overlap instead.

- A call keeps the catalog that decoded it, so a parked call needs no draining.
- Each shard logs the highest version that it has executed. A replica with a lower one executes nothing and avoids
  leading. A rollback is a new, higher version.
- I first planned to switch the shards before the HTTP front ends, always. But an old front end cannot decode a new
  rejection. So the front ends went first if the results gained a constant. Now a front end formats a result with any
  loaded version, the staged one included, and the shards always go first.
- During a rollback, a new front end sends an absent optional argument, a zero byte, to an old shard. Argument decoders
  therefore accept trailing zeros.

## An older version rewrites a row

| Option | Verdict |
|---|---|
| Drop the appended fields | Silent data loss, and not only after a rollback: two versions share lent rows during every deploy. |
| Refuse the rollback | Leaves an operator without a remedy during a sale. |
| Read the old row at every put | Costs a lookup on the hot path, and a blind overwrite would inherit stale fields. |
| Keep the bytes that a read left undecoded, and append them when that call puts the row | Chosen. It costs one comparison per read, and needs no knowledge of other versions. |

An appended enum constant has no such remedy, so a version that lacked one of a row's constants was refused, [until later](undoing-a-deploy.md). Scheduled
calls that a version cannot decode stay pending; recording them as failed would lose, for example, a refund.

## The check

The codec has no field tags, so the check compares names and types by index, against every schema that has run: after a
rollback, rows still hold the fields of the withdrawn version. A rename is refused because it cannot be told from a swap
of two fields of one type. The check runs in the CLI, and a compare-and-set on the setting excludes a concurrent deploy.

## Retries across versions

**Problem.** After a deploy with a stricter argument constructor, the retry of a stored credit got `INVALID_ARGUMENT`
with `NOT_APPLIED`. A result was found by the home partition and a fingerprint of the encoded arguments, and application
code computed both. `RetryAfterDeployTest` (6 cases) and `ApplicationChangeTest` (5) all failed before the changes below.
The latter also showed that an appended result field changed a retry's body, by adding `"version":0`.

On a shard, a call now carries its 8-byte partition hash in place of a 2-byte tag. A call that cannot be decoded becomes
an `InvalidCall`, which takes the ordinary path to the lookup and is refused only if that finds nothing. Its
`INVALID_ARGUMENT` is stored: a client reports that code as final even after a lost attempt, and the lost attempt could
otherwise execute after a rollback. The fingerprint and the stored result are unchanged.

Over HTTP, the front end must produce the hash and the bytes from JSON.

| Option | Verdict |
|---|---|
| Answer `UNKNOWN` for every refusal | True, but the caller never learns the result. Kept only for an ID that a version no longer loaded can have executed. |
| Encode the JSON by the schema alone | The home selector is code that needs a constructed record, and a removed function has none. Stored fingerprints are those of normalized arguments. |
| Look the ID up on every shard | One invalid request would cost a call per shard, and IDs are scoped to partitions. |
| Keep earlier jars loaded, and look up each one's distinct encoding | Chosen. It needs no assumption about what changed. |

The lookups run after a refusal or a conflict. For an ID from before a deploy, or up to 2 minutes after it, they run
first, because a result in another partition causes no conflict. Equal encodings need no lookup, so that window usually
costs one more parse per retained version. I did not measure it. Results become JSON directly from their bytes, so no
constructor or default can change a body.

A Java client that is rebuilt with another `homeIn` would still execute a retry twice, so `deploy` refuses the change.
Comparing the selectors' bytecode would refuse a refactoring and miss a normalizing constructor. `HomeComparison` runs
both versions on the same samples instead. A constructor can refuse all samples; then both jars are loaded again with
constructors that only assign.

Samples proved insufficient, and the nodes' clocks unfit to date versions: see
[journal/bugs/requests/retry-after-home-change.md](../bugs/requests/retry-after-home-change.md).

## Jars that arrive without a deploy

**Problem.** Until the first deploy the cluster stored no schema, and asked a node to describe whichever jar it had. A
replaced `application.jar` thus became the reference, and the original was refused.

Each node now keeps a grow-only `VersionHistory`, merges its peers' at start, and announces a replacement to up to 8 of
them. Registering the first jar in the directory would be authoritative, but a node could then check its jar only after
the directory has a leader, and every new cluster would wait for that commit before its first call. Refusing every
changed jar would be simplest, but a new release must be able to extend the bundled application.

The library check follows class references, not calls, so it also reports a library's optional dependencies; hence
`--allow-missing-classes`. Only `deploy` runs it, so that a jar which already runs keeps loading.

**Limits.**

- Nodes that make their very first start at once with different jars can serve until their first exchange, which they
  attempt every second.
- A front end that is cut off from the directory during a whole deploy refuses a function that only the new version has.
- A bundled application has no jar to keep. If a release changes its schema, refusals of older IDs are `UNKNOWN`. A
  release must not tighten its constructors or change its home partitions; no node could tell.

## Warming up

An idle node warms up a new version in the background after the switch. A node that allocates more than 20 MB/s waits
until it is idle: its real calls compile the code, and a scratch cluster would compete with them. Warming up before the switch would
add about 20 s to every deploy, a rollback included. See [warm-up.md](warm-up.md) for the idle case; the busy one was not measured.

**Not done.** Old jars are never deleted from the nodes.
