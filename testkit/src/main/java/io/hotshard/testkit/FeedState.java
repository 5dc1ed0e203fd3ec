package io.hotshard.testkit;

/**
 * The rows of one partition that a consumer of the change feed had at the end of a commit.
 *
 * @param startNs the rows must reflect every write that was acknowledged before this time
 */
public record FeedState(long partitionHash, long startNs, BackupContent.TableExporter tables) {}
