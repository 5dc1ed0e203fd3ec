package io.hotshard.engine.call;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.hotshard.api.Catalog;
import io.hotshard.api.TransactionFunction;
import io.hotshard.protocol.CallFrame;
import java.util.List;
import java.util.stream.Stream;

/** A client's attempt at a request. */
public final class ClientCall extends FunctionCall {
    public final Caller caller;
    public final long requestIdHigh;
    public final long requestIdLow;
    public final int fingerprint;
    public final long hintedPartitionHash;
    /** A client that still waits sends another attempt before this time, which then extends it. */
    public long abandonedNs;

    /** Other attempts that arrived while this one was waiting, and get its reply. */
    public List<Caller> retries = List.of();
    /** Whether retries can attach to this attempt. */
    public boolean waiting;

    public ClientCall(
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
        this.abandonedNs = caller.arrivalNs() + 2 * MILLISECONDS.toNanos(frame.getTimeoutMs());
        this.hintedPartitionHash = hashHintedPartition(function, arguments);
    }

    @Override
    public List<Caller> getCallers() {
        return Stream.concat(Stream.of(caller), retries.stream()).toList();
    }

    public boolean isValid() {
        return !(arguments instanceof InvalidCall);
    }

    public boolean isSameRequest(ClientCall other) {
        return requestIdLow == other.requestIdLow
                && requestIdHigh == other.requestIdHigh
                && partitionHash == other.partitionHash;
    }

    public long hashRequest() {
        return (requestIdLow + partitionHash) * 0x9E3779B97F4A7C15L + requestIdHigh;
    }

    private static <A extends Record> long hashHintedPartition(TransactionFunction<A, ?> function, Record arguments) {
        return function.hashHintedPartition(function.getArgumentType().cast(arguments));
    }
}
