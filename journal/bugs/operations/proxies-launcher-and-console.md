# Small faults at the edges of a node

Independent testing by a model found these.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Clients that read 150 kB/s got truncated responses | Linux reports a socket as writable once a third of its 4 MiB buffer is free, so the node saw no progress for 2 s | The stall check also reads the time of the last sent data from `TCP_INFO`. `TCP_NOTSENT_LOWAT` or a smaller buffer would change every connection's writes; this runs only for a stalled one. | `SlowReaderTest` |
| `-Xlog` options were discarded | The launcher's `-Xlog:disable` followed them | It turns off only the standard output, and comes first | `LauncherTest` |
| At a host's second address, `Host` was the IP address | `HttpURLConnection` takes it from the URL | The command sets the header | `HostAddressesTest` |
| `db1.example.` and `2130706433` passed `init`, and failed TLS | Clients remove the dot, and take the number for an address | The certificate has no dot, and `init` refuses the number. Upper case, a leading digit, leading zeros and three forms of IPv6 already worked. | `CertificateNamesTest` |
| HAProxy's probe got 405, `/metrics` was uncompressed, and `"requestId": null` refused a batch | Not implemented | Implemented | `HttpCompatibilityTest` |
| The Java client ignored `adminToken` for bulk functions | A connection has one token | Bulk calls get their own connections, as exports do | `AccessTest` |
| "Failed call" named no error, and a history load printed it each second | It was logged before the error was known. A bulk function divides its work by `TOO_LARGE`. | It is logged with the error, except for that one | `operations.test.ts` |
| The console hid the directory's shard, cleared selections, and showed a state only by color | It replaced all elements at each update, and read only the data shards | See [the manual](../../../docs/operate/monitor.md#the-console) | `console.test.ts` |
