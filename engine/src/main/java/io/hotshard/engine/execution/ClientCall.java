package io.hotshard.engine.execution;

import io.hotshard.api.Catalog;
import io.hotshard.api.TransactionFunction;
import io.hotshard.engine.batch.RowKey;
import io.hotshard.protocol.CallFrame;
import java.util.List;
import java.util.stream.Stream;

/** A client's attempt at a request. Attempts at the same request are equal. */
final class ClientCall extends FunctionCall {
    final Caller caller;
    final long requestIdHigh;
    final long requestIdLow;
    final int fingerprint;
    /** Other attempts that arrived while this one was waiting, and get its reply. */
    List<Caller> retries = List.of();
    /** Whether retries can attach to this attempt. */
    boolean waiting;

    ClientCall(
            Caller caller,
            Catalog catalog,
            TransactionFunction<?, ?> function,
            Record arguments,
            CallFrame frame,
            int fingerprint) {
        super(catalog, function, arguments, frame.getArgumentLength());
        this.caller = caller;
        this.requestIdHigh = frame.getRequestIdHigh();
        this.requestIdLow = frame.getRequestIdLow();
        this.fingerprint = fingerprint;
    }

    @Override
    List<Caller> getCallers() {
        return Stream.concat(Stream.of(caller), retries.stream()).toList();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof ClientCall call
                && requestIdLow == call.requestIdLow
                && requestIdHigh == call.requestIdHigh
                && partitionHash == call.partitionHash;
    }

    @Override
    public int hashCode() {
        return RowKey.hashKey(partitionHash, 0, requestIdHigh, requestIdLow);
    }
}
