package io.hotshard.ticketing;

/** The arguments of loadPastEvents and loadPastFans: count consecutive events or fans of sales. */
public record PastSalesRequest(PastSales sales, int firstIndex, int count) {
    public PastSalesRequest {
        Arguments.requireRange("count", count, 1, sales.getFanCount());
        Arguments.requireRange("firstIndex", firstIndex, 0, sales.getFanCount() - count);
    }
}
