package io.hotshard.testkit;

import static io.hotshard.testkit.ObjectKeyApplication.ACCOUNTS;
import static io.hotshard.testkit.ObjectKeyApplication.BARCODES;
import static io.hotshard.testkit.ObjectKeyApplication.COLLIDING_TEXT;
import static io.hotshard.testkit.ObjectKeyApplication.EMAIL;
import static io.hotshard.testkit.ObjectKeyApplication.FIRST_TEXT;
import static io.hotshard.testkit.ObjectKeyApplication.LABELS;
import static io.hotshard.testkit.ObjectKeyApplication.RUN;
import static io.hotshard.testkit.ObjectKeyApplication.SESSIONS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Call;
import io.hotshard.api.Empty;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import io.hotshard.testkit.ObjectKeyApplication.Account;
import io.hotshard.testkit.ObjectKeyApplication.Label;
import io.hotshard.testkit.ObjectKeyApplication.Operation;
import io.hotshard.testkit.ObjectKeyApplication.Script;
import io.hotshard.testkit.ObjectKeyApplication.Session;
import io.hotshard.testkit.ObjectKeyApplication.Step;
import io.hotshard.testkit.application.FaultTest;
import io.hotshard.testkit.application.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** String, UUID and byte[] keys through the test kit. */
final class ObjectKeyTest {
    private static final String HOME = "ana@example.com";

    private Consumer<TransactionContext> body = _ -> {};

    private final TransactionFunction<Session, Empty> runBody = TransactionFunction.define(
                    "runBody", Session.class, Empty.class)
            .homeInKey(EMAIL, Session::email)
            .writes((context, _) -> {
                body.accept(context);
                return Result.ok();
            });

    @Test
    void scansUuidKeysInTheirOrder() {
        List<Session> sessions = LongStream.of(0, 1, Long.MAX_VALUE, Long.MIN_VALUE, -1)
                .mapToObj(bits -> new Session(HOME, new UUID(bits, bits)))
                .toList();
        try (TestCluster cluster = startCluster()) {
            runInHome(cluster, context -> sessions.reversed().forEach(row -> context.put(SESSIONS, row)));

            runInHome(cluster, context -> {
                assertEquals(sessions, context.scan(SESSIONS, HOME, null, 10));
                assertEquals(
                        sessions.subList(2, 4),
                        context.scan(SESSIONS, HOME, sessions.get(2).sessionId(), 2));
                context.delete(SESSIONS, HOME, sessions.getFirst().sessionId());
                assertEquals(sessions.getLast(), context.get(SESSIONS, HOME, new UUID(-1, -1)));
            });

            assertEquals(sessions.subList(1, 5), cluster.readTable(SESSIONS));
        }
    }

    @Test
    void pagesThroughStringKeysInTheOrderOfAnExport() {
        List<Label> scanned = new ArrayList<>();
        try (TestCluster cluster = startCluster()) {
            runInHome(cluster, context -> {
                for (int index = 0; index < 30; index++) {
                    context.put(LABELS, new Label(HOME, "name" + index / 3, index % 3 - 1, index));
                }
            });

            runInHome(cluster, context -> {
                List<Label> page = context.scan(LABELS, HOME, null, null, 5);
                assertEquals(page, context.scan(LABELS, HOME, null, Long.MIN_VALUE, 5));
                for (;
                        page.size() == 5;
                        page = context.scan(
                                LABELS,
                                HOME,
                                page.getLast().name(),
                                page.getLast().index(),
                                5)) {
                    scanned.addAll(page.subList(0, 4));
                }
                scanned.addAll(page);
                assertEquals(List.of(new Label(HOME, "name4", -1, 12)), context.scan(LABELS, HOME, "name4", 1));
            });

            assertEquals(30, scanned.size());
            assertEquals(cluster.readTable(LABELS), scanned);
        }
    }

    @Test
    void comparesKeysExactly() {
        List<String> emails = List.of("ana", "Ana", "ana ", "ana\0", "", "\u00e9", "e\u0301", "?", "x".repeat(255));
        try (TestCluster cluster = startCluster()) {
            runInHome(cluster, context -> emails.forEach(email -> context.put(ACCOUNTS, new Account(email, 1))));

            assertEquals(
                    emails.stream().sorted().toList(),
                    cluster.readTable(ACCOUNTS).stream()
                            .map(Account::email)
                            .sorted()
                            .toList());
        }
    }

    @Test
    void namesTheCauseOfAnInvalidKey() {
        Map<String, Consumer<TransactionContext>> accessesByMessage = Map.of(
                "the key of table accounts is [String email]", context -> context.get(ACCOUNTS, 1),
                "Session.sessionId has the type UUID, but the call passes String",
                        context -> context.delete(SESSIONS, HOME, "id"),
                "Label.index has the type int, but the call passes Double",
                        context -> context.get(LABELS, HOME, "name", 1.0),
                "Barcode.code has the type String, but the call passes Long",
                        context -> context.scan(BARCODES, 1, 0, 10),
                "Account.email has the type String, but the call passes null",
                        context -> context.put(ACCOUNTS, new Account(null, 1)),
                "keyCount=1", context -> context.prefetch(LABELS, HOME, "name"),
                "not the home partition", context -> context.get(LABELS, "other", "name", 0));
        try (TestCluster cluster = startCluster()) {
            accessesByMessage.forEach(
                    (message, access) -> assertError(cluster, ErrorCode.FUNCTION_FAILED, message, access));
            assertError(
                    cluster,
                    ErrorCode.INVALID_ARGUMENT,
                    "has 256 bytes",
                    context -> context.get(ACCOUNTS, "x".repeat(256)));
            assertError(
                    cluster,
                    ErrorCode.INVALID_ARGUMENT,
                    "unpaired surrogate",
                    context -> context.get(ACCOUNTS, "\uD800"));
        }
    }

    @Test
    void runsAScheduledCallInItsStringHome() {
        try (TestCluster cluster = startCluster()) {
            Script script = new Script(HOME, List.of(new Step(Operation.PUT_LABEL, HOME, "due", 1)));
            runInHome(cluster, context -> context.schedule(context.getTimeMs() + 1000, RUN, script));

            cluster.advanceTime(Duration.ofSeconds(1));

            assertEquals(List.of(new Label(HOME, "due", 0, 1)), cluster.readTable(LABELS));
        }
    }

    /** Each successful call adds one to an account, and inserts a barcode. Only one of the colliding accounts can exist. */
    @Test
    void countsEveryIncrementUnderFaults() {
        List<String> emails = List.of(FIRST_TEXT, COLLIDING_TEXT, HOME, "bo@example.com");
        FaultTest.forApplication(new ObjectKeyApplication())
                .generateCalls(random -> {
                    String email = emails.get(random.nextInt(emails.size()));
                    return new Call<>(
                            RUN,
                            new Script(
                                    "home" + random.nextInt(6),
                                    List.of(
                                            new Step(Operation.INCREMENT_ACCOUNT, email, null, 0),
                                            new Step(
                                                    Operation.ISSUE_BARCODE,
                                                    email + "-" + random.nextLong(),
                                                    null,
                                                    random.nextInt(3)))));
                })
                .checkInvariants((database, history) -> {
                    Map<String, Long> countsByEmail = database.readTable(BARCODES).stream()
                            .collect(Collectors.groupingBy(row -> row.code().split("-", 2)[0], Collectors.counting()));
                    assertEquals(
                            countsByEmail,
                            database.readTable(ACCOUNTS).stream()
                                    .collect(Collectors.toMap(Account::email, Account::value)));
                    assertFalse(history.getValues(RUN).isEmpty());
                    assertTrue(history.getValues(RUN).size()
                            <= database.readTable(BARCODES).size());
                })
                .runSeeds(Long.getLong("firstSeed", 0), Integer.getInteger("seedCount", 3));
    }

    private TestCluster startCluster() {
        return TestCluster.startCluster(new ObjectKeyApplication(runBody));
    }

    private void runInHome(TestCluster cluster, Consumer<TransactionContext> newBody) {
        body = newBody;
        cluster.call(runBody, new Session(HOME, new UUID(0, 0))).getValue();
    }

    private void assertError(
            TestCluster cluster, ErrorCode expectedCode, String expectedText, Consumer<TransactionContext> access) {
        HotshardException error = assertThrows(HotshardException.class, () -> runInHome(cluster, access), expectedText);
        assertEquals(expectedCode, error.getErrorCode(), expectedText);
        assertTrue(error.getMessage().contains(expectedText), error.getMessage());
    }
}
