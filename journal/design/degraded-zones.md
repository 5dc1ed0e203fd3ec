# A zone that loses packets or fails repeatedly

## Problem

TCP hides packet loss from elections, so leaders stay in such a zone. On six local nodes with 3,000 purchases/s, dropping 5% of the packets to and
from the hot leader's zone raised the purchases' p99 from 73 ms to 297 in the first 10 s, and to 400 in the next 15. With 1% it was 133 and 54. Each ran once.

## Options

| Option | Verdict |
|---|---|
| Each node judges its own retransmissions | Not built. Stalls cause retransmissions too, so all nodes could decline to lead and relay at once. |
| **The controller compares zones** | At most one zone is avoided, and only while two others run. |

A node reports the kernel's retransmissions per 1,000 writes to each zone. A path's figure is the sum of the median nodes of both directions. A zone
is avoided if all its paths reach 6, and three times every other path; or at its second outage in ten minutes. The result is a setting, so relays follow from the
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

## What remains

The thresholds are reasoned, not calibrated on real machines. The controller does not see an outage of under 4 s.
