package io.hotshard.ticketing;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result of listOrders, in order of eventId and then age. The last page has no nextCursor. */
public record OrderPage(List<FanOrder> orders, @Nullable String nextCursor) {}
