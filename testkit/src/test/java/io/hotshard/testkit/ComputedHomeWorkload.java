package io.hotshard.testkit;

import static io.hotshard.testkit.TallyApplication.ADD_RAW_ENTRY;
import static io.hotshard.testkit.TallyApplication.TALLIES;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Application;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.api.RequestId;
import io.hotshard.testkit.TallyApplication.Entry;
import io.hotshard.testkit.TallyApplication.RawEntry;
import io.hotshard.testkit.TallyApplication.Tally;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;

/** Each deployed version computes another home for every request. No request may execute twice, or after its cancellation or expiry. */
final class ComputedHomeWorkload implements Workload {
    /** Larger groups would overflow the small queues of a simulated cluster. */
    private static final int RETRY_GROUP_SIZE = 8;

    private static final int REQUESTS_PER_EXPIRING_ID = 4;

    private final RandomGenerator random;

    private final Map<RequestId, RawEntry> entriesByRequestId = new LinkedHashMap<>();
    private final Set<Tally> acknowledgedTallies = new HashSet<>();
    private final Set<Long> possiblyAppliedEntryIds = new HashSet<>();

    private final Set<RequestId> cancelledRequestIds = new HashSet<>();
    private final Set<Long> expiredEntryIds = new HashSet<>();
    private final Set<Tally> talliesAfterExpiry = new HashSet<>();
    private long lastEntryId;

    ComputedHomeWorkload(RandomGenerator random) {
        this.random = random;
    }

    @Override
    public Application getApplication() {
        return getApplication(0);
    }

    @Override
    public boolean allowsWrongClocks() {
        return true;
    }

    @Override
    public boolean allowsExpiredRequests() {
        return true;
    }

    @Override
    public Application getApplication(long version) {
        return TallyApplication.createVersion(version, tally -> {
            if (expiredEntryIds.contains(tally.entryId())) {
                talliesAfterExpiry.add(tally);
            }
        });
    }

    @Override
    public void submitRequest(Requests requests) {
        RawEntry entry = new RawEntry(++lastEntryId, random.nextLong(2 * TallyApplication.MAX_AMOUNT));
        if (random.nextInt(REQUESTS_PER_EXPIRING_ID) == 0) {
            requests.submitExpiringRequest(ADD_RAW_ENTRY, entry, outcome -> recordOutcome(entry, outcome));
        } else {
            requests.submitCancellableRequest(ADD_RAW_ENTRY, entry, outcome -> recordOutcome(entry, outcome));
        }
    }

    private void recordOutcome(RawEntry entry, CallOutcome<Tally> outcome) {
        entriesByRequestId.put(outcome.requestId(), entry);
        if (outcome.error() == null) {
            acknowledgedTallies.add(outcome.requireResult().getValue());
        } else if (outcome.error().getErrorCode() == ErrorCode.REQUEST_CANCELLED) {
            cancelledRequestIds.add(outcome.requestId());
        } else if (outcome.error().getErrorCode() == ErrorCode.REQUEST_EXPIRED) {
            expiredEntryIds.add(entry.entryId());
        }
        if (outcome.error() == null || outcome.error().getOutcome() == Outcome.UNKNOWN) {
            possiblyAppliedEntryIds.add(entry.entryId());
        }
    }

    @Override
    public void checkInvariants(Requests requests) {
        List<Tally> tallies = requests.exportTable(TALLIES);
        assertTrue(
                Set.copyOf(tallies).containsAll(acknowledgedTallies), "an acknowledged tally is lost or overwritten");
        tallies.forEach(tally ->
                assertFalse(talliesAfterExpiry.contains(tally), () -> tally + " executed after REQUEST_EXPIRED"));
        cancelledRequestIds.forEach(requestId ->
                possiblyAppliedEntryIds.remove(entriesByRequestId.get(requestId).entryId()));
        tallies.forEach(tally -> assertTrue(
                possiblyAppliedEntryIds.contains(tally.entryId()),
                () -> tally + " was cancelled, or got only NOT_APPLIED"));
        retryAllRequests(requests);
    }

    @Override
    public boolean checksBackups() {
        return true;
    }

    @Override
    public void checkRestoredCluster(Requests requests) {
        retryAllRequests(requests);
    }

    /** Retries as a client that runs the constructor, and that declares the home of the first version. */
    private void retryAllRequests(Requests requests) {
        Map<Long, Tally> talliesByEntryId = new HashMap<>();
        requests.exportTable(TALLIES).forEach(tally -> talliesByEntryId.put(tally.entryId(), tally));
        talliesByEntryId.values().forEach(tally -> assertEquals(1, tally.executionCount(), tally::toString));
        entriesByRequestId.keySet().stream()
                .gather(Gatherers.windowFixed(RETRY_GROUP_SIZE))
                .forEach(group -> group.stream()
                        .map(requestId -> submitRetry(requests, requestId))
                        .toList()
                        .forEach(retry -> checkRetry(retry.get(), talliesByEntryId)));
    }

    private Supplier<CallOutcome<Tally>> submitRetry(Requests requests, RequestId requestId) {
        RawEntry entry = entriesByRequestId.get(requestId);
        return requests.submitCall(
                TallyApplication.createVersion(0).function(), new Entry(entry.entryId(), entry.amount()), requestId);
    }

    private static void checkRetry(CallOutcome<Tally> outcome, Map<Long, Tally> talliesByEntryId) {
        ErrorCode code = outcome.error() == null ? null : outcome.error().getErrorCode();
        if (code != ErrorCode.REQUEST_EXPIRED && code != ErrorCode.REQUEST_CANCELLED) {
            Tally tally = outcome.requireResult().getValue();
            assertEquals(talliesByEntryId.getOrDefault(tally.entryId(), tally), tally);
        }
    }
}
