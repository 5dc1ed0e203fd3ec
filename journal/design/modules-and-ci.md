# The module layout, and concurrent test stages

## Problem
At `b781a51f`, CI took 1,880 s on 32 cores, because Maven ran one JVM for each module and the modules form a chain. `server` held the
CLI, local clusters and the warm-up. Every node had the load generator and the simulator on its class path, and three routes with
which any holder of the admin token could stop it.

## Modules
| Choice | Rejected |
|---|---|
| `system-tests` holds every test that runs whole nodes | A test jar of `server` for `cli`: the launcher builds with `-Dmaven.test.skip`, which produces no test jar |
| `lib` keeps all jars, and a node's class path omits two | `lib/tools`: programs that take the test kit from `lib/*` would break |
| A disabled fault route answers 403 and names `faultInjection` | No route: a 404 names no cause |

A node still starts through `cli`, whose `server` command parses its options. `MemoryFileSystem` and `ManualDisk` are still in `storage`, because
the tests of modules below `testkit` use them.

## Stages
`scripts/test` builds once. Each stage is then its own Maven process, which skips compilation and names its module's classes, so no stage
waits for another module's tests. The lint compiles into `target/lint`. A queue of single classes under JUnit's console launcher would pack better, but
needs a second copy of Surefire's options; it was not built. No test was removed or changed for this: the first run had the
3,695 Java tests of `b781a51f` and two new ones.

Two things needed care:
- **Ports.** A search found free ports, but did not hold them, so a concurrent cluster could take those of a stopped node. A search now binds UDP
  sockets to the same numbers until its process exits. That needs no lock file, no cleanup and no root.
- **The warm-up's tests failed twice**, in two different methods. Its threads have the lowest priority and a stop timeout of 5 s, and the load average was
  about 50. Starting that stage last was not enough. It now runs alone, for about 30 s.

| Commit | Seconds | Java tests | Result |
|---|---|---|---|
| `b781a51f` | 1,880 | 3,695 | Passed |
| `e27253c9` | 441 | 3,697 | One warm-up test failed |
| `7894e87a` | 380 | 4,260 | One warm-up test failed, as did the lint and three tests of unfinished changes |
| `121e1b8f` | 408 | 4,321 | Passed |

The last three shared the machine with other work. The longest class is `SimulationTest`, with 184 s. The stages have not run on a two-core machine.
