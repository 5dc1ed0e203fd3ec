package io.hotshard.cluster.feed;

/**
 * One replica's part in the change feed.
 *
 * @param pageCount the pages sent since the replica opened, empty ones included
 * @param lagMs the greatest time from a consumer's next commit to the replica's last, among the recent pages
 * @param retainedBytes the size of the compacted log that the replica keeps
 */
public record FeedStatus(long pageCount, long lagMs, long retainedBytes) {}
