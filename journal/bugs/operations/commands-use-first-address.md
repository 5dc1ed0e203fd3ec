# Commands reached only the first address of a host name

**Found by** independent testing of the fix for nodes with several addresses, by a model.

**Symptom.** If the first address of each name refused connections, the cluster served, but `status`, `call` and `backup` failed.

**Cause.** `NodeHttpClient` uses `HttpURLConnection`, which connects to the first address only. So did the nodes' requests for jars.

**Fix.** `HttpConnector` tries each address before any byte of the request is sent, starting with the one that last worked. For
a later address the URL has the IP address, and `NamedHostSocketFactory` makes TLS verify the host name.

**Cost.** An address that drops packets delays a client's first request to that node by 2 s. A request to a later address has
the IP address in its `Host` header, which `HttpURLConnection` does not let a caller set.

**Test.** `HostAddressesTest`.
