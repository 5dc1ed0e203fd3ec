package promisecheck;

import static promisecheck.StoreApplication.*;

import io.hotshard.api.*;
import io.hotshard.client.*;
import io.hotshard.client.core.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Each thread is the only user of two sites, and compares every result with its own copy of their rows. */
public final class StoreChecker {
    record RowKey(long firstKey, long secondKey) {}
    record RowValue(int hash, int valueBytes) {}
    record Request(Mutation change, RequestId requestId, Receipt receipt) {}

    static final Comparator<RowKey> KEY_ORDER = Comparator.comparingLong(RowKey::firstKey).thenComparingLong(RowKey::secondKey);
    static final int THREAD_COUNT = 4;
    static final Map<String, LongAdder> COUNTS = new ConcurrentSkipListMap<>();
    static final Map<String, String> OPTIONS = new HashMap<>();
    static volatile boolean isStopping;
    static volatile boolean hasViolation;
    static HotshardClient client;

    final Random random = new Random();
    final long firstSiteId;
    final List<TreeMap<RowKey, RowValue>> tables = IntStream.range(0, 4).mapToObj(_ -> new TreeMap<RowKey, RowValue>(KEY_ORDER)).toList();
    final List<Request> requests = new ArrayList<>();
    final long[] sequences = new long[2];
    final long[] transactionIds = new long[2];
    long storedBytes;

    StoreChecker(long firstSiteId) {
        this.firstSiteId = firstSiteId;
    }

    static int getOption(String name, int defaultValue) {
        return Integer.parseInt(OPTIONS.getOrDefault(name, "" + defaultValue));
    }

    static long addCount(String name, long increment) {
        LongAdder count = COUNTS.computeIfAbsent(name, _ -> new LongAdder());
        count.add(increment);
        return count.sum();
    }

    static void checkCondition(boolean isCorrect, String kind, Supplier<Object> detail) {
        if (!isCorrect) {
            hasViolation = true;
            if (addCount("VIOLATION." + kind, 1) <= 3) {
                System.out.println("VIOLATION " + kind + ": " + detail.get());
            }
        }
    }

    /** Returns null after a final error. */
    static <V extends Record> V resolveCall(Supplier<Result<V>> call) {
        while (true) {
            try {
                return call.get().getValue();
            } catch (CallException error) {
                if (addCount("error." + error.getErrorCode(), 1) <= 2) {
                    System.out.println(error.getErrorCode() + " " + error.getMessage());
                }
                if (error.isFinal()) {
                    return null;
                }
                java.util.concurrent.locks.LockSupport.parkNanos(20_000_000);
            }
        }
    }

    long drawElement(long... elements) {
        return elements[random.nextInt(elements.length)];
    }

    Run drawRun(boolean isShared) {
        boolean isFull = storedBytes > ((long) getOption("dataMib", 320) << 20) / THREAD_COUNT;
        int shape = random.nextInt(6);
        int valueBytes = shape < 3 ? (int) drawElement(0, 1, 7, 8, 8, 30, 200) : (int) drawElement(3, 900, 4000, 9000, 19_000, 65_000);
        int rowCount = 1 + random.nextInt(isShared ? 30 : shape < 3 ? 1500 : 25);
        long firstKey = (shape - 2) * (1L << 60) + (shape == 1 ? random.nextInt(3) : random.nextInt(shape < 3 ? 60_000 : 600));
        long step = drawElement(1, 1, 1, -1, 2, 3);
        if (shape == 5 && random.nextInt(4) == 0) {
            firstKey = Long.MAX_VALUE - random.nextInt(20);
        }
        return new Run(firstKey, shape == 1 ? random.nextInt(20_000) - 10_000 : 0, shape == 1 ? 0 : step, shape == 1 ? step : 0, rowCount,
                random.nextInt(100) < (isFull ? 85 : 20) ? -1 : valueBytes, random.nextInt());
    }

    void sendChange() {
        int homeIndex = random.nextInt(2);
        boolean isShared = random.nextInt(3) == 0;
        int ownerIndex = isShared ? random.nextInt(2) : homeIndex;
        Mutation change = new Mutation(firstSiteId + homeIndex, firstSiteId + ownerIndex, isShared, random.nextInt(10) == 0 ? random.nextInt(100) : 0,
                List.of(drawRun(isShared), drawRun(isShared)));
        RequestId requestId = RequestId.create(System.currentTimeMillis(), random);
        Receipt receipt = resolveCall(() -> client.call(APPLY_CHANGE, change, requestId, Duration.ofSeconds(5)));
        if (receipt == null) {
            return;
        }
        TreeMap<RowKey, RowValue> table = tables.get(2 * ownerIndex + (isShared ? 1 : 0));
        long digest = 0;
        for (Run run : change.runs()) {
            for (int index = 0; index < run.rowCount(); index++) {
                RowKey key = new RowKey(run.firstKey() + index * run.firstStep(), run.secondKey() + index * run.secondStep());
                RowValue replaced = run.valueBytes() < 0 ? table.remove(key) : table.put(key, new RowValue(hashValue(createValue(run, index)), run.valueBytes()));
                storedBytes += Math.max(0, run.valueBytes()) - (replaced == null ? 0 : replaced.valueBytes());
                digest = replaced == null ? digest : addRow(digest, key.firstKey(), key.secondKey(), replaced.hash());
            }
        }
        checkCondition(receipt.replacedDigest() == digest, "replacedRows", () -> change);
        checkCondition(receipt.sequence() == ++sequences[homeIndex], "sequence", () -> receipt + " " + change);
        checkCondition(receipt.transactionId() > transactionIds[homeIndex], "transactionId", () -> receipt);
        transactionIds[homeIndex] = receipt.transactionId();
        requests.add(new Request(change, requestId, receipt));
        addCount("changes", 1);
    }

    void checkRetry(Request request) {
        Receipt receipt = resolveCall(() -> client.call(APPLY_CHANGE, request.change(), request.requestId(), Duration.ofSeconds(5)));
        checkCondition(receipt != null && receipt.transactionId() == request.receipt().transactionId(), "retry", () -> request + " " + receipt);
        addCount("retries", 1);
    }

    /** Returns the key after the page, or null at the table's end. */
    RowKey checkPage(int tableIndex, RowKey startKey) {
        Page page = new Page(firstSiteId + tableIndex / 2, tableIndex % 2 == 1, startKey.firstKey(), startKey.secondKey(), 400);
        Iterator<Map.Entry<RowKey, RowValue>> rows = tables.get(tableIndex).tailMap(startKey, true).entrySet().iterator();
        long digest = 0;
        int rowCount = 0;
        for (; rowCount < page.limit() && rows.hasNext(); rowCount++) {
            Map.Entry<RowKey, RowValue> row = rows.next();
            digest = addRow(digest, row.getKey().firstKey(), row.getKey().secondKey(), row.getValue().hash());
        }
        PageDigest actual = resolveCall(() -> client.call(DIGEST_PAGE, page));
        checkCondition(actual == null || actual.equals(new PageDigest(rowCount, digest)), "page", () -> page + " " + actual);
        addCount("scannedRows", actual == null ? 0 : rowCount);
        return rows.hasNext() ? rows.next().getKey() : null;
    }

    void runLoop() {
        while (!isStopping) {
            sendChange();
            Run run = drawRun(false);
            checkPage(random.nextInt(4), new RowKey(run.firstKey(), run.secondKey()));
            if (!requests.isEmpty()) {
                checkRetry(requests.get(random.nextInt(requests.size())));
            }
            java.util.concurrent.locks.LockSupport.parkNanos(getOption("delayMs", 20) * 1_000_000L);
        }
        for (int tableIndex = 0; tableIndex < 4; tableIndex++) {
            addCount("finalRows", tables.get(tableIndex).size());
            for (RowKey key = new RowKey(Long.MIN_VALUE, Long.MIN_VALUE); key != null; ) {
                key = checkPage(tableIndex, key);
            }
        }
        addCount("finalBytes", storedBytes);
        requests.forEach(this::checkRetry);
        java.util.concurrent.locks.LockSupport.parkNanos(10_000_000_000L);
        for (long siteId : List.of(firstSiteId, firstSiteId + 1)) {
            Counter counter = resolveCall(() -> client.call(GET_COUNTER, new Site(siteId)));
            checkCondition(counter.executedCount() == counter.scheduledCount(), "timers", () -> counter);
            addCount("timers", counter.executedCount());
        }
    }

    public static void main(String[] arguments) throws Exception {
        Arrays.stream(arguments).skip(1).forEach(pair -> OPTIONS.put(pair.split("=")[0], pair.split("=")[1]));
        Files.write(Path.of(arguments[0], "sites.txt"), IntStream.range(0, 2 * THREAD_COUNT).mapToObj(index -> "site:" + index).toList());
        client = HotshardClient.connect(ClusterFile.readFile(Path.of(arguments[0], "client.json")));
        List<CompletableFuture<Void>> loops = IntStream.range(0, THREAD_COUNT)
                .mapToObj(index -> CompletableFuture.runAsync(new StoreChecker(2 * index)::runLoop, Thread::startVirtualThread))
                .toList();
        System.in.readAllBytes();
        isStopping = true;
        try {
            CompletableFuture.allOf(loops.toArray(CompletableFuture[]::new)).get(120, TimeUnit.SECONDS);
        } catch (ExecutionException | TimeoutException error) {
            checkCondition(false, "unfinished", () -> error);
        }
        System.out.println(COUNTS);
        System.exit(hasViolation ? 1 : 0);
    }
}
