# Stored formats across releases

## Problem
`b3c411d` is released, and the engine, loans and result store are about to be rebuilt. No test read anything but files
that the same build had written. A rows file of another version was discarded as damage, a result file's version was
never compared, system rows had no version, and a replica with an unknown manifest was reopened for ever.

## Testing against the release
The release itself writes two clusters, one with the bundled application and one with a deployed jar. It is killed,
its files are archived, and it then continues from them; its answers are the test's expectation. The archives take
1.5 MB, and the test 8 to 11 s.

- Building the release in CI was rejected without a trial: it needs the Git history and a second build.
- A kill under load leaves calls with unknown outcomes. Instead every disk task is delayed by 60 ms and the nodes are
  killed when a transfer is answered, so its return is only in the outbox. A stalled executor leaves a second loan unused.
- The generator counts what the files hold, and fails if anything is missing. That caught its first version, which had
  three checkpoints for four shards.
- The retention is 34 years and the transport has no TLS, so that the archives do not expire.

## Telling a version from damage
A version field is believed only after a checksum that covers it has matched. For rows and result files that is the
digest in the manifest, which is known only at the end of the file, so the decoder defers its error. Stopping at once
would let one flipped bit stop a node that can repair itself.

The vote file was read up to its own maximum length, so a longer one of a later version failed its checksum.

`b3c411d` cannot be taught to check a system schema, and would ignore new system rows. It does compare the name of the
owner file, before it opens anything. Each release that changes a format therefore renames that file. The checks of
single files remain for directories that were assembled from copies.

System rows have one version per shard, not one per row: a row's tag would add a byte to every loan. The price is that
a later version can only add tables, keys and trailing fields, unless it rewrites the rows in a logged step.
