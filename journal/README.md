# Journal

Each entry records a problem, the options that were tried with their numbers, and the choice. An entry describes the code
as it was then; the [manual](../README.md#manual) describes it now, and lists the [open bugs](../README.md#known-issues).
`BASELINE` names the commit against which speed is compared. `scripts/write-journal-index` writes this page.

## Design

- [Admission under overload](design/admission.md)
- [One authority on the running application](design/application-authority.md)
- [Arbiters: restarts while a node is down](design/arbiters.md)
- [Continuous backup](design/archive.md)
- [Backups](design/backup.md)
- [Bulk loading and the size of a node](design/bulk-load.md)
- [Wallet shards on busy and stolen machines](design/busy-machines.md)
- [A few busy rows on different shards](design/busy-rows.md)
- [The call path](design/call-path.md)
- [Call states, and the stages of the executor](design/call-states.md)
- [The change feed](design/change-feed.md)
- [Checkpoints](design/checkpoints.md)
- [Old and new names](design/class-names.md)
- [Clients echo the positions that they have seen](design/client-positions.md)
- [The client](design/client.md)
- [Cluster-wide settings](design/cluster-settings.md)
- [Record codecs](design/codecs.md)
- [The collector of a node](design/collector.md)
- [Checking the code against what it relies on](design/conformance.md)
- [Pacing when every node is busy](design/congested-nodes.md)
- [Which process is a node](design/connection-identity.md)
- [Which replica serves the feed and the archive](design/consumer-sources.md)
- [The control plane](design/control-plane.md)
- [The simulator's CPU model](design/cpu-model.md)
- [A zone that loses packets or fails repeatedly](design/degraded-zones.md)
- [Deleting a partition](design/delete-partition.md)
- [Deploying an application](design/deploy.md)
- [Waiting for witnesses, and nodes that never return](design/destroyed-nodes.md)
- [When a replica may destroy its copy](design/destroying-copies.md)
- [Auditing the tour day on its generators](design/distributed-audit.md)
- [Early grants](design/early-grants.md)
- [The executor and its batches](design/engine.md)
- [Only a command lowers an expiry floor of a1e7bf5d](design/expiry-floor-reset.md)
- [Checking the guarantees on real machines](design/fault-check.md)
- [The change feed and loans](design/feed-and-loans.md)
- [Asking former witnesses](design/former-witnesses.md)
- [Recovering from a full disk](design/full-disk.md)
- [Stopping a runaway function](design/function-guard.md)
- [One loan for the rows of many calls](design/group-loans.md)
- [A hold ends in one transaction](design/hold-expiry.md)
- [The expiry of home records](design/home-record-expiry.md)
- [Batches over HTTP](design/http-batches.md)
- [An epoch above the clock in transaction IDs](design/id-epochs.md)
- [Import](design/import.md)
- [Loans of intervals, and the order of transaction IDs](design/interval-loans.md)
- [Named states and invariants in loans, moves and links](design/invariant-checks.md)
- [A jar behaves in a node as on the class path](design/jar-loading.md)
- [Which Kafka offset is current after a change of the slice count](design/kafka-slice-offsets.md)
- [Four known issues that became limits](design/limits-after-a-disaster.md)
- [One cycle for a hot leader's packets](design/loan-cycle.md)
- [Optimistic loans from several owners](design/loans-from-several-owners.md)
- [Loans](design/loans.md)
- [Keeping compacted log for the change feed](design/log-retention.md)
- [The log's files](design/log.md)
- [A least interval between an ordinary node's wake-ups](design/loop-interval.md)
- [A manual by task](design/manual.md)
- [Many sales at once](design/many-sales.md)
- [One memory budget](design/memory-budget.md)
- [Merged reads and watches](design/merged-reads.md)
- [The module layout, and concurrent test stages](design/modules-and-ci.md)
- [What operators see during a sale](design/monitoring.md)
- [One node runtime for the server and the simulator](design/node-runtime.md)
- [Evicting written files from the page cache](design/page-cache.md)
- [Which class judges whether a peer responds](design/peer-liveness.md)
- [Placement, popular events and the defaults at scale](design/placement.md)
- [Pulled against pushed loans](design/pushed-loans.md)
- [A radix trie with dense pages](design/radix-trie.md)
- [Moving a hash range](design/range-moves.md)
- [Range ownership after a loss of history](design/range-recovery.md)
- [Partial reachability and connections](design/reachability.md)
- [The read budget](design/read-budget.md)
- [Relays](design/relays.md)
- [Replication: Raft when directories and processes can come back](design/replication.md)
- [Outcomes of refusals, and the cancellation of requests](design/request-cancellation.md)
- [Request identity from bytes](design/request-identity.md)
- [Request results](design/request-results.md)
- [Restarting a node during a zone's outage](design/restarts-during-an-outage.md)
- [Rolling upgrades](design/rolling-upgrades.md)
- [Which routes between shards have a measured gain](design/routes-between-shards.md)
- [The row store](design/row-store.md)
- [The first seconds of a sale on real servers](design/sale-start.md)
- [One command for a run on many machines](design/scenarios.md)
- [Scheduled calls that fail or wait](design/scheduled-calls.md)
- [A shard's record of the schemas that have written it](design/schema-lineage.md)
- [Seat inventory](design/seat-inventory.md)
- [Sequenced links between shard leaders](design/sequenced-links.md)
- [Shards whose histories disagree](design/shard-history.md)
- [Shard time](design/shard-time.md)
- [One configuration for all nodes](design/shared-configuration.md)
- [Buffers that all links share](design/shared-link-buffers.md)
- [Relays that several hot shards share](design/shared-relays.md)
- [The simulator and the history checker](design/simulator.md)
- [Slow leaders hand over](design/slow-leaders.md)
- [Stored formats across releases](design/stored-formats.md)
- [Streams of calls, with credits](design/streams.md)
- [String, UUID and byte[] keys](design/string-keys.md)
- [Threads, sockets, batches and JVM options of a node](design/threading.md)
- [Named, scoped tokens](design/tokens.md)
- [Rollback, pause and appended nested fields](design/undoing-a-deploy.md)
- [Warming up a node](design/warm-up.md)
- [The TypeScript client and the web console](design/web-clients.md)
- [From a put to the stored row](design/write-path.md)
- [Losing a zone during a sale](design/zones.md)

## Measurements

- [The archive, merged reads and the change feed under faults](measurements/archive-reads-and-feed-faults.md)
- [The archive's lag, restore rate and faults](measurements/archive.md)
- [The load generator and the audit](measurements/benchmark.md)
- [The change feed under faults on real processes](measurements/change-feed-faults.md)
- [An independent check of the fixes to deploys and witnesses](measurements/check-of-deploy-and-witness-fixes.md)
- [Checks of release 0.5.0](measurements/checks-of-0.5.0.md)
- [Checks of 0974776f](measurements/checks-of-0974776f.md)
- [The checks of 10c2946e](measurements/checks-of-10c2946e.md)
- [Checks of bb8578fd](measurements/checks-of-bb8578fd.md)
- [The history check and the regression scripts after the correctness fixes](measurements/correctness-checks.md)
- [What the correctness fixes cost together](measurements/cost-of-correctness.md)
- [What the fixes after 0.4.0 cost `churn`](measurements/cost-of-durability-fixes.md)
- [The end of an overload, many clients, and a failover's backlog](measurements/crowds.md)
- [Independent fault tests of deploys and upgrades](measurements/deploy-and-upgrade-faults.md)
- [An independent check of witnesses, client positions and ID epochs](measurements/disaster-check.md)
- [Undoing the executor's regressions](measurements/executor-regressions.md)
- [Overload, and a failover with a backlog](measurements/failover.md)
- [All figures that the manual had before release 0.4.0](measurements/figures-before-0.4.0.md)
- [The first runs on 240 to 1,000 machines](measurements/first-large-runs.md)
- [The cost of a function](measurements/function-cost.md)
- [The hot leader's headroom on real servers](measurements/headroom-on-real-servers.md)
- [Hot nodes in a tour](measurements/hot-nodes-in-a-tour.md)
- [The hot leader's CPU](measurements/hot-path.md)
- [Independent fault tests of interval loans](measurements/interval-loan-faults.md)
- [Links and relays in a large cluster](measurements/large-clusters.md)
- [Where a paid order's time goes](measurements/latency.md)
- [An independent check of loans from several owners, arbiters and the schema lineage](measurements/loans-and-arbiters-check.md)
- [The slow seconds of a long run](measurements/long-runs.md)
- [A first reading of the manual, and faults during upgrades, in containers and in `prepare-stop`](measurements/manual-upgrades-and-containers.md)
- [An independent test of the memory budget](measurements/memory-limits.md)
- [String keys and import under faults](measurements/object-keys-and-import-faults.md)
- [One machine, for release 0.4.0](measurements/one-machine-for-0.4.0.md)
- [Tracing the slowest paid orders, and the start of a sale](measurements/one-machine-tail.md)
- [The targets on one machine](measurements/one-machine-targets.md)
- [Rollback, tokens, settings, readiness and shared shards under faults](measurements/operations-under-faults.md)
- [What would make an ordinary server cheaper](measurements/ordinary-servers.md)
- [The cost of many owners](measurements/owner-fanout.md)
- [Comparing with other systems](measurements/peer-comparison.md)
- [Power loss, upgrades from all releases, and the regression scripts](measurements/power-loss-upgrades-and-regression-scripts.md)
- [Figures of the release b3c411d](measurements/release-b3c411d.md)
- [The cost of the fixes between a1e7bf5d and b781a51f](measurements/release-b781a51f.md)
- [Independent tests of cancellations and request identity](measurements/request-tests.md)
- [Are the changed tests as strict as before?](measurements/review-of-changed-tests.md)
- [A rolling upgrade between two builds](measurements/rolling-upgrades.md)
- [Rented machines before a1e7bf5d](measurements/scale-before-a1e7bf5d.md)
- [Runs on rented machines](measurements/scale-runs.md)
- [The on-sale on eight two-core servers](measurements/small-cluster.md)
- [The slow seconds of `churn`](measurements/tail-latency.md)
- [HTTP, clients, loading, export and cancellation](measurements/tasks.md)
- [One shard's highest rate](measurements/throughput.md)
- [Tokens, Kafka, the recipes and wrong clocks](measurements/tokens-kafka-recipes-and-clocks.md)
- [The tour day](measurements/tour-day.md)
- [Where the time goes in the on-sale](measurements/where-the-time-goes.md)

## Bugs

### Access

- [`import` and `delete-partition` logged no token name](bugs/access/actions-without-token-name.md)
- [An application's token took the operators' body permits](bugs/access/application-token-takes-reserved-permits.md)
- [A restored node opened a backup session for a revoked token](bugs/access/backup-session-without-leader.md)
- [`maxClientConnections` refused operators and nodes on the binary port](bugs/access/client-limit-refuses-operators.md)
- [The next owner of a removed node's address could test guesses of the node secret](bugs/access/guessable-secret-proof.md)
- [Idle connections without a token made a node close valid ones](bugs/access/incomplete-heads.md)
- [Incomplete TLS records took memory outside the budget](bugs/access/incomplete-tls-records.md)
- [A caller without a token stopped a node](bugs/access/input-without-a-token.md)
- [Calls with large bodies made `deploy` fail](bugs/access/large-calls-refuse-deploy.md)
- [Leads about connections and memory that led to no change](bugs/access/leads-of-connections.md)
- [A revoked token's writes and commands committed](bugs/access/outdated-token-list.md)
- [A flood of pipelined scrapes failed other scrapes](bugs/access/pipelined-scrapes-fail-other-scrapes.md)
- [Security procedures failed when interrupted, on a full list, or after an upgrade](bugs/access/procedures-cannot-be-repeated.md)
- [A revoked admin token disabled a function through a restored node](bugs/access/quarantine-of-revoked-token.md)
- [A revoked token's queued calls executed after the command had returned](bugs/access/queued-calls-after-revocation.md)
- [A returning node undid a revocation](bugs/access/returning-node-undoes-revocation.md)
- [A revoked token kept an operator's limits on its connection](bugs/access/revoked-token-on-public-route.md)
- [Bodies of one-byte chunks without a token stalled a node](bugs/access/small-chunks.md)
- [Valid clients that connected at once closed each other's connections](bugs/access/split-heads.md)
- [A stream that was open during a restore delivered a table that its token forbids](bugs/access/stream-across-restore.md)
- [TLS handshakes without a token had no limit](bugs/access/unlimited-handshakes.md)
- [Scrapes that were never read failed other scrapes](bugs/access/unread-scrapes.md)

### Backup

- [An archive accepted another cluster if both files lacked `clusterId`](bugs/backup/archive-accepts-another-cluster.md)
- [An archive accepted a cluster that was created again with the same ID](bugs/backup/archive-accepts-recreated-cluster.md)
- [No alert fired for a shard that the worker had never read](bugs/backup/archive-alert-misses-unread-shard.md)
- [A restarted worker dated a pause back to the archive's start](bugs/backup/archive-backdates-pause.md)
- [The archive fell behind with one slow follower](bugs/backup/archive-follows-slow-replica.md)
- [An idle shard kept other shards' deleted values in the archive](bugs/backup/archive-keeps-deleted-values.md)
- [The archive listed times that could not be restored](bugs/backup/archive-lists-unrestorable-times.md)
- [The archive omitted a shard whose ID had once been abandoned](bugs/backup/archive-omits-reused-shard-id.md)
- [The archive gave up log that a stopped replica had](bugs/backup/archive-skips-retained-log.md)
- [A lost shard that only another slice knew stopped the archive](bugs/backup/archive-slice-misses-lost-shard.md)
- [`archive status` missed the absence of a large base's last objects](bugs/backup/archive-status-misses-end-of-base.md)
- [An outdated directory made a used shard look lost or spare](bugs/backup/archive-trusts-outdated-directory.md)
- [The archive waited forever for a shard that restored copies lacked](bugs/backup/archive-waits-for-lost-shard.md)
- [A stopped shard without ranges stopped the archive](bugs/backup/archive-waits-for-spare-shard.md)
- [The archive's worker stopped without exiting](bugs/backup/archive-worker-stalls.md)
- [A backup had the wrong schema or an empty jar part, or failed for a lost jar](bugs/backup/backup-application.md)
- [A backup contained the images of moved ranges](bugs/backup/backup-contains-images.md)
- [A backup gave up during a series of faults](bugs/backup/backup-gives-up-under-faults.md)
- [New backups had expired results with deleted values](bugs/backup/backup-keeps-expired-results.md)
- [A backup waited for a shard that had been abandoned](bugs/backup/backup-waits-for-abandoned-shard.md)
- [A second backup overwrote one that had exited with 0](bugs/backup/concurrent-backups.md)
- [A suspended `restore` replaced a newer jar](bugs/backup/concurrent-restores.md)
- [Continuing a restore that release 0.4.0 began skipped rows and results](bugs/backup/continued-restore-skips-data.md)
- [Copies from before a recovery stalled the archive and the change feed](bugs/backup/copies-before-recovery-stall-readers.md)
- [A cut lacked a pause that began and ended while the worker was down](bugs/backup/cut-omits-pause-during-downtime.md)
- [One damaged S3 object failed every restore](bugs/backup/damaged-s3-object-blocks-restores.md)
- [A deposed leader ended the change feed with `HISTORY_LOST`](bugs/backup/deposed-leader-reports-lost-history.md)
- [An emptied node of a restored cluster exited with code 78](bugs/backup/emptied-node-exits-after-restore.md)
- [The export of a cut exhausted the heap](bugs/backup/export-of-cut-exhausts-heap.md)
- [The manual's `isolate` before a restore was refused](bugs/backup/isolate-before-restore.md)
- [The latest cut of a cluster that was recovered without rows is empty](bugs/backup/latest-cut-follows-accepted-loss.md)
- [The archive listed times that needed a stopped borrower of another slice](bugs/backup/listed-time-needs-stopped-borrower.md)
- [An S3 listing that ended after its headers was not retried](bugs/backup/listing-without-body-is-not-retried.md)
- [An outdated directory ended an abandonment](bugs/backup/outdated-directory-ends-abandonment.md)
- [A brief read fault made a worker prune the last restorable time](bugs/backup/read-fault-prunes-last-time.md)
- [An archive accepted a recreated cluster after a recovery of shard 0](bugs/backup/recovered-shard-hides-recreated-cluster.md)
- [A cluster that was created again erased the archive's isolations](bugs/backup/recreated-cluster-erases-isolations.md)
- [A backup did not restore into a cluster with the same options](bugs/backup/restore-exceeds-shard-memory.md)
- [A backup did not fit an equal cluster whose replicas were placed differently](bugs/backup/restore-ignores-placement.md)
- [The restore of a cut needed memory for deleted rows](bugs/backup/restore-loads-deleted-rows.md)
- [Two overlapping restores lost rows](bugs/backup/restore-loads-former-owners.md)
- [A restore of large rows that had shrunk needed more memory](bugs/backup/restore-of-shrunk-rows.md)
- [A restore omitted the shards that the controller had added](bugs/backup/restore-omits-added-shards.md)
- [A restore resumed a paused function](bugs/backup/restore-resumes-paused-function.md)
- [A restored cut needed more row memory than its cluster had](bugs/backup/restore-splits-full-pages.md)
- [A repeated restore waited for an abandoned shard](bugs/backup/restore-waits-for-abandoned-shard.md)
- [Restored results were expired after `settings set`](bugs/backup/restored-results-expire.md)
- [Loans that returned during a worker's outage made its end unrestorable](bugs/backup/returned-loans-omit-restorable-times.md)
- [A backup's request failed a replica that was loading a checkpoint](bugs/backup/session-on-loading-replica.md)
- [A sliced restore left a new shard unavailable](bugs/backup/sliced-restore-leaves-shard-loading.md)
- [A sliced restore printed "Restored" on a cluster that had served since](bugs/backup/sliced-restore-reports-false-success.md)
- [A worker that could not reach one shard kept its standby waiting](bugs/backup/stalled-archive-worker-blocks-standby.md)
- [A standby deleted a base that the active worker then recorded](bugs/backup/standby-deletes-pending-base.md)
- [A worker and its standby kept discarding each other's first bases](bugs/backup/standby-discards-first-bases.md)
- [One stopped slice made the other workers empty the archive](bugs/backup/stopped-slice-empties-archive.md)
- [Suspicions about backups and the archive](bugs/backup/suspicions-about-cuts.md)
- [A throttled store made the latest cut omit archived writes](bugs/backup/throttled-store-shortens-cut.md)
- [A cluster that a1e7bf5d had restored never served after the upgrade](bugs/backup/upgrade-of-restored-cluster.md)
- [Results of cluster version 3 were restored into release 0.4.0](bugs/backup/version-3-results-restore-into-version-2.md)
- [A worker's wrong clock delayed the archive's pruning](bugs/backup/worker-clock-delays-pruning.md)
- [A worker's restart ended the period of a spare shard](bugs/backup/worker-restart-ends-spare-period.md)
- [A worker of release 0.4.0 dropped the spare periods](bugs/backup/worker-rollback-drops-spare-periods.md)
- [A worker that started beside a stopped spare shard archived no time](bugs/backup/worker-starts-beside-stopped-spare-shard.md)

### Clients

- [One call's field name failed all calls of a TypeScript client's batch](bugs/clients/batch-fails-for-one-call.md)
- [Java calls and exports never completed](bugs/clients/calls-never-complete.md)
- [Running clients did not learn of new nodes](bugs/clients/clients-miss-new-nodes.md)
- [An `Error` in a watched result failed all calls of its client](bugs/clients/error-in-watched-result.md)
- [A change feed that was cut off never found the replaced nodes](bugs/clients/feed-keeps-initial-nodes.md)
- [A fast reader lost the end of a large response after a half-close](bugs/clients/half-close-truncates-fast-reader.md)
- [A node that was added after the initial nodes had gone failed every HTTP call](bugs/clients/http-after-node-replacement.md)
- [Over HTTP, an exception of the arguments' constructor was reported as the server's defect](bugs/clients/http-argument-exception.md)
- [HTTP requests evaded admission, or got no timely response](bugs/clients/http-edge-cases.md)
- [HTTP batches held memory without a limit](bugs/clients/http-memory.md)
- [A cold front end charged its JSON parsing to the application](bugs/clients/json-parsing-counts-as-cpu-time.md)
- [Large calls to an unavailable shard delayed a TypeScript client's other calls](bugs/clients/large-typescript-calls-delay-small-ones.md)
- [A late redirect pinned a route to a failed shard](bugs/clients/late-redirect-pins-route.md)
- [Timeouts under overload made every client request the directory](bugs/clients/timeouts-request-directory.md)
- [A half-close over TLS dropped the response](bugs/clients/tls-half-close.md)
- [Commands and clients kept the nodes of their start](bugs/clients/tools-keep-initial-nodes.md)
- [A truncated error message ended in half a character](bugs/clients/truncation-splits-surrogates.md)
- [The TypeScript client kept choosing a bad node](bugs/clients/typescript-bad-node.md)
- [The TypeScript client dropped an argument that was a getter](bugs/clients/typescript-drops-getters.md)
- [The TypeScript client changed or dropped arguments that JSON cannot represent](bugs/clients/typescript-drops-values.md)
- [A TypeScript client forgot the other nodes while its listed node was being removed](bugs/clients/typescript-forgets-nodes.md)
- [After one failure, a TypeScript client sent all calls to nodes that it could not reach](bugs/clients/typescript-unreachable-spares.md)
- [The TypeScript client dropped the path of httpUrl](bugs/clients/typescript-url-path.md)
- [A watch reported the time of a result that its listener did not have](bugs/clients/watch-time-precedes-result.md)
- [An HTTP watch with an unescaped key watched another row](bugs/clients/watch-with-unescaped-key.md)

### Clocks and ids

- [An archive's cut silently ended at a period of wrong clocks](bugs/clocks-and-ids/archive-cut-after-wrong-clocks.md)
- [A clock step expired recent results below a wrong floor of a1e7bf5d](bugs/clocks-and-ids/clock-step-below-old-floor.md)
- [A clock step deleted the parts of an upload in progress](bugs/clocks-and-ids/clock-step-deletes-upload.md)
- [Calls with a key computed from their ID committed out of ID order](bugs/clocks-and-ids/computed-keys-commit-out-of-order.md)
- [One clock beyond 2248 starved waiting calls](bugs/clocks-and-ids/far-clock-overflows-timestamps.md)
- [Interval loans kept IDs needlessly, and starved calls that select a row by the time](bugs/clocks-and-ids/interval-loan-regressions.md)
- [Results expired late after an idle period or a late first start](bugs/clocks-and-ids/late-expiry.md)
- [The holds of a burst expired late](bugs/clocks-and-ids/late-hold-expiry.md)
- [New transaction IDs sort below those imported from a restored cluster](bugs/clocks-and-ids/new-ids-sort-below-imported-ids.md)
- [A scheduled call ran before its time after a correction of the clocks](bugs/clocks-and-ids/parked-call-runs-before-its-time.md)
- [The partition lock starved calls with reserved IDs](bugs/clocks-and-ids/partition-lock-starves-reserved-ids.md)
- [Calls with a key from the time and a busy row held the partition lock too long](bugs/clocks-and-ids/planned-time-holds-partition-lock.md)
- [After `recover`, an expired request ran again and transaction IDs could repeat](bugs/clocks-and-ids/recover-repeats-ids.md)
- [Calls with a reserved ID and a counter key starved each other](bugs/clocks-and-ids/reserved-ids-expire-each-other.md)
- [A restore issued order IDs again](bugs/clocks-and-ids/restore-repeats-ids.md)
- [One slow clock and one crash refused all writes](bugs/clocks-and-ids/slow-clock-and-crash.md)
- [After clocks were behind, a restore issued IDs below those of the old cluster](bugs/clocks-and-ids/slow-clock-lowers-restored-ids.md)
- [A restart with a slow clock between two crashes refused writes](bugs/clocks-and-ids/slow-clock-restart.md)
- [A slow link left a shard without a time](bugs/clocks-and-ids/slow-link-stops-time.md)
- [One wrong clock set a shard's time through an outdated confirmed time](bugs/clocks-and-ids/stale-confirmed-time.md)
- [A call saw the time from before a suspension](bugs/clocks-and-ids/stale-time-after-suspend.md)
- [Time went back on a lent row after a stall of its owner](bugs/clocks-and-ids/stall-counts-as-skew.md)
- [A call saw a time from before its arrival](bugs/clocks-and-ids/time-before-arrival.md)
- [Transaction IDs did not increase in commit order](bugs/clocks-and-ids/transaction-ids-decrease.md)
- [A transaction overwrote an imported row](bugs/clocks-and-ids/transaction-overwrites-imported-row.md)
- [A request ID executed twice after an upgrade with clocks that were behind](bugs/clocks-and-ids/upgrade-with-slow-clocks.md)
- [A wrong clock elsewhere, or in the past, became a shard's time](bugs/clocks-and-ids/wrong-shard-time.md)

### Controller

- [Resizing made the directory depend on one zone](bugs/controller/directory-depends-on-zone.md)
- [An emptied node without replicas never created one](bugs/controller/emptied-idle-node.md)
- [Hot partitions were not isolated, or counted as cool](bugs/controller/hot-partition-not-isolated.md)
- [`isolate` with rates succeeded although its move was refused](bugs/controller/isolate-ignores-refused-move.md)
- [`isolate` was refused although suitable nodes existed](bugs/controller/isolate-refused.md)
- [A shard's majority stayed in one zone](bugs/controller/majority-stays-in-zone.md)
- [A new controller regarded a running node as dead](bugs/controller/missing-node-report.md)
- [A move did not end while request IDs were looked up on disk](bugs/controller/move-behind-lookups.md)
- [`prepare-stop` never replaced an idle shard's replica on a failing disk](bugs/controller/prepare-stop-ignores-failing-disk.md)
- [A refused move ended an isolation beside an exclusive partition](bugs/controller/refused-move-beside-exclusive-partition.md)
- [A refused move ended an operator's isolation](bugs/controller/refused-move-ends-isolation.md)
- [`status` asked for running nodes to come back](bugs/controller/status-needs-running-nodes.md)
- [A node that had not started made the directory depend on one zone](bugs/controller/unstarted-node-grows-directory.md)

### Deploy

- [The allocation checks failed valid calls, and missed two others](bugs/deploy/allocation-checks-fail-valid-calls.md)
- [The crash of a node with a new `application.jar` stopped all writes](bugs/deploy/announced-jar-stops-writes.md)
- [A home selector that is an anonymous class counts as computed](bugs/deploy/anonymous-selector-is-computed.md)
- [After a rollback, an element got the appended field of another](bugs/deploy/appended-field-of-another-element.md)
- [No node got the application once the initial nodes were replaced](bugs/deploy/application-after-node-replacement.md)
- [A function that printed hung its nodes behind a stalled log collector](bugs/deploy/application-output-hangs-nodes.md)
- [An application's output corrupted an export](bugs/deploy/application-output-in-export.md)
- [A jar with many array literals could not be deployed](bugs/deploy/array-literals-prevent-deploy.md)
- [One regular expression ended all three replicas](bugs/deploy/blocking-call-ends-nodes.md)
- [The limits of a call broke a class initializer](bugs/deploy/call-limits-break-class-initializer.md)
- [Cheap operations on long texts were refused](bugs/deploy/cheap-operations-are-refused.md)
- [A record with a component named like its codec failed to load](bugs/deploy/codec-name-collision.md)
- [A stored jar with a concurrent initializer did not load](bugs/deploy/concurrent-initializer-stops-loading.md)
- [`deploy` refused a valid jar, and a repeated `restore` left HTTP on the wrong application](bugs/deploy/deploy-refuses-valid-jar.md)
- [`deploy` succeeded while a shard ran the replaced code](bugs/deploy/deploy-succeeds-before-shards-switch.md)
- [An ended quarantine applied again after the next deploy](bugs/deploy/ended-quarantine-returns.md)
- [A failed class initializer lifted the limits of its call](bugs/deploy/failed-initializer-lifts-call-limits.md)
- [The upgrade from b3c411d could forget a version, and a retry executed twice](bugs/deploy/first-release-versions-missed.md)
- [A node that had missed a deploy refused valid calls](bugs/deploy/front-end-misses-deploy.md)
- [A node that had missed a deploy omitted appended result fields](bugs/deploy/front-end-omits-result-fields.md)
- [Guards changed what the JDK does in release 0.4.0](bugs/deploy/guards-change-jdk-behavior.md)
- [A node without the application counted as healthy](bugs/deploy/healthy-without-application.md)
- [Arithmetic on a huge number ended all three replicas](bugs/deploy/huge-numbers-end-nodes.md)
- [Nodes could make their first start with incompatible jars](bugs/deploy/incompatible-first-starts.md)
- [A jar's services were not found, and a method named generate could not return null](bugs/deploy/jar-class-loading.md)
- [Deployed jars were never deleted](bugs/deploy/jars-never-deleted.md)
- [A later call committed the writes of a failed call](bugs/deploy/later-call-commits-writes-of-failed-call.md)
- [Leads about the limits and the warm-up](bugs/deploy/leads-about-limits.md)
- [One instruction or JDK call could exhaust the heap](bugs/deploy/one-allocation-exhausts-heap.md)
- [Code on other threads, and waits, escaped the limits](bugs/deploy/other-threads-escape-limits.md)
- [A request executed twice through a node that had missed a deploy](bugs/deploy/outdated-front-end-executes-twice.md)
- [A node that could not load a deployed jar ran the replaced one, and counted as healthy](bugs/deploy/outdated-node-runs-replaced-version.md)
- [A shard that had missed a deploy stored `INVALID_ARGUMENT` for a valid call](bugs/deploy/outdated-shard-stores-invalid-argument.md)
- [A shard that had missed a deploy stored a nested constructor's refusal of a valid call](bugs/deploy/outdated-shard-stores-nested-refusal.md)
- [A parallel stream committed corrupt rows](bugs/deploy/parallel-stream-corrupts-rows.md)
- [Before cluster version 3, `function pause` failed although the missing node had returned](bugs/deploy/pause-ignores-returned-node.md)
- [A pause could reuse a lost revision: not reproduced](bugs/deploy/pause-reuses-lost-revision.md)
- [A call's limits can leave a reflectively loaded class unusable](bugs/deploy/reflective-class-initialization.md)
- [A retry executed twice during a rolling replacement of `application.jar`](bugs/deploy/replaced-jar-executes-twice.md)
- [A replaced jar with missing classes was deployed to all nodes](bugs/deploy/replaced-jar-with-missing-classes.md)
- [A scheduled call at the size limit could not reschedule itself after a deploy](bugs/deploy/reschedule-too-large-after-deploy.md)
- [A retry executed twice after two restarts with a replaced jar](bugs/deploy/restart-forgets-reopened-jar.md)
- [After a second restart, a node with a replaced jar was ready while a shard ran the replaced code](bugs/deploy/restart-skips-confirmation.md)
- [A node with an older disk executed a paused function](bugs/deploy/restored-node-executes-paused-function.md)
- [`function resume` during a staged rollback resumed the withdrawn version](bugs/deploy/resume-during-staged-rollback.md)
- [A resume overtook the rollback on returning nodes](bugs/deploy/resume-overtakes-rollback.md)
- [Retained jars filled the heap, and the nodes could not start again](bugs/deploy/retained-jars-exhaust-heap.md)
- [A Java client's retry got the refusal of an HTTP attempt](bugs/deploy/retry-inherits-version-limit.md)
- [The retry of an applied request was refused on some nodes](bugs/deploy/retry-refused-after-deploy.md)
- [The retry of a request at the size limit got TOO_LARGE after a deploy](bugs/deploy/retry-too-large-after-deploy.md)
- [A second start trusted a jar that the first had not](bugs/deploy/second-start-trusts-jar.md)
- [Sequential fork/join tasks deadlocked](bugs/deploy/sequential-tasks-deadlock.md)
- [The jar of an interrupted deploy stayed for ever](bugs/deploy/staged-jars-never-deleted.md)
- [`status` omitted an interrupted deploy](bugs/deploy/status-omits-interrupted-deploy.md)
- [One caller's timeouts refused a function for all callers](bugs/deploy/timeouts-refuse-other-partitions.md)
- [A node with an unloadable `application.jar` exited with 1 instead of 78](bugs/deploy/unloadable-jar-exits-with-1.md)
- [For a minute after the upgrade, each write reloads earlier jars](bugs/deploy/upgrade-reloads-versions.md)
- [Calls that time out by waiting starve the function's cheap calls](bugs/deploy/waiting-trials-starve-cheap-calls.md)
- [After a rollback to the bundled application, a restart deployed the withdrawn jar](bugs/deploy/withdrawn-jar-returns-after-restart.md)

### Feed

- [A blocked reader counted as a wait for a large page](bugs/feed/blocked-reader-times-out-large-page.md)
- [The feed split and reordered transactions on borrowed rows](bugs/feed/borrowed-rows-split-and-reorder-transactions.md)
- [The feed reported one write twice](bugs/feed/cached-row-repeats-a-put.md)
- [The first of two concurrent reads of a TypeScript watch never settled](bugs/feed/concurrent-next-never-settles.md)
- [Kafka tasks beyond the limit of streams never delivered](bugs/feed/consumers-wait-for-a-stream-for-ever.md)
- [A cursor needed access to a table that the consumer omitted](bugs/feed/cursor-needs-token-for-omitted-table.md)
- [A stream that was cut looked complete](bugs/feed/cut-stream-looks-complete.md)
- [Consumers on a dead host kept their streams](bugs/feed/dead-consumers-keep-their-streams.md)
- [The Java feed skipped a page after an `Error` in its decoding](bugs/feed/error-in-decoding-skips-a-page.md)
- [The order-sync example did not confirm an order that it first saw refunded](bugs/feed/example-skips-refunded-order.md)
- [`--exit-when-idle` ended before an acknowledged change](bugs/feed/exit-before-an-acknowledged-change.md)
- [A handoff ended the fence of other partitions, whose changes then arrived twice](bugs/feed/handoff-ends-fence-of-other-partitions.md)
- [An earlier slice count replayed changes after a rollback of the Kafka plugin](bugs/feed/kafka-count-change-after-rollback-replays.md)
- [With JsonConverter, a deletion was no tombstone](bugs/feed/kafka-deletion-is-no-tombstone.md)
- [Returning to an earlier slice count replayed old changes into Kafka](bugs/feed/kafka-earlier-slice-count.md)
- [A returning Connect worker restarted a snapshot](bugs/feed/kafka-late-offset-restarts-snapshot.md)
- [A rollback of the Kafka plugin on one worker lost tombstones](bugs/feed/kafka-partial-rollback-loses-tombstones.md)
- [A rollback and another upgrade of the Kafka plugin lost tombstones](bugs/feed/kafka-plugin-rollback-loses-tombstones.md)
- [One valid row stopped a Kafka slice](bugs/feed/kafka-refuses-large-row.md)
- [A Connect worker that returns from a pause leaves old values in Kafka](bugs/feed/kafka-returning-worker-leaves-old-values.md)
- [A second rollback of the Kafka plugin lost tombstones](bugs/feed/kafka-second-rollback-loses-tombstones.md)
- [Kafka slices waited silently for slice 0 after an upgrade](bugs/feed/kafka-slices-wait-after-upgrade.md)
- [Kafka tasks delivered nothing, and stayed `RUNNING`](bugs/feed/kafka-task-waits-without-error.md)
- [An upgrade of the Kafka plugin turned large rows into Base64](bugs/feed/kafka-upgrade-turns-json-into-base64.md)
- [A lagging feed omitted a field of a table that was later removed](bugs/feed/lagging-feed-omits-field-of-removed-table.md)
- [256 later moves expired a cursor whose log was retained](bugs/feed/later-moves-expire-a-cursor.md)
- [A lent row of another table stopped the feed](bugs/feed/loan-of-other-table-stops-the-feed.md)
- [A default nginx withheld the end of a page](bugs/feed/nginx-buffers-the-feed.md)
- [The feed stalled without a direct route to a leader](bugs/feed/no-route-to-a-leader.md)
- [An open loan expired a cursor that had missed nothing](bugs/feed/open-loan-expires-a-current-cursor.md)
- [order-sync waited without a deadline for a lock and for a response](bugs/feed/order-sync-waits-without-deadline.md)
- [An outdated directory made the feed report lost history](bugs/feed/outdated-directory-reports-lost-history.md)
- [A node that had missed a deploy ended a feed of a new table](bugs/feed/outdated-node-refuses-a-new-table.md)
- [An owner's failure within a large commit stopped all shards' changes](bugs/feed/owner-failure-in-large-commit-stops-other-shards.md)
- [An owner's outage during a borrower's expired a running feed](bugs/feed/owner-outage-expires-running-feed.md)
- [Withheld changes expired if their owner was down before it pinned them](bugs/feed/owner-outage-expires-withheld-changes.md)
- [A pause after an owner's restart let withheld changes expire](bugs/feed/pause-after-opening-expires-withheld-changes.md)
- [A paused consumer could report lost history without proof](bugs/feed/paused-consumer-reports-lost-history.md)
- [The feed read suspended and partly restored shards](bugs/feed/reads-shards-that-serve-nothing.md)
- [Suspicions about the feed that were refuted or already fixed](bugs/feed/refuted-leads.md)
- [A stream omitted the shards behind a firewall that rejects connections](bugs/feed/rejecting-firewall-hides-shards.md)
- [A table that a rollback had removed stopped its cursors](bugs/feed/removed-table-stops-a-cursor.md)
- [Repeated outages kept a large commit from arriving](bugs/feed/repeated-outages-starve-a-large-commit.md)
- [After a rollback, the feed omitted the fields of earlier commits](bugs/feed/rollback-hides-appended-fields.md)
- [A shard's outage ended the HTTP streams of healthy shards](bugs/feed/shard-outage-ends-streams.md)
- [A feed repeated the page before a move's activation forever](bugs/feed/simulated-feed-does-not-end.md)
- [A snapshot ended without a row whose deletion was withheld](bugs/feed/snapshot-ends-without-deleted-row.md)
- [The snapshot of an always lent partition was read and discarded repeatedly](bugs/feed/snapshot-of-always-lent-partition-stalls.md)
- [A feed with a snapshot omitted commits that followed its first page](bugs/feed/snapshot-omits-commits-after-first-page.md)
- [Stopped nodes ended streams, and a partition into halves did not](bugs/feed/stopped-nodes-count-as-a-partition.md)
- [An HTTP stream stayed open without a shard that its node could not reach](bugs/feed/stream-omits-unreachable-shard.md)
- [The start of a TypeScript feed failed after a brief refusal](bugs/feed/typescript-feed-start-times-out.md)
- [The TypeScript feed never used an unlisted node](bugs/feed/typescript-feed-stays-on-listed-nodes.md)
- [Withheld changes expired before they were deliverable](bugs/feed/withheld-changes-expire.md)
- [A withheld commit exhausted the consumer's heap](bugs/feed/withheld-commit-exhausts-consumer-heap.md)

### Loans

- [The acquires of abandoned calls filled two kinds of heap](bugs/loans/abandoned-acquires-fill-heap.md)
- [Abandoned or starving calls blocked loans between healthy shards](bugs/loans/abandoned-and-starving-waiters.md)
- [The abandonment of a spare shard lost an acknowledged charge](bugs/loans/abandonment-before-committed-return.md)
- [Each aborted move leaves a copy of the range's request results on the destination](bugs/loans/aborted-moves-multiply-results.md)
- [An acknowledgement covered returns that were never applied](bugs/loans/acknowledged-unapplied-returns.md)
- [A call whose borrowed key was a scheduled call's ID never committed](bugs/loans/call-id-key-never-commits.md)
- [A call starved if the key of a borrowed row changed between executions](bugs/loans/changing-row-keys.md)
- [Calls with a key from the system clock locked their partition in turn](bugs/loans/clock-key-calls-lock-partition-in-turn.md)
- [A deposed leader reported a lost move](bugs/loans/deposed-leader-reports-lost-move.md)
- [One shard's outage blocked the loans of a healthy owner](bugs/loans/earlier-waiters-block-healthy-owner.md)
- [The calls for a failed shard disabled the partition lock](bugs/loans/failed-owner-disables-partition-lock.md)
- [The outages of two borrowers stopped a third one's calls for 3.2 s](bugs/loans/gap-after-two-outages.md)
- [Calls that borrowed large rows ended each leader in turn](bugs/loans/grants-exhaust-heap.md)
- [An owner with a full disk kept logging the records of open loans](bugs/loans/loan-records-use-reserve-of-full-disk.md)
- [Large loans were retransmitted until their calls timed out](bugs/loans/loan-retransmission-storm.md)
- [Writes to borrowed rows took their owner far beyond its row memory](bugs/loans/loans-exceed-row-memory.md)
- [Writes through loans filled their owner's disks](bugs/loans/loans-fill-owner-disks.md)
- [A mass refund is slower than in release 0.4.0](bugs/loans/mass-refund-is-slower.md)
- [With slow commits, a move pauses its range repeatedly and does not end](bugs/loans/move-freeze-timeout-too-short.md)
- [A range move does not end while over 256 KiB of its changes are in flight](bugs/loans/move-never-freezes-at-high-write-rate.md)
- [Loans never went through the followers of an isolated shard](bugs/loans/no-route-through-reserved-followers.md)
- [A large outbox ended every later leader of its shard](bugs/loans/outbox-crash-loop.md)
- [One partition's lock stopped the scheduled calls of others](bugs/loans/partition-lock-delays-other-partitions.md)
- [The partition lock starved late scheduled calls](bugs/loans/partition-lock-starves-late-scheduled-calls.md)
- [A stream of calls with a random key kept the partition lock held](bugs/loans/random-key-calls-hold-partition-lock.md)
- [A row was lent to an abandoned shard, and never returned](bugs/loans/row-lent-to-abandoned-shard.md)
- [A saturated leader delays other shards' calls](bugs/loans/saturated-leader-delays-other-shards.md)
- [A scan returned, or failed on, a lent row whose deletion was acknowledged](bugs/loans/scan-uses-outdated-lent-row.md)
- [A backlog of slow scheduled calls took the whole executor](bugs/loans/scheduled-backlog-takes-the-executor.md)
- [A client's scheduled call waited behind a backlog](bugs/loans/scheduled-call-waits-behind-backlog.md)
- [Scheduled calls took a row's owner past its memory](bugs/loans/scheduled-calls-exceed-row-memory.md)
- [Scheduled calls ignored the partition lock](bugs/loans/scheduled-calls-ignore-partition-lock.md)
- [An unavailable shard stopped scheduled transfers between two others](bugs/loans/sets-of-shards-have-one-share.md)
- [Slow retries delayed other scheduled calls](bugs/loans/slow-retries-delay-scheduled-calls.md)
- [A call with a slower owner timed out beside calls with a fast one](bugs/loans/slower-owner-starves-behind-fast-calls.md)
- [A stream of clients' scheduled calls waited behind a backlog](bugs/loans/stream-of-client-calls-waits-behind-backlog.md)
- [An unavailable wallet stopped all scheduled calls of a shard](bugs/loans/unavailable-wallet-stops-scheduled-calls.md)

### Memory

- [Closing many watches of one read blocked the Java client](bugs/memory/closing-watches-blocks-client.md)
- [The default limits exceeded a machine of 5 to 8 GiB](bugs/memory/default-limits-exceed-machine.md)
- [Scattered deletions of small rows freed no row memory](bugs/memory/deletions-free-no-row-memory.md)
- [Encoders checked their limits only afterwards](bugs/memory/encoding-ignores-limits.md)
- [One `exportPartitions` ended two of three nodes](bugs/memory/export-exhausts-heap.md)
- [Forked tasks leaked thread budgets](bugs/memory/forked-streams-leak-thread-budgets.md)
- [Gaps between rows of over 8 KiB were not compacted](bugs/memory/gaps-between-large-rows.md)
- [Generated streams were judged by their type, not their size](bugs/memory/generated-stream-sizes.md)
- [Growing rows stopped all writes at 80% of `rowMemoryBytes`](bugs/memory/growing-rows-stop-writes.md)
- [Isolating a partition that does not fit twice makes every shard refuse inserts](bugs/memory/isolate-exhausts-row-memory.md)
- [Large batches created gaps faster than compaction freed them](bugs/memory/large-batches-exceed-compaction-rate.md)
- [Queues and caches were bounded for each replica, and not for the node](bugs/memory/limits-for-each-replica.md)
- [Thousands of clients that read seat maps exhausted a relay's heap](bugs/memory/reply-buffers-exhaust-heap.md)
- [Any token could send the large bodies of a restore](bugs/memory/restore-bodies-need-no-scope.md)
- [Rows took twice `rowMemoryBytes`](bugs/memory/rows-exceed-row-memory.md)
- [A cache in a static field halted the node](bugs/memory/static-data-halts-node.md)
- [A swallowed OutOfMemoryError lost acknowledged transactions](bugs/memory/swallowed-out-of-memory-error.md)
- [HTTP requests held more than they were charged](bugs/memory/uncharged-http-requests.md)
- [One large deletion ended every leader](bugs/memory/undo-log-exhausts-heap.md)
- [Unread pages of the change feed ignored the limit of unsent replies](bugs/memory/unread-feed-pages.md)
- [Unread replies of many connections exceed a node's memory](bugs/memory/unread-replies-exceed-node-memory.md)
- [Waiting batches made a node refuse calls to healthy shards](bugs/memory/waiting-batches-refuse-other-calls.md)
- [A waiting call kept its decoded arguments and its version](bugs/memory/waiting-call-keeps-arguments.md)
- [Watches exhausted the heap](bugs/memory/watches-exhaust-heap.md)

### Network

- [After `connectToPartition`, bulk calls with the admin token were denied](bugs/network/bulk-call-uses-relay.md)
- [Busy followers ended a client's indirect route](bugs/network/busy-followers-decline-indirect-route.md)
- [`restartSafe` missed a cut between two followers](bugs/network/cut-between-followers.md)
- [A follower that was cut from its leader stayed behind](bugs/network/cut-follower-stays-behind.md)
- [Behind a TCP proxy, a dead connection between nodes was never replaced](bugs/network/dead-connection-behind-proxy.md)
- [Deferred acknowledgements counted as response times](bugs/network/deferred-acknowledgements-inflate-timeouts.md)
- [The Java client's detour took 1.3 s on any real link](bugs/network/detour-after-partial-frame.md)
- [A client repeated waiting calls through a follower although the leader answered](bugs/network/detour-repeats-parked-calls.md)
- [The Java client's detours wasted a very slow link](bugs/network/detour-wastes-slow-link.md)
- [Detours through the grid lost frames after an overload, and after the loss of adjacent nodes](bugs/network/detours-lose-frames.md)
- [An export returned wrong rows after a failed detour](bugs/network/export-after-failed-detour.md)
- [Exports and bulk calls timed out if their client could not reach the leader](bugs/network/export-has-no-detour.md)
- [An automatic isolation changed the relays of a sale](bugs/network/isolation-changes-relays.md)
- [A client that was cut off from over 16 leaders took no detour](bugs/network/no-detour-for-many-shards.md)
- [Commands and a memory limit kept an outdated list of nodes](bugs/network/outdated-node-list.md)
- [A move or an answer sent a frame above the limit](bugs/network/oversized-frames.md)
- [A relay that paused repeatedly was kept](bugs/network/pausing-relay-is-kept.md)
- [A reachable node was not reached](bugs/network/reachable-node-not-reached.md)
- [A relay that had missed a deploy kept its clients](bugs/network/relay-without-function-keeps-clients.md)
- [The relays of a popular event all forwarded through the same lost node](bugs/network/relays-of-one-row-share-a-lost-hop.md)
- [Several shards that saturated one slow link held elections](bugs/network/shards-share-slow-link.md)
- [Single calls took over a second after the loss of adjacent nodes](bugs/network/slow-calls-after-adjacent-nodes-are-lost.md)
- [A slow link or disk caused elections and transfers without end](bugs/network/slow-link-causes-elections.md)
- [On a slow link, the Java client completed no call](bugs/network/slow-link-livelock.md)
- [Slow peers made frames for healthy peers drop](bugs/network/slow-peers-fill-send-pool.md)
- [Repairs and takeovers waited too long beside cut links](bugs/network/slow-reaction-to-cut-links.md)
- [A repair alternated between two nodes that its leader could not reach](bugs/network/unreachable-learners-alternate.md)
- [Unsent frames had no limit for the node](bugs/network/unsent-peer-frames.md)

### Operations

- [`status --check` passed although a shard lacked acknowledged commits](bugs/operations/check-ignores-missing-commits.md)
- [One faulty entry of the cluster file failed commands and Java clients](bugs/operations/commands-fail-through-first-node.md)
- [Commands that accepted the impossible, or named a false cause](bugs/operations/commands-mislead.md)
- [Commands reached only the first address of a host name](bugs/operations/commands-use-first-address.md)
- [Commands failed when they were repeated or ran at once](bugs/operations/concurrent-commands.md)
- [The console showed stale rows, ambiguous numbers and traffic that it had not measured](bugs/operations/console-misleads.md)
- [The console stayed healthy while its node was paused](bugs/operations/console-misses-own-pause.md)
- [The console omitted the directory](bugs/operations/console-omits-directory.md)
- [The console showed unknown figures as 0, and cut off digits](bugs/operations/console-unknown-figures.md)
- [The application token could read and write the directory](bugs/operations/directory-access.md)
- [Equally busy nodes reported unequal loads](bugs/operations/equal-nodes-report-unequal-loads.md)
- [`export` wrote what an overridden accessor returns](bugs/operations/export-calls-accessors.md)
- [`export` advised an option that failed](bugs/operations/export-of-removed-table.md)
- [`reset-expiry-floor` failed while a shard changed its leader](bugs/operations/floor-reset-fails-during-handover.md)
- [A nearly full cluster could neither grow nor shrink](bugs/operations/full-cluster-cannot-be-resized.md)
- [The verdict was `HEALTHY` while no write could succeed](bugs/operations/healthy-without-progress.md)
- [Two failures in a row erased the hot partition](bugs/operations/hot-partition-forgotten.md)
- [A hot partition showed no errors during an overload](bugs/operations/hot-partition-omits-refusals.md)
- [An idle cluster whose disks returned errors was `HEALTHY`](bugs/operations/idle-cluster-with-failing-disks.md)
- [An idle cluster with hung disks was `HEALTHY`](bugs/operations/idle-cluster-with-hung-disks.md)
- [`status` called a restart safe while an idle connection was cut](bugs/operations/idle-cut-called-safe.md)
- [After a rollback, `import` refused its own export, and could not repair a row](bugs/operations/import-after-rollback.md)
- [`import --on-conflict replace` kept a row that differed from the file](bugs/operations/import-keeps-changed-row.md)
- [`import` stored other values for three kinds of cells, and refused three common ones](bugs/operations/import-misreads-cells.md)
- [`import` stored 110 of 1,000 rows, and other values than its file had](bugs/operations/import-misreads-tab-separated-files.md)
- [An import of changed rows exceeded the allocation limit](bugs/operations/import-of-changed-rows-exceeds-limit.md)
- [`import` refused a line that `export` wrote, and failed on large stored rows](bugs/operations/import-refuses-large-rows.md)
- [`import` refused a quoted `"sep=;"` line](bugs/operations/import-refuses-quoted-delimiter-line.md)
- [Two applications trusted rows that an operator had changed](bugs/operations/imported-wallet-and-deleted-address.md)
- [Commands exited with 0 although their output was missing or corrupt](bugs/operations/incomplete-output.md)
- [The parts of an interrupted upload stayed for ever](bugs/operations/interrupted-uploads-never-deleted.md)
- [`isolate` failed while the controller's view was incomplete](bugs/operations/isolate-before-all-reports.md)
- [A kill during the first start left a new shard unavailable](bugs/operations/killed-first-start.md)
- [A Kubernetes rollback stopped two of three nodes](bugs/operations/kubernetes-update-stops-two-nodes.md)
- [A popular event was isolated late, because of its node's reported CPU utilization](bugs/operations/late-automatic-isolation.md)
- [Names of an application collided with those of the metrics](bugs/operations/metric-name-collisions.md)
- [One peer's name resolution ended the original node](bugs/operations/one-refusal-ends-original-node.md)
- [Small faults at the edges of a node](bugs/operations/proxies-launcher-and-console.md)
- [A node was ready while its replicas were rejoining](bugs/operations/ready-before-verification.md)
- [No partition was hot while most of its calls were refused](bugs/operations/refused-partition-not-hot.md)
- [Refuted suspicions about `import`, `delete-partition` and the commands](bugs/operations/refuted-import-suspicions.md)
- [A node that returned after its repair stopped creating replicas](bugs/operations/removal-check-never-ends.md)
- [`remove-node` with two arbiters stopped the directory for good](bugs/operations/removal-with-two-arbiters-destroys-directory.md)
- [The next owner of a removed node's address could end nodes](bugs/operations/removed-address-ends-nodes.md)
- [A repeated `remove-node` failed on a local cluster](bugs/operations/repeated-local-removal.md)
- [`delete-partition` deleted the scheduled calls of another partition with the same hash](bugs/operations/scheduled-calls-of-shared-hash.md)
- [Errors printed secrets, and a caller's text forged log lines](bugs/operations/secrets-and-forged-lines.md)
- [The stopped nodes of an ended isolation could not be removed](bugs/operations/spare-shard-blocks-removal.md)
- [A node with a stalled disk took over 12 s to exit](bugs/operations/stalled-disk-delays-exit.md)
- [A shard with a stalled executor was healthy, and not hot](bugs/operations/stalled-executor-called-healthy.md)
- [A stalled log collector hung every node](bugs/operations/stalled-log.md)
- [`status` asked for more nodes than a shard needed](bugs/operations/status-asks-for-too-many-nodes.md)
- [`status` advised `recover` for a shard that was being created](bugs/operations/status-blames-new-shard.md)
- [`status` was healthy while removed nodes served a shard](bugs/operations/status-is-healthy-on-removed-nodes.md)
- [`status` was healthy while a range had no owner](bugs/operations/status-misses-unowned-range.md)
- [`status` threw a NullPointerException for nodes of the previous release](bugs/operations/status-of-older-release.md)
- [Under load, the takeover after a cut link lost its election](bugs/operations/takeover-loses-under-load.md)
- [A trailing tab let a quote absorb rows of an import](bugs/operations/trailing-tab-disables-quote-check.md)
- [The unit could stop restarting a node, and the critical alert was wrong in both directions](bugs/operations/unit-and-alerts.md)
- [A restart that `status` called safe stopped the shard](bugs/operations/unsafe-restart-called-safe.md)
- [A rolling upgrade and a removal waited for each other](bugs/operations/upgrade-and-removal-wait-for-each-other.md)
- [A node that waited for the first start never noticed its peers](bugs/operations/waiting-node-ignores-later-peers.md)
- [The warm-up stopped its own scratch shard, and waited until its limit](bugs/operations/warm-up-waits-for-stopped-scratch-shard.md)

### Recovery

- [After `recover`, a range that had passed through an abandoned shard had no owner](bugs/recovery/abandoned-shard-leaves-range-unowned.md)
- [A shard that returned after its abandonment blocked `recover`](bugs/recovery/abandoned-shard-returns-after-restore.md)
- [The abandonment of a spare shard lost a partition](bugs/recovery/abandonment-before-committed-activation.md)
- [An abandonment lost a partition during a rolling upgrade](bugs/recovery/abandonment-during-upgrade.md)
- [A replica that was still loading was deleted with the only copy of acknowledged commits](bugs/recovery/closed-replica-deleted-with-commits.md)
- [`recover` omitted lost transaction IDs after fast clocks](bugs/recovery/fast-clocks-hide-lost-ids.md)
- [`recover` reported an intact range as lost](bugs/recovery/intact-range-reported-as-lost.md)
- [A replica of an abandoned shard kept deleted rows](bugs/recovery/kept-replica-retains-deleted-rows.md)
- [`recover` left a shard without a leader](bugs/recovery/leaderless-after-recover.md)
- [A returning replica's commits were overwritten without a report](bugs/recovery/lost-commits-overwritten.md)
- [A node with an outdated cache deleted a shard's last replica](bugs/recovery/outdated-cache-deletes-last-replica.md)
- [`recover` lost commits that a running, removed node had](bugs/recovery/recover-ignores-running-removed-node.md)
- [`recover` lost intact commits if the other survivor was a deposed leader](bugs/recovery/recover-loses-commits-behind-divergent-log.md)
- [`recover` lost intact commits behind a damaged checkpoint](bugs/recovery/recover-loses-log-behind-damaged-checkpoint.md)
- [`recover` lost a partition that was older than the surviving copies](bugs/recovery/recover-loses-moved-range.md)
- [`recover` named no half-applied transaction after a change of leader](bugs/recovery/recover-omits-half-applied-shards.md)
- [`recover` overwrote a replica that was still loading](bugs/recovery/recover-overwrites-loading-replica.md)
- [`recover` skipped a stopped shard that had a demoted replica](bugs/recovery/recover-skips-shard-with-demoted-replica.md)
- [A partition could not be isolated again after a refused `--undo`](bugs/recovery/refused-undo-cannot-be-revoked.md)
- [Copies of removed nodes served a second history without a report](bugs/recovery/removed-copies-unreported.md)
- [A running replica without files blocked the election and `recover`](bugs/recovery/removed-files-block-recovery.md)
- [A restored shard served its old state while `status` was healthy](bugs/recovery/restored-shard-serves.md)
- [First-start markers created an existing shard again](bugs/recovery/shard-founded-again.md)
- [`recover` left two histories although all nodes ran](bugs/recovery/two-histories-on-running-nodes.md)

### Replication

- [A replica without its checkpoint outlived its abandoned shard](bugs/replication/abandoned-replica-without-checkpoint.md)
- [An arbiter that had opened on a full disk refused its checkpoint for ever](bugs/replication/arbiter-refuses-checkpoint.md)
- [Replicas of one node loaded large entries all at once](bugs/replication/catch-up-of-large-entries.md)
- [A hot shard went to a cold replica, or returned to its old leader during the sale](bugs/replication/cold-or-returning-leader.md)
- [Concurrent large deletions exhausted a node's heap](bugs/replication/concurrent-large-deletions.md)
- [The controller never finished in one seed of 600](bugs/replication/controller-never-settles.md)
- [A damaged `durable-end` hid the damage to a sole replica's last commit](bugs/replication/damaged-durable-end-hides-lost-commit.md)
- [Removals and forced recoveries destroyed entries on weak evidence](bugs/replication/deletions-on-weak-evidence.md)
- [An empty follower that was cut from its leader caused no takeover](bugs/replication/empty-cut-follower.md)
- [Consumers of large entries exhausted a node's heap](bugs/replication/feed-of-large-entries.md)
- [After a full restart, a follower without space blocks its shard](bugs/replication/full-follower-blocks-full-restart.md)
- [Large HTTP results cause elections (open)](bugs/replication/large-results-cause-elections.md)
- [Many leaders moved to the same node at once](bugs/replication/leaders-move-as-a-herd.md)
- [Leaders moved to slow nodes, and stayed there](bugs/replication/leaders-move-to-slow-nodes.md)
- [A follower dropped commits that it had acknowledged after asking for its permit](bugs/replication/open-replica-outruns-its-permit.md)
- [`status` blamed the network for an outage that a full disk caused](bugs/replication/outage-hides-full-follower.md)
- [A running outdated replica blocked `recover --destroyed-nodes`](bugs/replication/outdated-vote-cancels-waiver.md)
- [Calls within all limits built entries that nothing could read](bugs/replication/oversized-entries.md)
- [A paused follower exhausted its leaders' heap](bugs/replication/paused-follower-exhausts-heap.md)
- [Candidates discarded their pre-votes before they had a quorum](bugs/replication/pre-votes-expire.md)
- [`prepare-stop` relied on a replica that lagged by seconds](bugs/replication/prepare-stop-relies-on-lagging-replica.md)
- [On full disks, refused calls were logged, and a follower dropped out](bugs/replication/refused-calls-strand-follower.md)
- [Removed replicas stayed for good, and kept their nodes unready](bugs/replication/removed-replicas-never-deleted.md)
- [A repair or a removal never ended](bugs/replication/repair-never-ends.md)
- [A restarted replica won the election, and then replayed its log](bugs/replication/replaying-leader.md)
- [A resumed deletion removed the files of a new replica](bugs/replication/resumed-deletion-removes-a-new-replica.md)
- [A node that changed its role in one version had no replica](bugs/replication/role-change-in-one-version.md)
- [A shorter election timeout could cause an election](bugs/replication/shorter-timeout-causes-election.md)
- [Slow disks blocked the removal of a leader](bugs/replication/slow-disks-block-handover.md)
- [A leader with a slow CPU kept leading](bugs/replication/slow-leader-keeps-leading.md)
- [A replica with a slow disk or link was never promoted](bugs/replication/slow-replica-never-promoted.md)
- [A batch of slow ticketing calls deposed its leader](bugs/replication/slow-round-causes-election.md)
- [A shard's only replica took damage to its last commit for a torn write](bugs/replication/sole-voter-loses-last-group.md)

### Requests

- [A constructor's change of its `byte[]` home was missed](bugs/requests/array-change-is-missed.md)
- [A request with a `byte[]` home could not be cancelled during a pause](bugs/requests/array-request-cannot-be-cancelled.md)
- [A request with a changed `byte[]` home executed twice after a deploy](bugs/requests/array-request-executes-twice.md)
- [A request whose `byte[]` home had no record was reported as cancelled](bugs/requests/array-result-without-home-record.md)
- [A cancelled scheduled call runs after a deploy that changes its home](bugs/requests/cancel-in-new-home-misses-scheduled-call.md)
- [A second execution got the argument list that the first had changed](bugs/requests/changed-argument-list.md)
- [An executed request was reported as cancelled](bugs/requests/changed-array-home.md)
- [Clients changed values silently](bugs/requests/changed-values.md)
- [A constant `String` home counted as computed](bugs/requests/constant-string-home.md)
- [A retry executed twice while an earlier version's constructor timed out](bugs/requests/constructor-timeout-skips-lookup.md)
- [In a large crowd, calls to quiet partitions were refused with the hot one's](bugs/requests/crowd-sheds-quiet-partitions.md)
- [The numbered-seats example released seats under another fan ID](bugs/requests/example-releases-seats-of-another-fan.md)
- [An expired ID waits for the longest retention of any shard](bugs/requests/expired-id-waits-for-longest-retention.md)
- [Valid calls got a final failure from a cache, an estimate, a full heap or a deploy](bugs/requests/failure-depends-on-node.md)
- [A reused request ID with a negated `long` got the first result](bugs/requests/fingerprint-of-negated-word.md)
- [A full disk reordered a partition's scheduled calls](bugs/requests/full-disk-reorders-scheduled-calls.md)
- [`HIGH` calls of an isolated partition wait behind parked calls](bugs/requests/high-priority-calls-wait-behind-parked-calls.md)
- [`HIGH` calls of a large crowd waited for credit and for answers](bugs/requests/high-priority-latency.md)
- [A shard recovered late from an overload of slow `HIGH` calls](bugs/requests/high-priority-overload.md)
- [An `alsoAccesses` selector that threw failed the call](bugs/requests/hint-fails-call.md)
- [An `Error` of an `alsoAccesses` selector failed the call](bugs/requests/hint-selector-error-fails-call.md)
- [A change of a computed home failed valid requests for good](bugs/requests/home-change-fails-recorded-request.md)
- [A deploy that declares a new home partition refuses valid HTTP calls](bugs/requests/home-change-refuses-calls.md)
- [A Java retry of an HTTP call got a conflict](bugs/requests/java-retry-of-http-call-conflicts.md)
- [One large scheduled call made every backup impossible to restore](bugs/requests/large-scheduled-call.md)
- [A scheduled call's first retry could take 60 s](bugs/requests/late-first-retry.md)
- [An HTTP retry of a Java call executed twice after a deploy](bugs/requests/lookup-conflict-executes-twice.md)
- [A missing earlier jar hid the results that other versions could find](bugs/requests/missing-jar-hides-results.md)
- [Release 0.4.0's Java client could not reach a result behind a salted record](bugs/requests/old-client-behind-salted-record.md)
- [Behind a proxy that repeats requests, an applied call ended with NOT_APPLIED](bugs/requests/proxy-retry-not-applied.md)
- [A retry executed twice after a deploy that ended a quarantine](bugs/requests/quarantined-constructor-skips-lookup.md)
- [A deploy that changed a read's home made Java clients time out](bugs/requests/read-home-change.md)
- [A refund set a negative balance to the largest long](bugs/requests/refund-overflows-negative-balance.md)
- [A refund to a deleted wallet was rejected, or made its amounts negative](bugs/requests/refund-to-deleted-wallet.md)
- [The retry of an applied request was reported as not applied](bugs/requests/refusal-stored-in-old-home.md)
- [A refused batch reported the cancellation of a committed write as not applied](bugs/requests/refused-batch-with-cancellation.md)
- [Suspicions about homes and IDs that needed no fix](bugs/requests/refuted-suspicions.md)
- [A request of a function that was removed before the upgrade could not be cancelled](bugs/requests/removed-function-cannot-be-cancelled.md)
- [A reused request ID could get the result of other arguments](bugs/requests/request-fingerprint.md)
- [After a rollback, the withdrawn selectors still ran](bugs/requests/retained-jar-runs-other-selectors.md)
- [A retry executed twice after a deploy that changed its home partition](bugs/requests/retry-after-home-change.md)
- [A retry through another kind of client got REQUEST_ID_CONFLICT](bugs/requests/retry-conflicts-between-clients.md)
- [The documented start of a scan failed if an integer key followed an object key](bugs/requests/scan-from-null-fails.md)
- [`scan` ignored the CPU and allocation limits](bugs/requests/scan-ignores-limits.md)
- [A scan after many writes quarantined its function](bugs/requests/scan-sort-quarantines-function.md)
- [Scheduled calls never ran after a deploy had changed their home](bugs/requests/scheduled-call-stranded-by-home-change.md)
- [A new section name got SECTION_EXISTS](bugs/requests/section-name-collision.md)
- [A section name of 100 characters was refused](bugs/requests/section-name-length.md)
- [One deploy that changed a computed home stored `FUNCTION_FAILED`](bugs/requests/shards-switch-homes-at-different-times.md)
- [A reused request ID with constructed arguments got the first result](bugs/requests/solved-fingerprint.md)
- [A stack overflow in a constructor counted as a refusal of the arguments](bugs/requests/stack-overflow-skips-lookup.md)
- [Old refusals by another cluster failed a Java client's later calls](bugs/requests/stale-refusals.md)
- [A `transferFunds` retry that changed only `home` paid twice](bugs/requests/transfer-home.md)
- [The tutorial's `restockItem` made the stock negative](bugs/requests/tutorial-overflows-stock.md)

### Storage

- [A failed background read stopped a shard with an empty follower](bugs/storage/background-read-stops-shard.md)
- [A result file that returned EIO was never repaired](bugs/storage/bad-sector-never-repaired.md)
- [A follower whose files were removed dropped its rows if a checkpoint was due](bugs/storage/checkpoint-after-removed-files.md)
- [A checkpoint listed a damaged result file, and replaced the intact log](bugs/storage/checkpoint-lists-damaged-result-file.md)
- [A list that changed during its encoding corrupted a row](bugs/storage/concurrent-list-corrupts-row.md)
- [A replica with unreadable or removed files was never rebuilt](bugs/storage/damaged-replica-never-rebuilt.md)
- [A replica deleted its rows after its manifest was deleted](bugs/storage/deleted-manifest.md)
- [A replica that had found its own damage stayed damaged](bugs/storage/detected-damage-never-repaired.md)
- [A full disk and a power loss left a shard without a leader](bugs/storage/discard-blocks-restart.md)
- [A completely full file system prevented the discard of a checkpoint](bugs/storage/discard-marker-needs-space.md)
- [A disk task before the detection of removed files dropped the rows in memory](bugs/storage/disk-task-before-detected-removal.md)
- [Where an erasure bound conflicts with another promise](bugs/storage/erasure-bounds-conflict.md)
- [A failed deletion of a replica was not retried](bugs/storage/failed-deletion-is-not-retried.md)
- [A full disk refused `delete-partition`](bugs/storage/full-disk-refuses-delete-partition.md)
- [A replica could not open on a completely full file system](bugs/storage/full-file-system-closes-replica.md)
- [Accepted settings kept a node from starting](bugs/storage/large-segment.md)
- [Small faults in storage and recovery](bugs/storage/leads-on-disks-and-recovery.md)
- [The log filled a disk for good](bugs/storage/log-fills-disk.md)
- [A log without its checkpoint was deleted with the only copy of a commit](bugs/storage/log-without-checkpoint-deleted.md)
- [A replica without space for two checkpoints stayed behind, or stayed full](bugs/storage/no-space-for-two-checkpoints.md)
- [A brief read fault deleted the retained log](bugs/storage/read-fault-deletes-retained-log.md)
- [A leader's failed read for an empty follower stopped the shard](bugs/storage/read-fault-stops-shard.md)
- [A follower that refused a checkpoint never deleted its expired results](bugs/storage/refused-transfer-gets-no-expiry-floor.md)
- [A rebuilt replica kept its old files without a report](bugs/storage/renamed-files-unreported.md)
- [The replay of a log kept closing a replica on a full file system](bugs/storage/replay-on-full-file-system-closes-replica.md)
- [Restarts and reused log files kept deleted values](bugs/storage/restart-and-reuse-keep-deleted-values.md)
- [Restarts renewed the age of an idle shard's retained log](bugs/storage/restarts-renew-retained-log.md)
- [Result files kept deleted values](bugs/storage/result-files-keep-deleted-values.md)
- [An unreadable follower deleted the second copy of acknowledged writes](bugs/storage/unreadable-replica-deletes-second-copy.md)
- [Unreadable result files kept all others from being purged](bugs/storage/unreadable-result-file-blocks-purge.md)
- [The warm-up filled the real node's disk](bugs/storage/warm-up-fills-disk.md)
- [A wrong checksum on the leader stopped the shard](bugs/storage/wrong-checksum-stops-shard.md)
- [One wrong clock changed how long the log was retained](bugs/storage/wrong-clock-changes-log-retention.md)

### Tests

- [`ArbiterStatusTest` emptied two nodes before its arbiter voted](bugs/tests/arbiter-status-precondition.md)
- [`bench --step audit` could not read a run of b3c411d](bugs/tests/audit-of-first-release.md)
- [The manual contradicted itself](bugs/tests/contradictions-in-manual.md)
- [The simulator blamed a restored disk for the commits of the disk that it had replaced](bugs/tests/copy-check-blames-restored-disk.md)
- [Checks that had been loosened, and fixes without a test](bugs/tests/loosened-checks.md)
- [The simulator compared the placement during a move](bugs/tests/placement-check-during-move.md)
- [The test kit passed what fails in production](bugs/tests/test-kit-answers.md)
- [Tests that had been weakened before release 0.4.0](bugs/tests/tests-that-avoided-their-triggers.md)
- [Three tests failed on a loaded machine](bugs/tests/three-tests-depend-on-timing.md)
- [Failures without an explanation, and tests near their limits](bugs/tests/unexplained-failures.md)
- [Unfinished audits, and a request without a result](bugs/tests/unfinished-audits.md)
