# HTTP requests evaded admission, or got no timely response

**Found by** independent testing of the clients and a check against the RFCs, both by a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `/v1/%66unctions/f` evaded `maxClientConnections` and a node's stop | Admission read the raw URI | It uses the router's decoded path | `HttpAdmissionTest` |
| A request that began just before the idle timeout got no response | The timeout ran from the last response | It restarts at a request's first byte | `HttpPipelineTest` |
| After a deploy, a response could take over 10 s | Each lookup in another version had its own timeout | `ResponseDeadline` covers all steps | `FunctionRoutesTest` |
| `If-Match` was ignored | No resource has an entity tag | 412, except for `*` | `HttpPipelineTest` |
| `Transfer-Encoding: , chunked` was refused | The list was compared as text | Empty elements are ignored | `HttpPipelineTest` |
| A half-close dropped the response | Netty closes at the end of input | The connection closes after its last response | `HalfCloseTest` |

**Cost.** A slow sender can hold a connection for two timeouts instead of one. The path is decoded twice.

**Failed attempt.** After the end of input, Netty's epoll transport removes the socket from its epoll set, and a later
`setAutoRead(true)` failed with `ENOENT`, which lost pipelined responses. The handler now avoids that call. Waiting for writability
failed in the same way and truncated large responses, so `HalfCloseFlusher` registers such a socket again before each flush
(`HalfCloseLargeResponseTest`).
