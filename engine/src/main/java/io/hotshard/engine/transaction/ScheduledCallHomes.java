package io.hotshard.engine.transaction;

import io.hotshard.api.Catalog;
import io.hotshard.api.KeySelector;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.KeyDigest;
import io.hotshard.api.schema.FunctionSignature;
import io.hotshard.engine.batch.ScheduledCallHeader;
import io.hotshard.engine.call.TransactionCall;
import org.jspecify.annotations.Nullable;

/** Decides to which of the partitions with one hash a scheduled call belongs. It runs home selectors, which are application code. */
final class ScheduledCallHomes {
    private ScheduledCallHomes() {}

    /** Returns null if function has another home than caller. */
    static <A extends Record> @Nullable ScheduledCallHeader createHeader(
            TransactionCall caller, TransactionFunction<A, ?> function, A arguments) {
        long homeHash = function.hashHomePartition(arguments);
        byte[] digest = findHomeDigest(function, arguments, homeHash);
        ScheduledCallHeader header =
                new ScheduledCallHeader(homeHash, digest != null ? digest : findHomeDigest(caller), function.getId());
        return isInHomeOf(caller, header) ? header : null;
    }

    static boolean isInHomeOf(TransactionCall caller, ScheduledCallHeader header) {
        return header.hasHome(caller.partitionHash, header.homeDigest() == null ? null : findHomeDigest(caller))
                && hasHomeKind(
                        caller.catalog, header, caller.function.getHomeKind().getName());
    }

    /** No deploy changes the home kind of a function. One that no known version declares can have any. */
    static boolean hasHomeKind(Catalog catalog, ScheduledCallHeader header, String kindName) {
        FunctionSignature signature = catalog.findSignature(header.functionId());
        return signature == null || signature.homeKind().getName().equals(kindName);
    }

    private static byte @Nullable [] findHomeDigest(TransactionCall call) {
        return findHomeDigest(call.function, call.requireArguments(), call.partitionHash);
    }

    /** Returns null for an integer ID, and if the selector has changed since it chose homeHash. */
    private static <A extends Record> byte @Nullable [] findHomeDigest(
            TransactionFunction<A, ?> function, Record arguments, long homeHash) {
        KeySelector<A> selector = function.getHomeKeySelector();
        if (selector == null) {
            return null;
        }
        Object partitionId = selector.selectKey(function.getArgumentType().cast(arguments));
        return function.getHomeKind().hashPartition(KeyDigest.computePartitionId(partitionId)) == homeHash
                ? KeyDigest.computeWholeDigest(partitionId)
                : null;
    }
}
