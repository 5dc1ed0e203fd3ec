package io.hotshard.bench.check;

import static io.hotshard.testkit.listappend.ListAppendApplication.READ_LISTS;
import static io.hotshard.testkit.listappend.ListAppendApplication.UPDATE_LISTS;

import io.hotshard.api.Result;
import io.hotshard.protocol.json.RecordJson;
import io.hotshard.testkit.history.Attempt;
import io.hotshard.testkit.history.Attempt.Status;
import io.hotshard.testkit.history.HistoryChecker;
import io.hotshard.testkit.history.Transaction;
import io.hotshard.testkit.listappend.ListAppendApplication.Observations;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Passes the calls of a list-append group to the simulator's {@link HistoryChecker}. */
final class ListAppendChecker {
    private ListAppendChecker() {}

    static boolean isListAppendCall(CallRecord call) {
        return call.function().equals(READ_LISTS.getName()) || call.function().equals(UPDATE_LISTS.getName());
    }

    static List<String> findViolations(List<CallRecord> calls, boolean hasFinalRead) {
        List<Attempt> attempts =
                calls.stream().map(ListAppendChecker::parseAttempt).toList();
        List<String> violations = new ArrayList<>(HistoryChecker.findViolations(attempts));
        if (hasFinalRead) {
            violations.addAll(HistoryChecker.findLostScheduledCalls(attempts));
        }
        violations.addAll(findWatchViolations(calls));
        return violations;
    }

    /** The file has each watch's results in order. A watch reads one list, which must never become shorter. */
    private static List<String> findWatchViolations(List<CallRecord> calls) {
        List<String> violations = new ArrayList<>();
        Map<Long, Integer> lengthsByWatchId = new HashMap<>();
        for (CallRecord call : calls) {
            if (call.watchId() != null) {
                int length = parseAttempt(call).observedLists().stream()
                        .mapToInt(List::size)
                        .sum();
                Integer previousLength = lengthsByWatchId.put(call.watchId(), length);
                if (previousLength != null && length < previousLength) {
                    violations.add("a watch went back from a list of length=" + previousLength + ": " + call);
                }
            }
        }
        return violations;
    }

    private static Attempt parseAttempt(CallRecord call) {
        Status status;
        List<List<Long>> observedLists = List.of();
        if (call.result() != null) {
            Result<Observations> result = RecordJson.resultFromTree(READ_LISTS, call.result());
            status = Status.valueOf(result.getStatus());
            observedLists = result.isOk() ? result.getValue().lists() : observedLists;
        } else if (call.hasAnswer()) {
            status = Status.FUNCTION_FAILED;
        } else {
            status = call.mayHaveExecuted() ? Status.UNKNOWN : Status.NOT_APPLIED;
        }
        Transaction transaction = RecordJson.fromTree(Transaction.class, call.arguments());
        return new Attempt(call.requestId(), transaction, call.startNs(), call.endNs(), status, observedLists);
    }
}
