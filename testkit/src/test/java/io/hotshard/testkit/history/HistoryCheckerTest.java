package io.hotshard.testkit.history;

import static io.hotshard.testkit.history.Attempt.Status.FUNCTION_FAILED;
import static io.hotshard.testkit.history.Attempt.Status.NOT_APPLIED;
import static io.hotshard.testkit.history.Attempt.Status.OK;
import static io.hotshard.testkit.history.Attempt.Status.TOO_LONG;
import static io.hotshard.testkit.history.Attempt.Status.TOO_SHORT;
import static io.hotshard.testkit.history.Attempt.Status.UNKNOWN;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.testkit.history.Attempt.Status;
import io.hotshard.testkit.history.Operation.Kind;
import io.hotshard.testkit.history.Transaction.Guard;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryCheckerTest {
    private static final ListKey X = new ListKey(true, 1, 0);
    private static final ListKey Y = new ListKey(true, 1, 1);
    private static final String CYCLE = "no serial order";

    private final List<Attempt> history = new ArrayList<>();

    @Test
    void acceptsAReadOnEitherSideOfAConcurrentAppend() {
        addAttempt("a", 0, 9, createTransaction(appendElement(X, 1)), OK, "");
        addAttempt(null, 1, 2, createTransaction(readList(X)), OK, "");
        addAttempt(null, 3, 4, createTransaction(readList(X)), OK, "1");
        assertEquals(List.of(), HistoryChecker.findViolations(history));
    }

    @Test
    void acceptsAnUnknownAppendThatTakesEffectAfterItsTimeout() {
        addAttempt("a", 0, 1, createTransaction(appendElement(X, 1)), UNKNOWN);
        addAttempt(null, 2, 3, createTransaction(readList(X)), OK, "");
        addAttempt(null, 4, 5, createTransaction(readList(X)), OK, "1");
        assertEquals(List.of(), HistoryChecker.findViolations(history));
    }

    @Test
    void findsAStaleReadOrLostWrite() {
        addAttempt("a", 0, 1, createTransaction(appendElement(X, 1)), OK, "");
        addAttempt(null, 2, 3, createTransaction(new Operation(Kind.SCAN, X, 2)), OK, "", "");
        assertViolation(CYCLE);
    }

    @Test
    void findsAnEffectOfACancelledRequest() {
        addAttempt("a", 0, 1, createTransaction(appendElement(X, 1)), UNKNOWN);
        addAttempt("a", 2, 3, createTransaction(appendElement(X, 1)), Attempt.Status.REQUEST_CANCELLED);
        assertEquals(List.of(), HistoryChecker.findViolations(history));
        addAttempt(null, 4, 5, createTransaction(readList(X)), OK, "1");
        assertViolation("of a failed request");
    }

    @Test
    void findsAResultAfterACancellation() {
        addAttempt("a", 0, 1, createTransaction(appendElement(X, 1)), Attempt.Status.REQUEST_CANCELLED);
        addAttempt("a", 2, 3, createTransaction(appendElement(X, 1)), OK, "");
        assertViolation("a retry returned a different result");
    }

    @Test
    void findsALostUpdate() {
        addAttempt("a", 0, 9, createTransaction(appendElement(X, 1)), OK, "");
        addAttempt("b", 0, 9, createTransaction(appendElement(X, 2)), OK, "");
        assertViolation("diverging versions");
    }

    @Test
    void findsWriteSkew() {
        addAttempt("a", 0, 9, createTransaction(readList(Y), appendElement(X, 1)), OK, "", "");
        addAttempt("b", 0, 9, createTransaction(readList(X), appendElement(Y, 2)), OK, "", "");
        assertViolation(CYCLE);
    }

    @Test
    void findsAPartlyAppliedTransaction() {
        addAttempt("a", 0, 1, createTransaction(appendElement(X, 1), appendElement(Y, 2)), UNKNOWN);
        addAttempt(null, 2, 3, createTransaction(readList(X)), OK, "1");
        addAttempt(null, 4, 5, createTransaction(readList(Y)), OK, "");
        assertViolation(CYCLE);
    }

    @Test
    void findsATransactionThatMissesItsOwnWrite() {
        addAttempt("a", 0, 1, createTransaction(appendElement(X, 1), readList(X)), OK, "", "");
        assertViolation("changed within a transaction");
    }

    @Test
    void findsARequestThatRanTwice() {
        addAttempt("a", 0, 1, createTransaction(appendElement(X, 1)), UNKNOWN);
        addAttempt("a", 2, 3, createTransaction(appendElement(X, 1)), OK, "1");
        assertViolation("twice");
    }

    @Test
    void findsARetryWithADifferentResult() {
        addAttempt("a", 0, 1, createGuarded(Guard.REQUIRE_AT_LEAST, readList(X), appendElement(Y, 1)), TOO_SHORT);
        addAttempt("b", 2, 3, createTransaction(appendElement(X, 2)), OK, "");
        addAttempt("a", 4, 5, createGuarded(Guard.REQUIRE_AT_LEAST, readList(X), appendElement(Y, 1)), OK, "2", "");
        assertViolation("different result");
    }

    @Test
    void findsAFalseNotApplied() {
        addAttempt("a", 0, 1, createTransaction(appendElement(X, 1)), NOT_APPLIED);
        addAttempt(null, 2, 3, createTransaction(readList(X)), OK, "1");
        assertViolation("failed request");
        addAttempt("a", 4, 5, createTransaction(appendElement(X, 1)), OK, "");
        assertViolation(CYCLE);
    }

    @Test
    void findsTheWriteOfAFailedFunction() {
        addAttempt("a", 0, 1, createGuarded(Guard.THROW, appendElement(X, 1)), FUNCTION_FAILED);
        addAttempt(null, 2, 3, createTransaction(readList(X)), OK, "1");
        assertViolation("failed request");
    }

    @Test
    void findsARejectionBasedOnStaleState() {
        addAttempt("a", 0, 1, createTransaction(appendElement(X, 1)), OK, "");
        addAttempt(null, 2, 3, createGuarded(Guard.REQUIRE_AT_LEAST, readList(X)), TOO_SHORT);
        assertViolation(CYCLE);
    }

    @Test
    void findsARejectionBasedOnAWriteThatNeverCommitted() {
        addAttempt("a", 0, 1, createTransaction(appendElement(X, 1)), UNKNOWN);
        addAttempt(null, 2, 3, createGuarded(Guard.REQUIRE_FEWER, readList(X)), TOO_LONG);
        addAttempt(null, 4, 5, createTransaction(readList(X)), OK, "");
        assertViolation(CYCLE);
    }

    @Test
    void findsAScheduledCallWithoutItsParent() {
        Transaction parent =
                new Transaction(1, List.of(appendElement(X, 1)), Guard.NONE, 0, List.of(appendElement(Y, 2)), 0);
        addAttempt("a", 0, 1, parent, UNKNOWN);
        addAttempt(null, 2, 3, createTransaction(readList(X), readList(Y)), OK, "", "2");
        assertViolation(CYCLE);
    }

    private void assertViolation(String expectedText) {
        List<String> violations = HistoryChecker.findViolations(history);
        assertTrue(violations.stream().anyMatch(violation -> violation.contains(expectedText)), violations::toString);
    }

    /** Each of observedLists is the elements of one list, separated by spaces. */
    private void addAttempt(
            String requestId,
            long startNs,
            long endNs,
            Transaction transaction,
            Status status,
            String... observedLists) {
        List<List<Long>> lists = Arrays.stream(observedLists)
                .map(text -> Arrays.stream(text.split(" "))
                        .filter(element -> !element.isEmpty())
                        .map(Long::valueOf)
                        .toList())
                .toList();
        history.add(new Attempt(requestId, transaction, startNs, endNs, status, lists));
    }

    private static Transaction createTransaction(Operation... operations) {
        return new Transaction(1, List.of(operations));
    }

    private static Transaction createGuarded(Guard guard, Operation... operations) {
        return new Transaction(1, List.of(operations), guard, 1, List.of(), 0);
    }

    private static Operation readList(ListKey list) {
        return new Operation(Kind.READ, list, 0);
    }

    private static Operation appendElement(ListKey list, long element) {
        return new Operation(Kind.APPEND, list, element);
    }
}
