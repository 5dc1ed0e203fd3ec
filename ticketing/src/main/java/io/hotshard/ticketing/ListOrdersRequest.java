package io.hotshard.ticketing;

import org.jspecify.annotations.Nullable;

/** The arguments of listOrders. cursor is the nextCursor of the previous page. */
public record ListOrdersRequest(long fanId, @Nullable String cursor) {
    public ListOrdersRequest(long fanId) {
        this(fanId, null);
    }
}
