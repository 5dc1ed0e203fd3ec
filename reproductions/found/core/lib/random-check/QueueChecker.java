package promisecheck;

import static promisecheck.QueueApplication.*;

import io.hotshard.api.*;
import io.hotshard.client.*;
import io.hotshard.client.core.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/** Sends random programs until its standard input ends, and checks the history for strict serializability. */
public final class QueueChecker {
    record Entry(Program program, Report report, long startNs, long endNs) {}

    static final Queue<Entry> HISTORY = new ConcurrentLinkedQueue<>();
    static final Map<String, AtomicLong> COUNTS = new ConcurrentSkipListMap<>();
    static final Map<Long, Entry> PENDING_CALLS = new ConcurrentHashMap<>();
    static final AtomicLong LAST_PROGRAM_ID = new AtomicLong();
    static final Map<String, String> OPTIONS = new HashMap<>();
    static volatile boolean isStopping;
    static volatile boolean hasViolation;

    static int getOption(String name, int defaultValue) {
        return Integer.parseInt(OPTIONS.getOrDefault(name, "" + defaultValue));
    }

    static long countEvent(String name) {
        return COUNTS.computeIfAbsent(name, key -> new AtomicLong()).incrementAndGet();
    }

    static void reportViolation(String kind, Object detail) {
        hasViolation = true;
        if (countEvent("VIOLATION." + kind) <= 3) {
            System.out.println(java.time.LocalTime.now() + " VIOLATION " + kind + ": " + detail);
        }
    }

    static int drawElement(String name, String defaultValue) {
        String[] elements = OPTIONS.getOrDefault(name, defaultValue).split("\\+");
        return Integer.parseInt(elements[ThreadLocalRandom.current().nextInt(elements.length)]);
    }

    static Program createProgram(boolean isRead) {
        Random random = ThreadLocalRandom.current();
        int siteCount = getOption("siteCount", 8);
        List<Operation> operations = new ArrayList<>();
        boolean hasTimer = false;
        for (int count = 1 + random.nextInt(getOption("maxOperationCount", 4)); count > 0; count--) {
            int type = isRead ? drawElement("readTypes", "0+0+5+12+13+9+11") : drawElement("writeTypes", "0+1+1+2+2+3+3+3+3+4+5+6+7+8+9+10+11+12");
            if (hasTimer && (type == SCHEDULE || type == FAIL || type == CANCEL)) {
                continue;
            }
            hasTimer |= type == SCHEDULE;
            long argument = switch (type) {
                case READ, WRITE -> random.nextInt(4) + 4L * (random.nextInt(10) == 0 ? random.nextInt(getOption("maxPaddingBytes", 200)) : 0);
                case INSERT -> drawElement("keyModes", "0+1+2+3+4+5+6+7+8+9+10+11");
                case TRIM -> 1 + random.nextInt(12);
                case SCAN -> random.nextBoolean() ? 1000 : 5 + random.nextInt(30);
                case SCHEDULE -> random.nextInt(1500);
                case PROBE, PARTIAL_SCAN -> random.nextBoolean() ? random.nextInt(200) : System.currentTimeMillis() / 20 + random.nextInt(5);
                default -> random.nextInt(2);
            };
            operations.add(new Operation(type, type == SCAN ? siteCount : getSiteId(random.nextInt(siteCount)), argument));
        }
        return new Program(getSiteId(random.nextInt(100) < getOption("hotPercent", 0) ? 0 : random.nextInt(siteCount)), LAST_PROGRAM_ID.incrementAndGet(), operations);
    }

    /** Returns the result as text, or the code of a stored error. */
    static String resolveCall(HotshardClient client, TransactionFunction<Program, Report> function, Program program, RequestId requestId, boolean isFirstCall) {
        Random random = ThreadLocalRandom.current();
        long startNs = System.nanoTime();
        long startMs = System.currentTimeMillis();
        boolean isCancelling = false;
        while (true) {
            try {
                Duration timeout = Duration.ofMillis(random.nextInt(100) < getOption("shortTimeoutPercent", 5) ? 1 + random.nextInt(30) : 10_000);
                Result<Report> result = function == RUN_READ ? client.call(function, program)
                        : isCancelling ? client.cancelRequest(function, program, requestId).orElse(null) : client.call(function, program, requestId, timeout);
                if (result == null) {
                    countEvent("cancelled");
                    return ErrorCode.REQUEST_CANCELLED.name();
                }
                if (result.isOk() && isFirstCall) {
                    HISTORY.add(new Entry(program, result.getValue(), startNs, System.nanoTime()));
                    long errorMs = Math.max(startMs - result.getValue().timeMs(), result.getValue().timeMs() - System.currentTimeMillis());
                    if (errorMs > getOption("clockToleranceMs", 1)) {
                        reportViolation("timeOutsideCall", "errorMs=" + errorMs + " startOffsetMs=" + (result.getValue().timeMs() - startMs) + " " + program);
                    }
                }
                countEvent("latencyBelowMs." + (long) Math.pow(10, Math.ceil(Math.log10(1 + (System.nanoTime() - startNs) / 1e6))));
                return result.isOk() ? result.getValue().toString() : "REJECTED";
            } catch (CallException error) {
                if (countEvent("error." + error.getErrorCode()) <= 2) {
                    System.out.println(error.getErrorCode() + " " + error.getMessage());
                }
                if (error.isFinal()) {
                    if (error.getErrorCode() != ErrorCode.REQUEST_CANCELLED && !error.getMessage().contains("requested failure")) {
                        reportViolation("storedError", error + " " + program);
                    }
                    return error.getErrorCode().name();
                }
                isCancelling |= random.nextInt(100) < getOption("cancelPercent", 30);
                java.util.concurrent.locks.LockSupport.parkNanos(5_000_000);
            }
        }
    }

    static void runLoop(List<HotshardClient> clients) {
        Random random = ThreadLocalRandom.current();
        List<Runnable> retries = new ArrayList<>();
        while (!isStopping) {
            boolean isRead = random.nextInt(100) < getOption("readPercent", 20);
            Program program = createProgram(isRead);
            TransactionFunction<Program, Report> function = isRead ? RUN_READ : random.nextInt(8) == 0 ? RUN_COMPUTED : RUN_WRITE;
            RequestId requestId = RequestId.create(System.currentTimeMillis(), random);
            PENDING_CALLS.put(program.programId(), new Entry(program, null, System.nanoTime(), 0));
            String answer = resolveCall(clients.get(random.nextInt(clients.size())), function, program, requestId, true);
            PENDING_CALLS.remove(program.programId());
            countEvent("completed");
            if (!isRead && random.nextInt(10) == 0) {
                retries.add(() -> {
                    String laterAnswer = resolveCall(clients.get(random.nextInt(clients.size())), function, program, requestId, false);
                    if (!laterAnswer.equals(answer)) {
                        reportViolation("retryDiffers", program + " " + answer + " " + laterAnswer);
                    }
                });
            }
            if (!retries.isEmpty() && random.nextInt(12) == 0) {
                retries.get(random.nextInt(retries.size())).run();
            }
        }
    }

    public static void main(String[] arguments) throws Exception {
        Arrays.stream(arguments).skip(1).forEach(pair -> OPTIONS.put(pair.split("=")[0], pair.split("=")[1]));
        Files.write(Path.of(arguments[0], "sites.txt"), java.util.stream.IntStream.range(0, 8).mapToObj(index -> "site:" + getSiteId(index)).toList());
        List<HotshardClient> clients = new ArrayList<>();
        for (int index = 0; index < 2; index++) {
            clients.add(HotshardClient.connect(ClusterFile.readFile(Path.of(arguments[0], "client.json"))));
        }
        List<Thread> threads = new ArrayList<>();
        for (int index = 0; index < getOption("loopCount", 40); index++) {
            threads.add(Thread.startVirtualThread(() -> runLoop(clients)));
        }
        Thread.startVirtualThread(() -> {
            while (true) {
                java.util.concurrent.locks.LockSupport.parkNanos(10_000_000_000L);
                List<Entry> oldCalls = PENDING_CALLS.values().stream().filter(entry -> System.nanoTime() - entry.startNs() > 8e9).toList();
                System.out.println(java.time.LocalTime.now() + " completed=" + COUNTS.get("completed") + " oldCallCount=" + oldCalls.size() + " " + oldCalls.stream().limit(2).map(Entry::program).toList());
            }
        });
        System.in.readAllBytes();
        isStopping = true;
        long deadlineNs = System.nanoTime() + 40_000_000_000L;
        for (Thread thread : threads) {
            thread.join(Duration.ofNanos(Math.max(1, deadlineNs - System.nanoTime())));
        }
        if (!PENDING_CALLS.isEmpty()) {
            reportViolation("callsNeverEnd", PENDING_CALLS);
        }
        int siteCount = getOption("siteCount", 8);
        long[] siteIds = java.util.stream.IntStream.range(0, siteCount).mapToLong(QueueApplication::getSiteId).toArray();
        HotshardClient client = clients.getFirst();
        for (long siteId : siteIds) {
            while (client.call(LIST_TIMERS, new Page(siteId, Long.MAX_VALUE)).getValue().pendingCount() > 0) {
                if (System.nanoTime() > deadlineNs + 20e9) {
                    reportViolation("timerNeverRuns", siteId);
                    break;
                }
                Thread.sleep(300);
            }
            List<TimerReport> page;
            for (long firstId = 0; !(page = client.call(LIST_TIMERS, new Page(siteId, firstId)).getValue().reports()).isEmpty(); firstId = page.getLast().programId() + 1) {
                page.forEach(row -> HISTORY.add(new Entry(new Program(row.siteId(), -row.programId(), List.of()), row.report(), 0, 0)));
                COUNTS.computeIfAbsent("timers", key -> new AtomicLong()).addAndGet(page.size());
            }
        }
        for (long siteId : siteIds) {
            List<Operation> operations = List.of(new Operation(SCAN, siteCount, 1000), new Operation(SCAN_REGISTERS, 0, 0), new Operation(LOCAL, 0, 0), new Operation(TOGGLE, siteId, 0));
            OPTIONS.put("cancelPercent", "0");
            resolveCall(client, RUN_WRITE, new Program(siteId, 0, operations), RequestId.create(System.currentTimeMillis(), new Random()), true);
        }
        List<Entry> history = new ArrayList<>(HISTORY);
        if (getOption("staleReadControl", 0) == 1) {
            history.add(new Entry(null, new Report(List.of(new Observation("local/" + siteIds[0], 1, false)), List.of(), 0), System.nanoTime(), System.nanoTime()));
        }
        checkHistory(history);
        System.out.println(COUNTS);
        System.exit(hasViolation ? 1 : 0);
    }

    /** The graph has a vertex for each entry, and a chain with a vertex for each reply time. */
    static void checkHistory(List<Entry> history) {
        int entryCount = history.size();
        long[] endTimesNs = history.stream().mapToLong(Entry::endNs).filter(timeNs -> timeNs != 0).sorted().distinct().toArray();
        List<List<Integer>> successors = new ArrayList<>();
        for (int index = 0; index < entryCount + endTimesNs.length; index++) {
            successors.add(new ArrayList<>(index >= entryCount && index + 1 < entryCount + endTimesNs.length ? List.of(index + 1) : List.of()));
        }
        Map<String, Integer> writers = new HashMap<>();
        for (int index = 0; index < entryCount; index++) {
            Entry entry = history.get(index);
            for (String anomaly : entry.report().anomalies()) {
                if (OPTIONS.getOrDefault("ignoredAnomalies", "").contains(anomaly.split(":")[0])) {
                    countEvent("ignored." + anomaly.split(":")[0]);
                } else {
                    reportViolation(anomaly.split(":")[0], anomaly + " " + entry.program());
                }
            }
            for (Observation observation : entry.report().observations()) {
                if (observation.isWrite() && writers.put(observation.register() + "@" + (observation.version() + 1), index) != null) {
                    reportViolation("lostUpdate", observation + " " + entry.program());
                }
            }
            if (entry.endNs() != 0) {
                successors.get(index).add(entryCount + Arrays.binarySearch(endTimesNs, entry.endNs()));
                int position = Arrays.binarySearch(endTimesNs, entry.startNs());
                position = (position < 0 ? -position - 1 : position) - 1;
                if (position >= 0) {
                    successors.get(entryCount + position).add(index);
                }
            }
        }
        for (int index = 0; index < entryCount; index++) {
            for (Observation observation : history.get(index).report().observations()) {
                Integer writer = writers.get(observation.register() + "@" + observation.version());
                Integer nextWriter = writers.get(observation.register() + "@" + (observation.version() + 1));
                if (writer == null && observation.version() != 0) {
                    reportViolation("uncommittedRead", observation + " " + history.get(index).program());
                } else if (writer != null && writer != index) {
                    successors.get(writer).add(index);
                }
                if (nextWriter != null && nextWriter != index) {
                    successors.get(index).add(nextWriter);
                }
            }
        }
        int[] predecessorCounts = new int[successors.size()];
        successors.forEach(targets -> targets.forEach(target -> predecessorCounts[target]++));
        ArrayDeque<Integer> readyVertices = new ArrayDeque<>();
        for (int index = 0; index < predecessorCounts.length; index++) {
            if (predecessorCounts[index] == 0) {
                readyVertices.add(index);
            }
        }
        while (!readyVertices.isEmpty()) {
            for (int target : successors.get(readyVertices.remove())) {
                if (--predecessorCounts[target] == 0) {
                    readyVertices.add(target);
                }
            }
        }
        Map<Integer, Integer> predecessors = new TreeMap<>();
        for (int index = 0; index < predecessorCounts.length; index++) {
            for (int target : predecessorCounts[index] > 0 ? successors.get(index) : List.<Integer>of()) {
                predecessors.putIfAbsent(target, index);
            }
        }
        if (!predecessors.isEmpty()) {
            List<Integer> path = new ArrayList<>();
            Set<Integer> visited = new HashSet<>();
            int vertex = predecessors.keySet().iterator().next();
            for (; visited.add(vertex); vertex = predecessors.get(vertex)) {
                path.add(vertex);
            }
            reportViolation("dependencyCycle", path.subList(path.indexOf(vertex), path.size()).stream().filter(index -> index < entryCount).limit(8).map(history::get).toList());
        }
    }
}
