# Evicting written files from the page cache

## Problem
The first `churn` on a fresh virtual machine had twice the median of the next two, and 27 s of steal time in 15 s. Such runs had been
blamed on other tenants. [Timers](../measurements/one-machine-tail.md) showed that each step that touches new memory was slow: mapping 2 MiB
took 8.2 ms of CPU time instead of 0.2. The inferred cause is a fault on the host at the first use of each guest page. On a real hot
leader, allocating cache pages was half of the background disk thread's time. Logs and result files are written once, and only grow that cache.

## Options
A C program alternated the variants, in two runs on memory that the host had already mapped. Cells are us of CPU time, with the sync.

| Variant | Append 512 KiB | Overwrite 4 KiB | Overwrite 160 KiB |
|---|---|---|---|
| Buffered | 338; 338 | 106; 134 | 154; 156 |
| `POSIX_FADV_DONTNEED` after every sync | 427; 428 | 137; 163 | 222; 221 |
| `O_DIRECT` | 176; 183 | 98; 123 | 127; 122 |

Direct I/O is the cheapest. But a file system can refuse it, and the change feed would read every new entry from the disk. So the advice
is given **once per file**: for a result file after its spill, and for a segment when its successor ends. Checkpoints stay cached.

## Result
Each column is one run, the first on its machine. The second also has the other changes between 843ca04e and 880df340, and the trial
changes of the trace. Mapping memory is the control: it stayed slow, so that machine was as fresh.

| | Before | After |
|---|---|---|
| CPU time to prewrite 512 KiB, ms (0.4 on a used machine) | 2.5 | 0.7 |
| CPU time of a spill, ms (8) | 19.1 | 10.4 |
| CPU time to map 2 MiB, ms (0.2) | 8.2 | 6.7 |
| Steal time, cores | 1.8 | 0.05 |
| Paid p50; p99, ms | 17.1; 53 | 8.3; 31 |

Evicting a segment takes 1.2 to 1.4 ms. A restart now reads its log and results from the disk, as does the first retry of an old
request. Neither cost was measured.
