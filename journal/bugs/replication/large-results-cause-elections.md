# Large HTTP results cause elections (open)

**Found by** independent testing of the clients, by a model.

**Symptom.** Readers fetched a list of 150,000 records, which is 11 MB of JSON, from one of three nodes on four cores. Formatting
one result takes about 45 ms of CPU time. The replicas' loops waited for a CPU for under a tenth of the time in the default runs.

| Node | Elections with 1, 16 and 200 readers | Longest collection |
|---|---|---|
| Default, two loops; two runs | 0, 6, 3 and 0, 4, 4 | 223 ms in the second run |
| `-Xms1g`, two loops | 0, 0, 0 | 79 ms |
| `-Xms1g`, one loop | 0, 1, 0 | 110 ms, but under 10 ms around the election |

**Causes.**

1. Responses survive a young collection, so the heap grows from 512 MiB to 1 GiB in steps of about 50 MB. Each step touches its
   new pages within the pause, which took 0.1 to 0.2 s of system time on the virtual machine of these runs. The node lost
   its leadership at the pauses of about 200 ms. They end when the heap has its full size.
2. A front end formats a result in the callback of its reply, and does not yield between replies. From two loops on, that loop
   runs no replica. With one loop, which is the default on one core, it delays the heartbeats.

**Fix of the second.** `ResultFormatter` formats results above 64 KiB on a thread of their own. Formatting in the callback had kept the node from reading
replies faster than it formats them, so beyond 32 MiB of waiting results it answers `OVERLOADED`, as it does for unread responses. The runs above were not repeated.

**The first is open.** `-Xms1g` removes it, but adds 512 MiB of resident memory to every node, so that a node would need over 1 GiB besides its rows.

**Tests.** `LargeResultTest` has one for each cause. They check the causes, not the elections.

`-Xms1g` as the default was measured and not adopted. An idle JVM then has 1,077 MiB instead of 563, and its start took 0.15 and 1.4 s instead of 0.1.
A node that sets only a lower `-Xmx` would no longer start.
