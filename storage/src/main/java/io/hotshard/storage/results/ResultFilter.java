package io.hotshard.storage.results;

import io.hotshard.api.RequestId;
import io.hotshard.storage.results.ResultScan.ResultVisitor;
import java.util.List;

/** Omits the results below floorMs, and those that any of selectors selects, from a file that is being written. */
record ResultFilter(long floorMs, List<ResultSelector> selectors) {
    static final ResultFilter NONE = new ResultFilter(Long.MIN_VALUE, List.of());

    boolean keepsResult(long partitionHash, long requestIdHigh, byte[] result, int offset, int length) {
        for (int index = 0; index < selectors.size(); index++) {
            if (selectors.get(index).selectsResult(partitionHash, requestIdHigh, result, offset, length)) {
                return false;
            }
        }
        return RequestId.getTimestampMs(requestIdHigh) >= floorMs;
    }

    /** Returns a visitor that passes the kept results on to target. */
    ResultVisitor createVisitor(ResultVisitor target) {
        return (partitionHash, requestIdHigh, requestIdLow, result, offset, length) -> {
            if (keepsResult(partitionHash, requestIdHigh, result, offset, length)) {
                target.visitResult(partitionHash, requestIdHigh, requestIdLow, result, offset, length);
            }
        };
    }

    /**
     * Returns whether results from minTimestampMs through maxTimestampMs must be filtered: one is below overdueFloorMs, or can be
     * selected by a selector outside appliedSelectors.
     */
    boolean isDue(
            long minTimestampMs, long maxTimestampMs, long overdueFloorMs, List<ResultSelector> appliedSelectors) {
        return minTimestampMs < overdueFloorMs
                || selectors.stream()
                        .anyMatch(selector -> selector.overlapsTimes(minTimestampMs, maxTimestampMs)
                                && !appliedSelectors.contains(selector));
    }
}
