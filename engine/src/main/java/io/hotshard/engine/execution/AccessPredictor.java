package io.hotshard.engine.execution;

import io.hotshard.api.Catalog;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.engine.call.ClientCall;
import io.hotshard.engine.call.TransactionCall;
import io.hotshard.engine.loan.RowKeys;
import io.hotshard.engine.transaction.ColdAccesses;
import io.hotshard.engine.transaction.LendableAccesses;
import io.hotshard.engine.transaction.Transaction;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Predicts a new call's cold accesses from its arguments, so that they can be prefetched: one other partition, and one
 * home row with a single key. It also predicts the rows that the call will borrow. It learns from a sample of each
 * function's executions under one catalog.
 */
final class AccessPredictor {
    /** Prime, so that the samples do not fall in step with a client's batches. */
    private static final int SAMPLE_INTERVAL = 31;

    private static final int LOAN_PREDICTOR_COUNT = 8;

    private static final class Predictors {
        final KeyPredictor partitionId = new KeyPredictor();
        final KeyPredictor homeRowKey = new KeyPredictor();
        /** The length tells which optional arguments a call has, and those often decide how likely a rejection is. */
        final LoanPredictor[] loansByArgumentBytes = new LoanPredictor[LOAN_PREDICTOR_COUNT];

        Predictors() {
            Arrays.setAll(loansByArgumentBytes, _ -> new LoanPredictor());
        }

        LoanPredictor getLoanPredictor(ClientCall call) {
            return loansByArgumentBytes[call.argumentBytes & (LOAN_PREDICTOR_COUNT - 1)];
        }
    }

    private final Catalog catalog;
    private final LongSupplier lastId;
    private final Int2ObjectHashMap<Predictors> predictorsByFunctionId = new Int2ObjectHashMap<>();
    private final Operands operands = new Operands();
    private @Nullable TransactionFunction<?, ?> lastFunction;
    private Predictors lastPredictors = new Predictors();
    private int callsUntilSample;

    AccessPredictor(Catalog catalog, LongSupplier lastId) {
        this.catalog = catalog;
        this.lastId = lastId;
    }

    /** Sets the hints of a new call. */
    void predictAccesses(ClientCall call) {
        Predictors predictors = getPredictors(call.function);
        call.hasLoanPredictor = predictors.getLoanPredictor(call).isTracking(call.partitionHash);
        if (predictors.partitionId.isConfident() || predictors.homeRowKey.isConfident()) {
            predictKeys(call, predictors);
        }
    }

    private void predictKeys(ClientCall call, Predictors predictors) {
        long[] arguments = readOperands(call).getValues();
        if (predictors.partitionId.isConfident()) {
            Table<?> table = Objects.requireNonNull(catalog.findTable(predictors.partitionId.getTableId()));
            call.hintedPartitionHash =
                    table.getPartitionKind().hashPartition(predictors.partitionId.predictKey(arguments));
        }
        if (predictors.homeRowKey.isConfident()) {
            call.setHintedRow(predictors.homeRowKey.getTableId(), predictors.homeRowKey.predictKey(arguments), 0);
        }
    }

    /** Returns the lendable rows that a new call will almost certainly access, or null. */
    @Nullable
    RowKeys predictLendableRows(ClientCall call) {
        LoanPredictor predictor = getLoanPredictor(call);
        if (!predictor.isConfident(call.partitionHash)) {
            return null;
        }
        operands.readCall(call.function, call.requireArguments(), lastId.getAsLong() + 1);
        return predictor.predictKeys(operands);
    }

    /** Follows each execution of call. */
    void recordExecution(ClientCall call, Transaction transaction) {
        if (call.hasLoanPredictor && transaction.getLendableAccesses().isEmpty()) {
            getLoanPredictor(call).recordCallWithoutRows(call.partitionHash);
        }
        if (--callsUntilSample < 0 && call.arguments != null) {
            sampleExecution(call, transaction);
        }
    }

    private void sampleExecution(ClientCall call, Transaction transaction) {
        callsUntilSample = SAMPLE_INTERVAL - 1;
        readOperands(call);
        sampleColdAccesses(call, transaction.getColdAccesses());
        sampleLendableAccesses(call, transaction.getLendableAccesses());
    }

    private void sampleColdAccesses(ClientCall call, ColdAccesses accesses) {
        Predictors predictors = getPredictors(call.function);
        long[] arguments = operands.getValues();
        int argumentCount = operands.getArgumentCount();
        if (!call.function.hasPartitionHint()) {
            predictors.partitionId.recordAccess(
                    arguments, argumentCount, accesses.foreignTableId, accesses.foreignPartitionId);
        }
        int homeTableId = accesses.homeSecondKey == 0 ? accesses.homeTableId : TransactionCall.NO_TABLE;
        predictors.homeRowKey.recordAccess(arguments, argumentCount, homeTableId, accesses.homeFirstKey);
    }

    private void sampleLendableAccesses(ClientCall call, LendableAccesses accesses) {
        LoanPredictor predictor = getLoanPredictor(call);
        if (accesses.hasRemoteRow()) {
            predictor.recordLoan(call.partitionHash, accesses.getKeys(), operands, catalog);
        } else if (!accesses.isEmpty()) {
            predictor.recordMiss();
        }
    }

    private LoanPredictor getLoanPredictor(ClientCall call) {
        return getPredictors(call.function).getLoanPredictor(call);
    }

    private Predictors getPredictors(TransactionFunction<?, ?> function) {
        if (function != lastFunction) {
            lastFunction = function;
            lastPredictors = predictorsByFunctionId.computeIfAbsent(function.getId(), _ -> new Predictors());
        }
        return lastPredictors;
    }

    private Operands readOperands(ClientCall call) {
        operands.readCall(call.function, call.requireArguments(), call.transactionId);
        return operands;
    }
}
