# Auditing the tour day on its generators

## Problem

Three minutes of `tour` record about 180 million hot calls and 19 million background calls. At 80 bytes each they are 16 GB, and the
audit needed about 150 bytes and 5 s per million on one coordinator. That is 30 GB and 17 minutes, while 300 servers wait.

## Options

| Option | Why not |
|---|---|
| Audit a sample of the fans and events | A lost sale is a single call. Every write must be checked. |
| Each generator audits its own calls | A seat is sold twice by two generators, and all generators charge one wallet. |
| Give each generator its own fans | The load would change with the audit, and the seats would still need an exchange. |
| Reduce each order to one record at its source, and exchange those | It halves the hottest auditor's input, but needs a second record type and a second version of each check. |
| Divide the hottest event by rows | `SOLD_OUT` is a claim about all rows at one instant, so its check would be weaker. |
| **Exchange whole calls, and give the existing checks a scope** | Chosen. Only this one was built. |

## Design

- `AuditAssignment` gives each event, and each of 1,024 hash groups of fans, to the generator with the fewest expected calls.
- `CallRouter` sends a call to its event's auditor and to its fans' auditors. A refund credits the payer, who after a transfer is not the
  caller. So all calls on a transferred order go to the auditors of all its owners. They all come from one generator thread, so the
  router needs only its own history.
- A fan's auditor has only a part of each event, so only the event's auditor reports a result that refers to a missing call.
- Each generator retries a sample of its own writes first. The exchange ends only when all have done so, so it is also the barrier before
  the exports.
- The generators exchange calls directly. Through the coordinator, 32 GB would take over a minute at the 340 to 550 MB/s that one machine receives.
- A scenario audits such a run at once, because its generators end with it. So the audit does not cover the faults of later runs, and
  the other scenarios keep the coordinator's audit.

## Planted faults

Every case of `AuditTest` runs with 1, 2, 3 and 32 auditors, which must find the same violations with the same counts. With 32, the event and
each fan have different auditors. The cases include a lost order, a seat sold twice whose orders are both refunded, and a wallet that is
charged twice. `BenchCommandTest` runs three generators against a cluster, and takes one cent from a wallet behind them.

Three nodes also ran a ticketing jar that was patched to misbehave for one of 2,000 fans. Three generator processes sent about 32,000 calls.

| Patch | Finding |
|---|---|
| None | Passed |
| The fan's refunds delete the order's row | `LOST_ORDER`, 13 times |
| The fan's purchases leave their seats free, and its refunds skip them, so the final tables are right | `SEAT_TAKEN_TWICE`, once |
| The fan's purchases charge twice | `WRONG_BALANCE`, once |

## Cost

A synthetic history had the rates of three minutes of `tour` (180 million calls; three quarters of the attempts paid and refunded; no
background), and was routed for 32 generators. One auditor ran at a time on four shared cores, once. Exports are not included.

| Auditor | Calls | Checking the answers | Peak memory |
|---|---|---|---|
| Of the hottest event | 37.8 million | 81 s, or 2.1 us per call | 6.1 GiB, or 174 bytes per call |
| Of small events and of fans | 9.3 million | 19 s, or 2.0 us per call | 1.5 GiB |

The hottest event's auditor sets the duration. Its 15 million orders are one partition, whose pages are exported one after another, and
that was not measured at this size. On real machines, six generators with two cores audited 90 s at 80,000 attempts/s in 14.2 s, exports
included. The hottest event of the tour day has 16 times as many calls, which suggests two to four minutes.
