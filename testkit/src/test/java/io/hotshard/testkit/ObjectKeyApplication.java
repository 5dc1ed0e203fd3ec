package io.hotshard.testkit;

import io.hotshard.api.Application;
import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Runs a list of steps on tables whose keys are not integers. */
@SuppressWarnings("ArrayRecordComponent")
final class ObjectKeyApplication implements Application {
    /** A birthday search found these two. Their SHA-256 digests share the first 64 bits, and both are Base64 too. */
    static final String FIRST_TEXT = "26ae7f583b18dc97";

    static final String COLLIDING_TEXT = "785ea8e8a1b3d23a";

    record Account(@PartitionId String email, long value) {}

    record Token(@PartitionId byte[] token, long value) {}

    record Label(
            @PartitionId String email,
            @Key String name,
            @Key int index,
            long value) {}

    record Session(@PartitionId String email, @Key UUID sessionId) {}

    record Barcode(@PartitionId long gateId, @Key String code) {}

    enum Operation {
        GET_ACCOUNT,
        PUT_ACCOUNT,
        DELETE_ACCOUNT,
        /** Reads with a prefetch, and puts a value that is higher by one unless another row has the digest. */
        INCREMENT_ACCOUNT,
        GET_TOKEN,
        PUT_TOKEN,
        DELETE_TOKEN,
        GET_LABEL,
        PUT_LABEL,
        DELETE_LABEL,
        /** Returns up to value rows, from the first one if name is null. */
        SCAN_LABELS,
        /** Inserts a key that is computed from the transaction ID. */
        ISSUE_BARCODE
    }

    record Step(Operation operation, String id, @Nullable String name, long value) {}

    record Script(String home, List<Step> steps) {}

    /** The values that the steps have read, with -1 for an absent row. */
    record Values(List<Long> values) {}

    enum Rejection {
        COLLISION
    }

    static final PartitionKind EMAIL = PartitionKind.define("email");
    static final Table<Account> ACCOUNTS = Table.defineLendable(1, "accounts", EMAIL, Account.class);
    static final Table<Token> TOKENS = Table.defineLendable(2, "tokens", EMAIL, Token.class);
    static final Table<Label> LABELS = Table.define(3, "labels", EMAIL, Label.class);
    static final Table<Session> SESSIONS = Table.define(4, "sessions", EMAIL, Session.class);
    static final Table<Barcode> BARCODES =
            Table.defineLendable(5, "barcodes", PartitionKind.define("gate"), Barcode.class);

    static final TransactionFunction<Script, Values> RUN = TransactionFunction.define("run", Script.class, Values.class)
            .homeInKey(EMAIL, Script::home)
            .rejectWith(Rejection.class)
            .writes(ObjectKeyApplication::runScript);

    private final List<TransactionFunction<?, ?>> functions = new ArrayList<>(List.of(RUN));

    ObjectKeyApplication(TransactionFunction<?, ?>... otherFunctions) {
        functions.addAll(List.of(otherFunctions));
    }

    @Override
    public List<Table<?>> getTables() {
        return List.of(ACCOUNTS, TOKENS, LABELS, SESSIONS, BARCODES);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return functions;
    }

    private static Result<Values> runScript(TransactionContext context, Script script) {
        List<Long> values = new ArrayList<>();
        try {
            script.steps().forEach(step -> runStep(context, step, values));
        } catch (IllegalStateException e) {
            if (e.getMessage().contains("the same digests")) {
                return Result.reject(Rejection.COLLISION);
            }
            throw e;
        }
        return Result.ok(new Values(values));
    }

    private static void runStep(TransactionContext context, Step step, List<Long> values) {
        String id = step.id();
        switch (step.operation()) {
            case GET_ACCOUNT -> values.add(getValue(context.get(ACCOUNTS, id), Account::value));
            case PUT_ACCOUNT -> context.put(ACCOUNTS, new Account(id, step.value()));
            case DELETE_ACCOUNT -> context.delete(ACCOUNTS, id);
            case INCREMENT_ACCOUNT -> {
                context.prefetch(ACCOUNTS, id);
                context.put(
                        ACCOUNTS,
                        new Account(id, Math.max(getValue(context.get(ACCOUNTS, id), Account::value), 0) + 1));
            }
            case GET_TOKEN -> values.add(getValue(context.get(TOKENS, decodeToken(id)), Token::value));
            case PUT_TOKEN -> context.put(TOKENS, new Token(decodeToken(id), step.value()));
            case DELETE_TOKEN -> context.delete(TOKENS, decodeToken(id));
            case GET_LABEL -> values.add(getValue(context.get(LABELS, id, step.name(), 0), Label::value));
            case PUT_LABEL -> context.put(LABELS, new Label(id, step.name(), 0, step.value()));
            case DELETE_LABEL -> context.delete(LABELS, id, step.name(), 0);
            case SCAN_LABELS ->
                context.scan(LABELS, id, step.name(), (int) step.value()).forEach(row -> values.add(row.value()));
            case ISSUE_BARCODE ->
                context.put(BARCODES, new Barcode(step.value(), id + "-" + context.getTransactionId()));
        }
    }

    private static <R> long getValue(@Nullable R row, ToLongFunction<R> accessor) {
        return row == null ? -1 : accessor.applyAsLong(row);
    }

    private static byte[] decodeToken(String text) {
        return Base64.getDecoder().decode(text);
    }
}
