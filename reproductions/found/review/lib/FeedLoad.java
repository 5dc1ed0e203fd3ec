import static sample.CounterApplication.*;

import io.hotshard.api.*;
import io.hotshard.client.*;
import java.io.*;
import java.net.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.regex.*;

/** Sends increments, and checks every commit that Java, HTTP, TypeScript and command-line consumers receive. Options are system properties. */
public final class FeedLoad {
    record Row(String type, String table, long accountId, long slot, long count, long commitId) {}
    record Page(List<Row> rows, String cursor, boolean isLast) {}
    record Selection(boolean snapshot, String cursor, String slice, boolean exitWhenIdle) {}
    interface Source extends AutoCloseable { Page readPage() throws Exception; }

    static final int ACCOUNT_COUNT = Integer.getInteger("accounts", 12), SLOT_COUNT = Integer.getInteger("slots", 6), NODE_COUNT = Integer.getInteger("nodes", 3);
    static final int PADDING = Integer.getInteger("padding", 0), RECEIPT_PADDING = Integer.getInteger("receiptPadding", 0), SHOP_COUNT = Integer.getInteger("shops", 8);
    static final Map<Long, Long> acknowledgedCounts = new ConcurrentHashMap<>();
    static final Map<String, AtomicLong> statistics = new ConcurrentSkipListMap<>();
    static final AtomicLong violationCount = new AtomicLong(), nextEntryId = new AtomicLong(-1);
    static final long START_MS = System.currentTimeMillis();
    static volatile boolean isStopped;
    /** With the property lenient, commits may be split until standard input has a byte. */
    static volatile boolean isStrict = System.getProperty("lenient") == null;
    static HotshardClient feedClient;
    static String clusterPath = System.getProperty("cluster"), token = System.getProperty("token");

    static void logEvent(String text) { System.out.printf("<%5.1f> %s%n", (System.currentTimeMillis() - START_MS) / 1e3, text); }
    static void addCount(String name) { statistics.computeIfAbsent(name, k -> new AtomicLong()).incrementAndGet(); }
    static void recordMax(String name, long value) { statistics.computeIfAbsent(name, k -> new AtomicLong()).accumulateAndGet(value, Math::max); }
    static int drawInt(int bound) { return ThreadLocalRandom.current().nextInt(bound); }

    static final class Slot { long counter = -1, receipt, firstCount = -1; BitSet entries = new BitSet(); }

    static final class Checker {
        final String name; final boolean isSnapshot, isFromZero;
        final Map<Long, Slot> slots = new HashMap<>();
        final Map<Long, Long> commitIds = new HashMap<>(), deliveryTimesMs = new HashMap<>();
        int reportCount;
        Checker(String name, boolean isSnapshot, boolean isFromZero) { this.name = name; this.isSnapshot = isSnapshot; this.isFromZero = isFromZero; }
        void reportViolation(String text) { violationCount.incrementAndGet(); if (reportCount++ < 3) logEvent("VIOLATION " + name + ": " + text); }
        void applyPage(Page page) {
            Set<Long> openAccounts = new HashSet<>();
            for (Row row : page.rows) {
                long previous = commitIds.getOrDefault(row.accountId, 0L);
                if (row.commitId < previous) reportViolation("commitId decreases from " + previous + ": " + row);
                if (row.commitId != previous && openAccounts.contains(row.accountId) && !isSnapshot) checkAccount(row.accountId, "commit");
                openAccounts.add(row.accountId);
                commitIds.put(row.accountId, row.commitId);
                Slot slot = slots.computeIfAbsent(row.accountId * 1000 + row.slot, k -> new Slot());
                switch (row.table) {
                    case "counters" -> { if (row.count < slot.counter || (row.count == slot.counter && row.type.equals("PUT"))) reportViolation("counter was " + slot.counter + ": " + row); slot.counter = row.count; }
                    case "entries" -> { if (slot.entries.get((int) row.count) && row.type.equals("PUT")) reportViolation("repeated " + row); slot.entries.set((int) row.count); }
                    default -> slot.receipt = Math.max(slot.receipt, row.count);
                }
            }
            if (!isSnapshot) openAccounts.forEach(id -> checkAccount(id, "page"));
            long nowMs = System.currentTimeMillis();
            if (isFromZero && openAccounts.contains(1L)) { Long last = deliveryTimesMs.put(1L, nowMs); if (last != null) recordMax("maxDeliveryGapMs." + name, nowMs - last); }
        }
        void checkAccount(long accountId, String boundary) {
            if (!isStrict) return;
            for (int index = 0; index < SLOT_COUNT; index++) {
                Slot slot = slots.get(accountId * 1000 + index);
                if (slot == null) continue;
                if (slot.firstCount < 0) slot.firstCount = isSnapshot || isFromZero ? 1 : slot.entries.nextSetBit(0);
                if (slot.firstCount < 0 && slot.counter < 0) continue;
                long count = Math.max(0, slot.counter);
                if (slot.firstCount < 0 || slot.entries.nextClearBit((int) slot.firstCount) != count + 1 || slot.entries.length() > count + 1 || slot.receipt > count
                        || slot.entries.previousSetBit((int) slot.firstCount - 1) >= 0)
                    reportViolation(boundary + " ends with accountId=" + accountId + " slot=" + index + " counter=" + slot.counter + " receipt=" + slot.receipt + " first=" + slot.firstCount
                        + " firstMissing=" + slot.entries.nextClearBit((int) Math.max(1, slot.firstCount)) + " last=" + (slot.entries.length() - 1));
            }
        }
        void checkEnd(Map<Long, Long> minCounts) {
            for (long id = 1; id <= ACCOUNT_COUNT; id++) checkAccount(id, "feed");
            if (isStrict) minCounts.forEach((key, count) -> { if (!slots.containsKey(key) || slots.get(key).counter < count) reportViolation("the feed ends before key=" + key + " count=" + count); });
        }
    }

    static Source openJava(Selection selection, int bufferBytes) throws Exception {
        List<Table<?>> tables = List.of(COUNTERS, ENTRIES, RECEIPTS);
        var options = new ChangeFeedOptions(selection.snapshot, selection.cursor, selection.slice, false, selection.exitWhenIdle);
        var constructor = ChangeFeed.class.getDeclaredConstructors()[0];
        constructor.setAccessible(true);
        ChangeFeed feed = bufferBytes == 0 ? feedClient.openChangeFeed(tables, options) : (ChangeFeed) constructor.newInstance(feedClient.openEncodedChangeFeed(tables, options, bufferBytes, null), tables);
        return new Source() {
            public Page readPage() {
                ChangePage page = feed.readPage(Duration.ofMillis(300));
                return new Page(page.changes().stream().map(c -> switch (c.row()) {
                    case Counter r -> new Row(c.type().name(), "counters", r.accountId(), r.slot(), r.count(), c.commitId());
                    case Entry r -> new Row(c.type().name(), "entries", r.accountId(), r.slot(), r.count(), c.commitId());
                    case Receipt r -> new Row(c.type().name(), "receipts", r.accountId(), r.slot(), r.count(), c.commitId());
                    default -> throw new IllegalStateException();
                }).toList(), page.cursor(), feed.hasEnded());
            }
            public void close() { feed.close(); }
        };
    }

    static String getField(String line, String name) {
        int start = line.indexOf("\"" + name + "\":") + name.length() + 3, end = start;
        while (line.charAt(end) != ',' && line.charAt(end) != '}') end++;
        return line.substring(start, end).replace("\"", "");
    }

    static Source openLines(InputStream stream, Runnable onClose) {
        BufferedReader reader = new BufferedReader(new InputStreamReader(stream));
        return new Source() {
            public Page readPage() throws IOException {
                List<Row> rows = new ArrayList<>();
                for (String line; (line = reader.readLine()) != null; ) {
                    if (line.isBlank()) continue;
                    if (!line.startsWith("{") || !line.endsWith("}")) throw new IOException("text: " + line.substring(0, Math.min(200, line.length())));
                    String type = getField(line, "type");
                    if (type.equals("CURSOR")) return new Page(rows, getField(line, "cursor"), line.contains("\"isLast\":true"));
                    if (type.equals("ERROR")) throw new IOException(line);
                    rows.add(new Row(type, getField(line, "table"), Long.parseLong(getField(line, "accountId")), Long.parseLong(getField(line, "slot")),
                            Long.parseLong(getField(line, "count")), Long.parseLong(getField(line, "commitId"))));
                }
                throw new EOFException("cut");
            }
            public void close() { onClose.run(); }
        };
    }

    static Source openSource(String kind, Selection s) throws Exception {
        String options = "\"snapshot\":" + s.snapshot + ",\"exitWhenIdle\":" + s.exitWhenIdle + (s.cursor == null ? "" : ",\"cursor\":\"" + s.cursor + "\"") + (s.slice == null ? "" : ",\"slice\":\"" + s.slice + "\"");
        if (kind.equals("java")) return openJava(s, 0);
        if (kind.equals("small")) return openJava(s, 1024 << drawInt(7));
        if (kind.equals("http")) {
            var connection = (HttpURLConnection) URI.create("http://127.0.0.1:" + (7401 + 2 * drawInt(NODE_COUNT)) + "/v1/admin/changes").toURL().openConnection();
            connection.setDoOutput(true); connection.setReadTimeout(15000); connection.setRequestProperty("Authorization", "Bearer " + token); connection.setRequestProperty("Content-Type", "application/json");
            connection.getOutputStream().write(("{\"tables\":[\"counters\",\"entries\",\"receipts\"]," + options + "}").getBytes());
            if (connection.getResponseCode() != 200) throw new IOException(new String(connection.getErrorStream().readAllBytes()));
            return openLines(connection.getInputStream(), connection::disconnect);
        }
        List<String> command = new ArrayList<>(kind.equals("ts") ? List.of("node", System.getProperty("script"), clusterPath, token, "{" + options + "}")
                : List.of(System.getProperty("launcher"), "changes", "counters", "entries", "receipts", "--cluster", clusterPath));
        if (kind.equals("cli")) {
            if (s.snapshot) command.add("--snapshot");
            if (s.exitWhenIdle) command.add("--exit-when-idle");
            if (s.cursor != null) command.addAll(List.of("--cursor", s.cursor));
            if (s.slice != null) command.addAll(List.of("--slice", s.slice));
        }
        Process process = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
        return openLines(process.getInputStream(), process::destroyForcibly);
    }

    /** Resumes after at most maxPageCount pages each time. Returns the last cursor. */
    static String consumeFeed(String kind, Checker checker, Selection selection, int maxPageCount, long deadlineMs) {
        String cursor = selection.cursor;
        while (selection.exitWhenIdle || (!isStopped && System.currentTimeMillis() < deadlineMs)) {
            long startMs = System.currentTimeMillis();
            try (Source source = openSource(kind, new Selection(selection.snapshot, cursor, selection.slice, selection.exitWhenIdle))) {
                if (cursor == null) recordMax("maxStartMs." + kind, System.currentTimeMillis() - startMs);
                addCount("opens." + kind);
                for (int remaining = 1 + drawInt(maxPageCount); remaining > 0 && (selection.exitWhenIdle || (!isStopped && System.currentTimeMillis() < deadlineMs)); ) {
                    Page page = source.readPage();
                    checker.applyPage(page);
                    cursor = page.cursor;
                    recordMax("maxCursorLength", cursor.length());
                    recordMax("maxPageRows." + kind, page.rows.size());
                    remaining -= page.rows.isEmpty() ? 0 : 1;
                    if (page.isLast) return cursor;
                }
            } catch (Throwable e) {
                String text = e + (e instanceof HotshardException h ? " " + h.getErrorCode() : "") + (e.getCause() == null ? "" : " " + e.getCause());
                if (text.matches("(?s).*(HISTORY_LOST|CURSOR_EXPIRED|INVALID|INTERNAL|IllegalState|NullPointer|Malformed|IndexOut).*")) { checker.reportViolation(text + " cursor=" + cursor); if (checker.reportCount < 2) e.printStackTrace(); if (checker.reportCount > 5) return cursor; }
                String normalized = text.replaceAll("[0-9]+", "N");
                addCount("feedError." + normalized.substring(0, Math.min(260, normalized.length())));
                try { Thread.sleep(200); } catch (InterruptedException ignored) { return cursor; }
            }
        }
        return cursor;
    }

    static void sendCalls(HotshardClient client) {
        int pauseMs = Integer.getInteger("pauseMs", 0), localPercent = Integer.getInteger("localPercent", 10), pairPercent = Integer.getInteger("pairPercent", 20), intervalPercent = Integer.getInteger("intervalPercent", 10);
        while (!isStopped) {
            long accountId = drawInt(2) == 0 ? 1 : 1 + drawInt(ACCOUNT_COUNT), otherId = drawInt(100) < pairPercent ? 1 + drawInt(ACCOUNT_COUNT) : 0, slot = drawInt(SLOT_COUNT);
            boolean isLocal = drawInt(100) < localPercent, isInterval = drawInt(100) < intervalPercent;
            String kind = (isLocal ? "local" : "shop") + (otherId != 0 ? "Pair" : "") + (isInterval ? "Interval" : "");
            long startMs = System.currentTimeMillis();
            try {
                long count = client.call(isLocal ? INCREMENT_FROM_ACCOUNT : INCREMENT_FROM_SHOP,
                        new Increment(1 + drawInt(SHOP_COUNT), accountId, otherId == accountId ? 0 : otherId, slot, isInterval ? 0 : nextEntryId.getAndDecrement(), PADDING)).getValue().count();
                recordMax("maxCallMs." + kind, System.currentTimeMillis() - startMs);
                acknowledgedCounts.merge(accountId * 1000 + slot, count, Math::max);
                addCount("calls");
                if (drawInt(3) == 0) client.call(PUT_RECEIPT, new ReceiptRequest(accountId, slot, count, RECEIPT_PADDING));
                Thread.sleep(pauseMs);
            } catch (Exception e) {
                addCount("callError." + kind + "." + (e instanceof HotshardException h ? h.getErrorCode() : e));
            }
        }
    }

    public static void main(String[] arguments) throws Exception {
        HotshardClient client = HotshardClient.connect(ClusterFile.readFile(Path.of(clusterPath)));
        feedClient = HotshardClient.connect(ClusterFile.readFile(Path.of(clusterPath)));
        Map<String, Thread> threads = new LinkedHashMap<>();
        for (String specification : System.getProperty("consumers", "").split(",")) {
            if (specification.isEmpty()) continue;
            String[] parts = specification.split(":");
            String kind = parts[0], mode = parts[1];
            int maxPageCount = Integer.parseInt(parts[2]), sliceCount = parts.length > 3 ? Integer.parseInt(parts[3]) : 1;
            for (int index = 0; index < sliceCount; index++) {
                String slice = sliceCount == 1 ? null : index + "/" + sliceCount, name = specification + "#" + index;
                String firstCursor = mode.equals("all") ? consumeFeed("java", new Checker(name, false, true), new Selection(false, null, slice, true), 100, 0) : null;
                threads.put(name, Thread.ofPlatform().daemon().start(() -> {
                    Checker total = new Checker(name, false, true);
                    String cursor = firstCursor;
                    for (boolean isFinal = false; !isFinal; addCount("rounds." + name)) {
                        if (mode.equals("all")) cursor = consumeFeed(kind, total, new Selection(false, cursor, slice, false), maxPageCount, System.currentTimeMillis() + (kind.length() <= 3 ? 20000 : 3000));
                        isFinal = isStopped;
                        Map<Long, Long> minCounts = slice == null ? new HashMap<>(acknowledgedCounts) : Map.of();
                        long startMs = System.currentTimeMillis();
                        if (mode.equals("all")) {
                            cursor = consumeFeed(kind, total, new Selection(false, cursor, slice, true), 100000, 0);
                            total.checkEnd(minCounts);
                        } else if (mode.equals("snapshot")) {
                            Checker checker = new Checker(name, true, false);
                            boolean wasStrict = isStrict;
                            consumeFeed(kind, checker, new Selection(true, null, slice, true), maxPageCount, 0);
                            if (wasStrict) checker.checkEnd(minCounts);
                        } else {
                            consumeFeed(kind, new Checker(name, false, false), new Selection(false, null, slice, false), maxPageCount, startMs + 1500);
                        }
                        recordMax("maxRoundMs." + name, System.currentTimeMillis() - startMs);
                    }
                }));
            }
        }
        for (int index = Integer.getInteger("threads", 32); index > 0; index--) Thread.startVirtualThread(() -> sendCalls(client));
        logEvent("started");
        while (System.in.read() >= 0) isStrict = true;
        isStopped = true;
        long deadlineMs = System.currentTimeMillis() + 25000;
        for (var entry : threads.entrySet()) {
            entry.getValue().join(Math.max(1, deadlineMs - System.currentTimeMillis()));
            if (entry.getValue().isAlive()) logEvent("UNFINISHED " + entry.getKey());
        }
        statistics.forEach((name, value) -> System.out.println("  " + name + "=" + value));
        logEvent("violationCount=" + violationCount);
        Runtime.getRuntime().halt(violationCount.get() == 0 ? 0 : 1);
    }
}
