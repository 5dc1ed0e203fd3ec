package io.hotshard.bench.check;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.hotshard.bench.check.CallRecord.Phase;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The result of checking a history, with counts that show what the history exercised. */
record Verdict(List<String> violations, int callCount, int groupCount, Map<String, Long> callCountsByStatus) {
    private static final int MAX_PRINTED_VIOLATION_COUNT = 10;

    static Verdict checkHistory(List<CallRecord> calls) {
        Map<Long, List<CallRecord>> callsByGroupId = calls.stream().collect(groupingBy(CallRecord::groupId));
        List<String> violations = callsByGroupId.entrySet().parallelStream()
                .flatMap(group -> checkGroup(group.getValue()).stream()
                        .map(violation -> "groupId=" + group.getKey() + ": " + violation))
                .toList();
        return new Verdict(
                calls.isEmpty() ? List.of("the history has no call") : violations,
                calls.size(),
                callsByGroupId.size(),
                calls.stream().collect(groupingBy(Verdict::describeStatus, TreeMap::new, counting())));
    }

    private static List<String> checkGroup(List<CallRecord> allCalls) {
        // The serial order is sought without the invalid calls, so any effect of one makes the search fail.
        List<CallRecord> calls =
                allCalls.stream().filter(call -> call.expectedError() == null).toList();
        List<RequestHistory> requests = RequestHistory.collectRequests(calls);
        List<String> violations = new ArrayList<>();
        allCalls.stream()
                .filter(call -> call.expectedError() != null && !isRefusedAsExpected(call))
                .forEach(call -> violations.add("an invalid call was not refused with its expectedError: " + call));
        requests.forEach(request -> violations.addAll(request.findViolations()));
        boolean hasFinalRead = calls.stream().anyMatch(call -> call.phase() == Phase.FINAL_READ && call.hasAnswer());
        if (!hasFinalRead) {
            violations.add("the history has no final read, so it could hide a lost write");
        }
        violations.addAll(
                ListAppendChecker.isListAppendCall(allCalls.getFirst())
                        ? ListAppendChecker.findViolations(calls, hasFinalRead)
                        : TicketingChecker.findViolations(requests));
        return violations;
    }

    private static boolean isRefusedAsExpected(CallRecord call) {
        return call.error() != null
                && (call.error().code() == call.expectedError()
                        || call.error().code().isRetryable());
    }

    private static String describeStatus(CallRecord call) {
        String status = call.result() != null
                ? call.result().path("status").asText()
                : call.requireError().code() + "/" + call.requireError().outcome();
        return call.transport() + (call.watchId() == null ? " " : " watch ") + status;
    }

    String formatReport() {
        StringBuilder report = new StringBuilder();
        report.append("%,d calls in %,d groups%n".formatted(callCount, groupCount));
        callCountsByStatus.forEach((status, count) -> report.append("  %-40s %,10d%n".formatted(status, count)));
        return report + formatViolations(violations);
    }

    static String formatViolations(List<String> violations) {
        StringBuilder report = new StringBuilder();
        violations.stream()
                .limit(MAX_PRINTED_VIOLATION_COUNT)
                .forEach(violation -> report.append("VIOLATION: %s%n".formatted(violation)));
        return report.append("Violations: %d%n".formatted(violations.size())).toString();
    }
}
