# A zone that loses packets or fails repeatedly

## Problem

TCP hides packet loss from elections, so leaders stay in such a zone. On six local nodes with 3,000 purchases/s, dropping 5% of the packets to and
from the hot leader's zone raised the purchases' p99 from 73 ms to 297 in the first 10 s, and to 400 in the next 15. With 1% it was 133 and 54. Each ran once.

## Options

| Option | Verdict |
|---|---|
| Each node judges its own retransmissions | Not built. Stalls cause retransmissions too, so all nodes could decline to lead and relay at once. |
| **The controller compares zones** | At most one zone is avoided, and only while two others run. |

A node reports the kernel's lost segments per 1,000 to each zone. A path's figure is the sum of the median nodes of both directions. A zone
is avoided if all its paths reach 6, and three times every other path, for 20 s in which most of its nodes are live and at most 75% busy; or at its second outage in ten minutes. The result is a setting, so relays follow from the
directory as before, and leaders leave as they do from a full disk. It lasts five minutes beyond the last fault, which prevents flapping.

**What failed.** The first version counted outages in the controller's memory. If the failing zone had the directory's preferred leader, each
outage and each return replaced the controller, so no outage was ever the second. The last one is now a setting too.

## Results

The same six nodes, one run each, on cores that other tests shared. At both rates the right zone was avoided, and the audit passed.

| Loss | Purchases' p99 before, ms | First 10 s | Next 15 s |
|---|---|---|---|
| 1% | 180 | 133 | 109 |
| 5% | 199 | 489 | 400 |

**These runs show no gain in latency.** Their baselines were over twice the earlier ones, and why the p99 stayed at 400 ms at 5% is unknown.

## Healthy zones were avoided

In the [first real tour](../measurements/tour-day.md), a zone was avoided 6 s after its restart, and that happened twice on a starved loopback. The mistake
keeps all leaders in two zones for five minutes. The rule had four faults:

| Fault | Now |
|---|---|
| A stalled receiver causes retransmissions without any loss. | Those that the receiver reports as duplicates (`tcpi_dsack_dups`) are subtracted. |
| The denominator counted writes, and one write of a catch-up has many segments. | It counts segments. |
| One sample sufficed, also of the segments to a zone that was down. | The loss must last for `repairDelayMs`, while most of the zone's nodes are live. |
| A starting machine may really drop packets. | Nodes that are over 75% busy do not count as evidence. |

Six local nodes ran `churn` once, and `ss` gave the sums of their sockets:

| Condition | Segments | Retransmissions | Reported as duplicates |
|---|---|---|---|
| No loss, with 18 busy loops on the six cores for the last 12 s | 70,666 | 14 | 14 |
| Then 1% of one zone's packets dropped, for 45 s | 327,331 | 1,467 | 12 |

The right zone was avoided after 24 s. Which of the four faults caused the real incident is unknown, because its sockets' counters were not kept. The price is
that a lossy zone keeps its leaders 20 s longer, and for as long as it is saturated. The tests that expected avoidance after 1 and 10 s of loss now apply it for 21 and 30.

## What remains

The thresholds are reasoned, not calibrated on real machines. The controller does not see an outage of under 4 s.
