# A node that had missed a deploy omitted appended result fields

**Found** by a model's independent test of the clients.

**How it showed.** A node was paused during a deploy that appended a result field. It then returned `OK` without that field, and its watches kept the truncated result.

**Cause.** If no known version declared all bytes of a result, `FrontEndSchemas` formatted the part that it knew. A watch formats an unchanged result only once.

**Fix.** The node answers `UNAVAILABLE`, as for an unknown constant. A watch's stream then ends, and the client reconnects.

**Cost.** Such calls fail on that node until it has loaded the version.

**Test.** `FrontEndSchemasTest`.
