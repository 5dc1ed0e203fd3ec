package io.hotshard.engine.execution;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.hotshard.api.Catalog;
import io.hotshard.api.TransactionFunction;
import io.hotshard.protocol.CallFrame;
import java.util.List;
import java.util.stream.Stream;

/** A client's attempt at a request. */
final class ClientCall extends FunctionCall {
    final Caller caller;
    final long requestIdHigh;
    final long requestIdLow;
    final int fingerprint;
    final long hintedPartitionHash;
    /** A client that still waits sends another attempt before this time, which then extends it. */
    long abandonedNs;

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
        this.abandonedNs = caller.arrivalNs() + 2 * MILLISECONDS.toNanos(frame.getTimeoutMs());
        this.hintedPartitionHash = hashHintedPartition(function, arguments);
    }

    @Override
    List<Caller> getCallers() {
        return Stream.concat(Stream.of(caller), retries.stream()).toList();
    }

    boolean isValid() {
        return !(arguments instanceof InvalidCall);
    }

    boolean isSameRequest(ClientCall other) {
        return requestIdLow == other.requestIdLow
                && requestIdHigh == other.requestIdHigh
                && partitionHash == other.partitionHash;
    }

    long hashRequest() {
        return (requestIdLow + partitionHash) * 0x9E3779B97F4A7C15L + requestIdHigh;
    }

    private static <A extends Record> long hashHintedPartition(TransactionFunction<A, ?> function, Record arguments) {
        return function.hashHintedPartition(function.getArgumentType().cast(arguments));
    }
}
