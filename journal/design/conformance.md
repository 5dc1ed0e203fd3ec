# Checking the code against what it relies on

The code was read against its sources twice, both times by a model. The first pass took most HTTP rules from memory. The
second took them from the texts, and found four more mismatches.

## Sources

| Subject | Text | What was read |
|---|---|---|
| HTTP | RFC 9110 and 9112, in the working group's final XML before publication (`httpwg/http-core`, `auth48/`) | Each MUST and SHOULD sentence that names a server, sender or recipient, except RFC 9110's 7.6 to 7.8, 8.8, 9.3.4 to 9.3.8, 12, 14, 15.3.7, 15.4, 16 and 17 (proxies, validators, other methods, negotiation, ranges, redirects, registries, security advice) |
| UUIDs | RFC 9562's last draft (`ietf-wg-uuidrev/rfc4122bis`, May 2024), not the published text | Format, version 7, unguessability, security |
| Netty 4.2.21, the version in use | Source jars of `netty-codec-http` and `netty-transport` | `HttpObjectDecoder`, `HttpUtil`, `ChannelOutboundBuffer` |
| The rest of Netty | The repository before 4.2.8, since no source jar of 4.2.21 could be downloaded | `SslHandler`, `ByteToMessageDecoder`, `MessageToByteEncoder`, `MessageAggregator`, the OpenSSL engine; epoll in the first pass only |
| JDK 25 | `src.zip` | `FileChannelImpl`, `UnixFileSystem`, `HttpURLConnection`, `HttpClient` and `HttpsClient` of `sun.net.www` |
| Linux | The manual pages fsync(2) and rename(2) | |

RFC 6585's statuses 429 and 431, RFC 3986's host grammar and the `Idempotency-Key` draft are still from memory.

## Fixed mismatches

| Rule | Source | What the code did | Test |
|---|---|---|---|
| A response has a `Date` | 9110 6.6.1 | Omitted it | `HttpPipelineTest` |
| `HEAD` works wherever `GET` does | 9110 9.1 | 405, so a load balancer's `HEAD /health` failed | the same |
| A target can be an absolute URL | 9112 3.2.2 | 404 | the same |
| Second pass: that URL has a host and no user information | 9110 4.2 | Served `http://:1/`, `http://user@node/` and `ftp://node/` | the same |
| A missing or repeated `Host` gets 400 | 9112 3.2 | Executed the request | the same |
| Second pass: so does an invalid one | 9112 3.2 | Executed the request | the same |
| An unknown transfer coding is refused | 9112 6.1 | Ignored `gzip` in `gzip, chunked` | the same |
| A server claims only a version that it implements | 9110 6.2 | Echoed `HTTP/2.0` and `HTTP/1.2` | the same |
| Second pass: and the highest of those | 9110 6.2 | Answered HTTP/1.0 as `HTTP/1.0` | the same |
| A long target gets 414, and long headers a 4xx | 9112 3; 9110 5.4 | 413 for both; now 414 and 431 | the same |
| TLS ends with `close_notify` | 9112 9.8 | Shut down the socket beneath `SslHandler` | `TlsTest` |
| A cluster file with `caCertificate` requires TLS | clients.md | The CLI sent the admin token to an `http:` URL | the same |
| A PEM file can hold several authorities | Netty's behavior | The CLI trusted the first, and Netty all | the same |
| An outcome covers all attempts | clients.md | `hotshard call` printed `NOT_APPLIED` after an unanswered attempt on another node | `CommandLineTest` |
| Second pass: `HttpURLConnection` repeats a POST whose connection closes, unless it streams the body | `HttpClient.parseHTTP` | **The same wrong outcome on one node**, since the command never saw the first attempt. It now streams. | the same |
| Content is synced before a rename, and the directory after | fsync(2) | `cluster.json` had neither sync | `ConfigurationSyncTest` observes the syncs |
| A new file or directory is durable once its parent is synced | fsync(2) | `init` and `add-node` synced neither the jar, the first-start marker nor a new directory's parent | None, as above |
| A UUID's random bits are unlikely to collide | 9562 6.9 | `RequestId.generate` was seeded from the clocks | None |

## As required

- **Files.** The log syncs a new segment's directory entry before it writes to it. The vote, the manifest and the agent's
  state sync the content, rename, and sync the directory. `force(false)` is fdatasync, which persists a changed size. A
  failed sync stops the replica, and recovery rewrites the last group instead of syncing it again. Recovery syncs the
  directory, because a process crash can leave a visible rename that is not durable.
- **`FileChannel`.** Reads and writes loop until complete. An interrupt closes a channel, and nothing interrupts a
  replica's disk threads. `ATOMIC_MOVE` is one `rename`, and `force` repeats a call that a signal interrupted.
- **Netty's buffers and backpressure.** The frame codec extends classes that release their buffers on every path. With
  `autoRead` off, the decoder and `SslHandler` read on only until they have one message; on the HTTP port, `ReadGate` stops
  that too. Bytes that wait in `SslHandler` count toward the water mark. epoll is always level-triggered, so one read per
  iteration loses no event.
- **Framing** (9112 2.2, 5, 6 and 7.1). Refused: `Content-Length` with `Transfer-Encoding`, conflicting or overflowing
  lengths, a final coding other than `chunked`, a coding in HTTP/1.0, a space before a colon or before the first header,
  and CR or NUL in a value. Accepted: a leading empty line, folded values and chunk extensions. A trailer is never taken
  for a header, and HTTP/1.0 gets no 100 Continue. Netty does all this, and `HttpPipelineTest` has a case for each.
- **Responses.** They keep the order of pipelined requests (9112 9.3.2), nothing runs after `Connection: close` (9.6), 401
  has `WWW-Authenticate` and 405 has `Allow` (9110 15.5).
- **Certificates.** Both Netty clients pass the configured host with the `HTTPS` algorithm, which the OpenSSL engine honors,
  and `HttpsClient` sets it by itself. The clients trust only the cluster's authority. That has a path length of 0, and a
  node's certificate can only authenticate a server. Node.js's source was not read; in one run, the TypeScript
  client refused a node under a host name that its certificate lacked.
- **UUIDv7.** Java and TypeScript set the version and variant bits, and accept either case.

## Known deviations

- `derive` fills the random bits of a UUIDv7 with a hash. An ID grants nothing without the token.
- An unknown method gets 404 or 405, and an unknown coding 400, where the RFCs recommend 501 (9110 9.1; 9112 6.1).
- Against a MUST: preconditions other than `If-Match` are ignored (9110 13), since no resource has a validator.
  An `https:` target is served on a plaintext port (7.4).
- After a client's half-close, a response that exceeds the socket's buffer is truncated (9112 9.6).

## Expiring certificates

All certificates last ten years. With expired ones, no client or peer connects, and nothing could issue new ones for
existing nodes. `renew-certificates` signs the authority again with the same name and key, so old and new files can be mixed
during a rolling restart. Two options were only reasoned about: a new key needs a bundle of both authorities on every
client first, and so two rounds of restarts; a validity without end can be refused by a later client policy.

`CertificateRenewalTest` covers a rolling renewal and one after the expiry. On three local processes, curl and the
TypeScript client with the old authority reached renewed nodes, and curl with the new one reached an old node.

## Files that users write

Cluster, node and workload files were rewritten in 19, 33 and 24 ways, such as with numbers as text, comments and
trailing commas. Each gave the same values or an error with the key or the line. The TypeScript client names no line.
