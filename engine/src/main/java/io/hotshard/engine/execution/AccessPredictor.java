package io.hotshard.engine.execution;

import io.hotshard.api.Catalog;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.Codec;
import io.hotshard.engine.call.ClientCall;
import io.hotshard.engine.call.FunctionCall;
import io.hotshard.engine.transaction.ColdAccesses;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Predicts a new call's cold accesses from its arguments, so that they can be prefetched: one other partition, and one
 * home row with a single key. It learns from a sample of each function's executions under one catalog.
 */
final class AccessPredictor {
    /** Prime, so that the samples do not fall in step with a client's batches. */
    private static final int SAMPLE_INTERVAL = 31;

    private record Predictors(KeyPredictor partitionId, KeyPredictor homeRowKey) {}

    private final Catalog catalog;
    private final Int2ObjectHashMap<Predictors> predictorsByFunctionId = new Int2ObjectHashMap<>();
    private final long[] arguments = new long[Codec.MAX_COMPONENTS];
    private int callsUntilSample;

    AccessPredictor(Catalog catalog) {
        this.catalog = catalog;
    }

    /** Sets the hints of a new call. */
    void predictAccesses(ClientCall call) {
        Predictors predictors = predictorsByFunctionId.get(call.function.getId());
        if (predictors == null || !(predictors.partitionId.isConfident() || predictors.homeRowKey.isConfident())) {
            return;
        }
        readArguments(call.function, call.arguments);
        if (predictors.partitionId.isConfident()) {
            Table<?> table = Objects.requireNonNull(catalog.findTable(predictors.partitionId.getTableId()));
            call.hintedPartitionHash =
                    table.getPartitionKind().hashPartition(predictors.partitionId.predictKey(arguments));
        }
        if (predictors.homeRowKey.isConfident()) {
            call.setHintedRow(predictors.homeRowKey.getTableId(), predictors.homeRowKey.predictKey(arguments), 0);
        }
    }

    /** Follows an execution of call. */
    void sampleExecution(ClientCall call, ColdAccesses accesses) {
        if (--callsUntilSample < 0 && call.catalog == catalog) {
            callsUntilSample = SAMPLE_INTERVAL - 1;
            recordAccesses(call, accesses);
        }
    }

    private void recordAccesses(ClientCall call, ColdAccesses accesses) {
        Predictors predictors = predictorsByFunctionId.computeIfAbsent(
                call.function.getId(), _ -> new Predictors(new KeyPredictor(), new KeyPredictor()));
        int argumentCount = readArguments(call.function, call.arguments);
        if (!call.function.hasPartitionHint()) {
            predictors.partitionId.recordAccess(
                    arguments, argumentCount, accesses.foreignTableId, accesses.foreignPartitionId);
        }
        int homeTableId = accesses.homeSecondKey == 0 ? accesses.homeTableId : FunctionCall.NO_TABLE;
        predictors.homeRowKey.recordAccess(arguments, argumentCount, homeTableId, accesses.homeFirstKey);
    }

    private <A extends Record> int readArguments(TransactionFunction<A, ?> function, Record record) {
        return function.getArgumentCodec()
                .copyIntegers(function.getArgumentType().cast(record), arguments);
    }
}
