package io.hotshard.protocol.legacy;

import java.util.List;

/**
 * A version of the application that ran under a release without home records. Only its own code can tell where it stored a
 * request's result.
 *
 * @param jarPartDigests empty for the ticketing application that the release bundled
 * @param lastIdMs the greatest request ID timestamp that the version can have executed
 * @param closed whether lastIdMs comes from the shards, after all had stopped running that release or version
 */
public record LegacyVersion(List<String> jarPartDigests, long lastIdMs, boolean closed) {}
