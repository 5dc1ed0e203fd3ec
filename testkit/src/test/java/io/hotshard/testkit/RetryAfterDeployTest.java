package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.hotshard.api.Application;
import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.Since;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Retries requests after a deploy of a version that cannot execute them. */
final class RetryAfterDeployTest {
    record Account(@PartitionId long id, long balanceCents) {}

    record Credit(long accountId, long amountCents) {}

    record NotedCredit(
            long accountId, long amountCents, @Nullable String note) {}

    record LimitedCredit(
            long accountId, long amountCents, @Nullable String note) {
        LimitedCredit {
            if (amountCents > 1000) {
                throw new InvalidArgumentException("amountCents exceeds 1000");
            }
        }
    }

    enum Channel {
        EMAIL
    }

    enum ExtendedChannel {
        EMAIL,
        PHONE
    }

    record Contact(@Nullable String email) {
        Contact {
            if (email == null) {
                throw new InvalidArgumentException("email is required");
            }
        }
    }

    record ExtendedContact(
            @Nullable String email, @Since(1) @Nullable String phone) {}

    record Notice(long accountId, List<Contact> contacts, Channel channel) {}

    record ExtendedNotice(long accountId, List<ExtendedContact> contacts, ExtendedChannel channel) {}

    record Version(List<Table<?>> getTables, List<TransactionFunction<?, ?>> getFunctions) implements Application {}

    private static final int TIMEOUT_MS = 30_000;
    private static final PartitionKind KIND = PartitionKind.define("account");
    private static final Table<Account> ACCOUNTS = Table.define(1, "accounts", KIND, Account.class);
    private static final NotedCredit ARGUMENTS = new NotedCredit(7, 5000, "gift");
    private static final TransactionFunction<NotedCredit, Account> CREDIT = defineFunction("credit")
            .writes((context, credit) -> addCents(context, credit.accountId(), credit.amountCents()));
    private static final TransactionFunction<LimitedCredit, Account> LIMITED_CREDIT = TransactionFunction.define(
                    "credit", LimitedCredit.class, Account.class)
            .homeIn(KIND, LimitedCredit::accountId)
            .writes(RetryAfterDeployTest::failExecution);

    @AutoClose
    private final SimulatedCluster cluster =
            new SimulatedCluster(1, createVersion(CREDIT), ClusterOptions.createUnreplicated(2));

    private final Requests requests = cluster.getRequests();
    private long version;

    @BeforeEach
    void waitUntilHealthy() {
        cluster.waitUntilHealthy(TIMEOUT_MS);
    }

    static Stream<Arguments> listChanges() {
        TransactionFunction.Body<NotedCredit, Account> body = RetryAfterDeployTest::failExecution;
        return Stream.of(
                Arguments.of(
                        "removed argument",
                        TransactionFunction.define("credit", Credit.class, Account.class)
                                .homeIn(KIND, Credit::accountId)
                                .writes(RetryAfterDeployTest::failExecution),
                        ErrorCode.INVALID_ARGUMENT),
                Arguments.of("renamed", defineFunction("deposit").writes(body), ErrorCode.UNKNOWN_FUNCTION),
                Arguments.of(
                        "internal", defineFunction("credit").makeInternal().writes(body), ErrorCode.UNKNOWN_FUNCTION));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("listChanges")
    void repeatsStoredResultAndRefusesNewRequest(
            String change, TransactionFunction<?, ?> function, ErrorCode expectedCode) {
        RequestId requestId = requests.createRequestId(CREDIT);
        Result<Account> expectedResult = callCredit(requestId).requireResult();

        deployFunction(function);

        assertEquals(expectedResult, callCredit(requestId).requireResult(), change);
        assertEquals(
                expectedCode,
                callCredit(requests.createRequestId(CREDIT)).error().getErrorCode());
        assertEquals(
                ErrorCode.REQUEST_ID_CONFLICT,
                requests.submitCall(CREDIT, new NotedCredit(7, 5001, "gift"), requestId)
                        .get()
                        .error()
                        .getErrorCode());
        assertEquals(List.of(new Account(7, 5000)), requests.exportTable(ACCOUNTS));
    }

    @Test
    void repeatsStoredResultUnderStricterConstructor() {
        repeatsStoredResultAndRefusesNewRequest("stricter constructor", LIMITED_CREDIT, ErrorCode.INVALID_ARGUMENT);
    }

    @Test
    void storesNoErrorForArgumentOfLaterVersion() {
        deployFunction(TransactionFunction.define("credit", Credit.class, Account.class)
                .homeIn(KIND, Credit::accountId)
                .writes(RetryAfterDeployTest::failExecution));
        RequestId requestId = requests.createRequestId(CREDIT);
        assertEquals(ErrorCode.INVALID_ARGUMENT, callCredit(requestId).error().getErrorCode());

        deployFunction(CREDIT);

        assertEquals(Result.ok(new Account(7, 5000)), callCredit(requestId).result());
    }

    static Stream<Arguments> listNotices() {
        return Stream.of(
                Arguments.of("555", ExtendedChannel.EMAIL, false),
                Arguments.of(null, ExtendedChannel.PHONE, false),
                Arguments.of(null, ExtendedChannel.EMAIL, true));
    }

    @ParameterizedTest
    @MethodSource("listNotices")
    void storesRefusalOfNestedConstructorOnlyIfArgumentsFitSchema(
            @Nullable String phone, ExtendedChannel channel, boolean isStored) {
        TransactionFunction<ExtendedNotice, Account> extended = TransactionFunction.define(
                        "notify", ExtendedNotice.class, Account.class)
                .homeIn(KIND, ExtendedNotice::accountId)
                .writes((context, notice) -> addCents(context, notice.accountId(), 1));
        ExtendedNotice arguments = new ExtendedNotice(7, List.of(new ExtendedContact(null, phone)), channel);
        deployFunction(TransactionFunction.define("notify", Notice.class, Account.class)
                .homeIn(KIND, Notice::accountId)
                .writes(RetryAfterDeployTest::failExecution));
        RequestId requestId = requests.createRequestId(extended);
        CallOutcome<Account> first =
                requests.submitCall(extended, arguments, requestId).get();
        assertEquals(ErrorCode.INVALID_ARGUMENT, first.error().getErrorCode());

        deployFunction(extended);

        CallOutcome<Account> retry =
                requests.submitCall(extended, arguments, requestId).get();
        if (isStored) {
            assertEquals(ErrorCode.INVALID_ARGUMENT, retry.error().getErrorCode());
        } else {
            assertEquals(Result.ok(new Account(7, 1)), retry.result());
        }
    }

    @Test
    void repeatsInvalidArgumentAfterRollback() {
        deployFunction(LIMITED_CREDIT);
        RequestId requestId = requests.createRequestId(CREDIT);
        assertEquals(ErrorCode.INVALID_ARGUMENT, callCredit(requestId).error().getErrorCode());

        deployFunction(CREDIT);

        assertNull(callCredit(requestId).result());
        assertEquals(List.of(), requests.exportTable(ACCOUNTS));
    }

    private CallOutcome<Account> callCredit(RequestId requestId) {
        return requests.submitCall(CREDIT, ARGUMENTS, requestId).get();
    }

    private void deployFunction(TransactionFunction<?, ?> function) {
        Catalog catalog = new Catalog(createVersion(function), ++version, FunctionMonitor.NONE);
        for (SimulatedShard shard : cluster.getShards()) {
            shard.getHosts().forEach(host -> host.deliverInput(replica -> replica.updateCatalog(catalog)));
        }
    }

    private static Version createVersion(TransactionFunction<?, ?> function) {
        return new Version(List.of(ACCOUNTS), List.of(function));
    }

    private static TransactionFunction.Builder<NotedCredit, Account> defineFunction(String name) {
        return TransactionFunction.define(name, NotedCredit.class, Account.class)
                .homeIn(KIND, NotedCredit::accountId);
    }

    private static Result<Account> addCents(TransactionContext context, long accountId, long amountCents) {
        Account old = context.get(ACCOUNTS, accountId);
        Account account = new Account(accountId, (old == null ? 0 : old.balanceCents()) + amountCents);
        context.put(ACCOUNTS, account);
        return Result.ok(account);
    }

    private static Result<Account> failExecution(TransactionContext context, Record arguments) {
        throw new IllegalStateException("the new version executed " + arguments + " at timeMs=" + context.getTimeMs());
    }
}
