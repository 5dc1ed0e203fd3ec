package io.hotshard.protocol.legacy;

import java.util.List;

/**
 * A version of the application that ran under a release without home records, or that was replaced while code could change a
 * byte[] home in place. Only its own code can tell where it stored a result that has no home record.
 *
 * @param jarPartDigests empty for the ticketing application that the release bundled
 * @param lastIdMs the greatest request ID timestamp that the version can have executed
 * @param closed whether lastIdMs comes from the shards, after all had stopped running that release or version
 */
public record LegacyVersion(List<String> jarPartDigests, long lastIdMs, boolean closed) {}
