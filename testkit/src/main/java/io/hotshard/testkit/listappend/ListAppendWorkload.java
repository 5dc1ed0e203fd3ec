package io.hotshard.testkit.listappend;

import io.hotshard.api.Application;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.testkit.BackupContent;
import io.hotshard.testkit.CallOutcome;
import io.hotshard.testkit.FeedState;
import io.hotshard.testkit.Requests;
import io.hotshard.testkit.Workload;
import io.hotshard.testkit.history.Attempt;
import io.hotshard.testkit.history.Attempt.Status;
import io.hotshard.testkit.history.CutChecker;
import io.hotshard.testkit.history.HistoryChecker;
import io.hotshard.testkit.history.ListKey;
import io.hotshard.testkit.history.Operation;
import io.hotshard.testkit.history.Transaction;
import io.hotshard.testkit.listappend.ListAppendApplication.ListRow;
import io.hotshard.testkit.listappend.ListAppendApplication.Observations;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Runs random list-append transactions in a simulation, and checks their history. */
public final class ListAppendWorkload implements Workload {
    private static final int REQUESTS_PER_READ_CROWD = 12;
    private static final int MAX_WATCH_DURATION_MS = 1_000;

    private final TransactionGenerator generator;
    private final RandomGenerator random;
    private final List<Attempt> history = new ArrayList<>();

    public ListAppendWorkload(RandomGenerator random) {
        this.random = random;
        generator =
                new TransactionGenerator(random, 0, random.nextInt(2, 9), random.nextInt(1, 5), random.nextDouble(0.8));
    }

    @Override
    public Application getApplication() {
        return new ListAppendApplication();
    }

    @Override
    public boolean allowsExpiredRequests() {
        return true;
    }

    @Override
    public void submitRequest(Requests requests) {
        Transaction transaction = generator.generateTransaction();
        requests.submitCancellableRequest(
                ListAppendApplication.selectFunction(transaction),
                transaction,
                outcome -> recordAttempt(transaction, outcome));
        if (random.nextInt(REQUESTS_PER_READ_CROWD) == 0) {
            transaction.findAppendedListRead().ifPresent(read -> submitReadCrowd(requests, read));
        }
    }

    /** The reads and watches overlap the append to their list, so one that joins an earlier read can miss it. */
    private void submitReadCrowd(Requests requests, Transaction read) {
        Consumer<CallOutcome<Observations>> recorder = outcome -> recordAttempt(read, outcome);
        requests.submitIdenticalReads(ListAppendApplication.READ_LISTS, read, 12, 1 << random.nextInt(2, 9), recorder);
        if (random.nextBoolean()) {
            requests.watchFunction(
                    ListAppendApplication.READ_LISTS, read, random.nextInt(MAX_WATCH_DURATION_MS), recorder);
        }
    }

    @Override
    public void checkInvariants(Requests requests) {
        for (Transaction read : generator.generateFinalReads()) {
            recordAttempt(read, requests.executeRequest(ListAppendApplication.READ_LISTS, read));
        }
        List<String> violations = new ArrayList<>(HistoryChecker.findViolations(history));
        violations.addAll(HistoryChecker.findLostScheduledCalls(history));
        requireNoViolations(violations);
    }

    @Override
    public boolean checksBackups() {
        return true;
    }

    @Override
    public void checkBackup(BackupContent content) {
        requireNoViolations(CutChecker.findViolations(
                history, collectLists(content.tables()), content.startNs(), content.isRestored()));
    }

    /** Adds each state to the history, as a read of all lists of its partition. */
    @Override
    public void checkFeedStates(List<FeedState> states) {
        Map<Long, List<Operation>> scansByHash = generator.generateFinalReads().stream()
                .flatMap(read -> read.operations().stream())
                .collect(Collectors.groupingBy(scan ->
                        ListAppendApplication.GROUP.hashPartition(scan.list().partitionId())));
        List<Attempt> attempts = new ArrayList<>(history);
        for (FeedState state : states) {
            List<Operation> scans = Objects.requireNonNull(scansByHash.get(state.partitionHash()));
            Map<ListKey, List<Long>> lists = collectLists(state.tables());
            List<List<Long>> observedLists = scans.stream()
                    .flatMap(scan -> scan.listObservedKeys().stream())
                    .map(list -> lists.getOrDefault(list, List.of()))
                    .toList();
            Transaction read = new Transaction(scans.getFirst().list().partitionId(), scans);
            attempts.add(new Attempt(
                    "feed state " + attempts.size(), read, state.startNs(), Long.MAX_VALUE, Status.OK, observedLists));
        }
        requireNoViolations(HistoryChecker.findViolations(attempts));
    }

    private static Map<ListKey, List<Long>> collectLists(BackupContent.TableExporter tables) {
        Map<ListKey, List<Long>> lists = new LinkedHashMap<>();
        for (Table<ListRow> table : List.of(ListAppendApplication.LENDABLE_LISTS, ListAppendApplication.HOME_LISTS)) {
            for (ListRow row : tables.exportTable(table)) {
                ListKey list = new ListKey(table.isLendable(), row.partitionId(), row.key());
                lists.computeIfAbsent(list, _ -> new ArrayList<>()).addAll(row.elements());
            }
        }
        return lists;
    }

    private static void requireNoViolations(List<String> violations) {
        if (!violations.isEmpty()) {
            throw new AssertionError(violations.size() + " violations; the first: " + violations.getFirst());
        }
    }

    private void recordAttempt(Transaction transaction, CallOutcome<Observations> outcome) {
        Result<Observations> result = outcome.result();
        Status status = result == null
                ? ListAppendApplication.classifyError(Objects.requireNonNull(outcome.error()))
                : Status.valueOf(result.getStatus());
        List<List<Long>> observedLists = List.of();
        if (result != null && result.isOk()) {
            observedLists = result.getValue().lists();
        }
        String requestId =
                outcome.requestId() == null ? null : outcome.requestId().toString();
        history.add(new Attempt(requestId, transaction, outcome.startNs(), outcome.endNs(), status, observedLists));
    }
}
