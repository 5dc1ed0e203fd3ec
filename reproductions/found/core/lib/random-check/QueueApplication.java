package promisecheck;

import io.hotshard.api.*;
import java.util.*;

/** Interprets random programs. Each result lists the versions that the call has read and replaced. */
public final class QueueApplication implements Application {
    public static final int READ = 0, WRITE = 1, LOCAL = 2, INSERT = 3, TRIM = 4, SCAN = 5, TOGGLE = 6, SCHEDULE = 7, CANCEL = 8, PROBE = 9, FAIL = 10,
            PARTIAL_SCAN = 11, SCAN_REGISTERS = 12, READ_LOCAL = 13;
    static final String[] COLLIDING_NAMES = {"26ae7f583b18dc97", "785ea8e8a1b3d23a"};
    static final UUID[] REGISTER_KEYS = {new UUID(0, 0), new UUID(Long.MIN_VALUE, Long.MIN_VALUE), new UUID(-1, -1), new UUID(5, 5)};

    public record Operation(int type, long siteId, long argument) {}
    public record Program(long homeId, long programId, List<Operation> operations) {}
    public record Observation(String register, long version, boolean isWrite) {}
    public record Report(List<Observation> observations, List<String> anomalies, long timeMs) {}
    public record Register(@PartitionId long siteId, @Key UUID key, long version, long timeMs, byte[] padding) {}
    public record Local(@PartitionId long siteId, long version, long timeMs, long transactionId) {}
    public record Item(@PartitionId long siteId, @Key long firstKey, @Key long secondKey, long writerId, long sequence) {}
    public record ItemKey(long firstKey, long secondKey) {}
    public record ItemQueue(@PartitionId long siteId, @Key long ownerId, long head, long tail, List<ItemKey> keys) {}
    public record Name(@PartitionId long siteId, @Key int group, @Key String name, long version) {}
    public record Timer(@PartitionId long siteId, @Key long programId, ScheduledCall call, long dueMs) {}
    public record TimerReport(@PartitionId long siteId, @Key long programId, @Key long transactionId, Report report) {}
    public record Page(long homeId, long firstProgramId) {}
    public record TimerReports(List<TimerReport> reports, int pendingCount) {}
    public enum Rejection { REQUESTED }

    static final PartitionKind SITE = PartitionKind.define("site");
    static final Table<Register> REGISTERS = Table.defineLendable(1, "registers", SITE, Register.class);
    static final Table<Local> LOCALS = Table.define(2, "locals", SITE, Local.class);
    static final Table<Item> ITEMS = Table.defineLendable(3, "items", SITE, Item.class);
    static final Table<ItemQueue> QUEUES = Table.define(4, "queues", SITE, ItemQueue.class);
    static final Table<Name> NAMES = Table.defineLendable(5, "names", SITE, Name.class);
    static final Table<Timer> TIMERS = Table.define(6, "timers", SITE, Timer.class);
    static final Table<TimerReport> TIMER_REPORTS = Table.define(7, "timerReports", SITE, TimerReport.class);

    public static final TransactionFunction<Program, Report> RUN_TIMER = TransactionFunction.define("runTimer", Program.class, Report.class)
            .homeIn(SITE, Program::homeId).makeInternal().writes(QueueApplication::runTimer);
    public static final TransactionFunction<Program, Report> RUN_WRITE = TransactionFunction.define("runWrite", Program.class, Report.class)
            .homeIn(SITE, Program::homeId).rejectWith(Rejection.class).writes(QueueApplication::runProgram);
    public static final TransactionFunction<Program, Report> RUN_COMPUTED = TransactionFunction.define("runComputed", Program.class, Report.class)
            .homeIn(SITE, program -> Long.reverse(Long.reverse(program.homeId()))).rejectWith(Rejection.class).writes(QueueApplication::runProgram);
    public static final TransactionFunction<Program, Report> RUN_READ = TransactionFunction.define("runRead", Program.class, Report.class)
            .homeIn(SITE, Program::homeId).rejectWith(Rejection.class).reads(QueueApplication::runProgram);
    public static final TransactionFunction<Page, TimerReports> LIST_TIMERS = TransactionFunction.define("listTimers", Page.class, TimerReports.class)
            .homeIn(SITE, Page::homeId).reads((context, page) -> Result.ok(new TimerReports(
                    context.scan(TIMER_REPORTS, page.homeId(), page.firstProgramId(), 200), context.scan(TIMERS, page.homeId(), Long.MIN_VALUE, 5000).size())));

    @Override
    public List<Table<?>> getTables() {
        return List.of(REGISTERS, LOCALS, ITEMS, QUEUES, NAMES, TIMERS, TIMER_REPORTS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(RUN_TIMER, RUN_WRITE, RUN_COMPUTED, RUN_READ, LIST_TIMERS);
    }

    /** The first sites have the hashes at the ends and in the middle of the hash space. */
    public static long getSiteId(int index) {
        long[] hashes = {0, Long.MIN_VALUE, Long.MAX_VALUE, -1, 1, Long.MIN_VALUE + 1, Long.MAX_VALUE - 1};
        return index < hashes.length ? SITE.getPartitionId(hashes[index]) : index;
    }

    static Result<Report> runTimer(TransactionContext context, Program program) {
        Report report = runProgram(context, program).getValue();
        List<String> anomalies = new ArrayList<>(report.anomalies());
        Timer timer = context.get(TIMERS, program.homeId(), program.programId());
        if (timer == null || timer.dueMs() > context.getTimeMs()) {
            anomalies.add("timerRepeatedOrEarly: " + timer + " at timeMs=" + context.getTimeMs());
        }
        context.delete(TIMERS, program.homeId(), program.programId());
        context.put(TIMER_REPORTS, new TimerReport(program.homeId(), program.programId(), context.getTransactionId(), new Report(report.observations(), anomalies, 0)));
        return Result.ok(report);
    }

    static Result<Report> runProgram(TransactionContext context, Program program) {
        List<Observation> observations = new ArrayList<>();
        List<String> anomalies = new ArrayList<>();
        long homeId = program.homeId();
        long timeMs = context.getTimeMs();
        for (int index = 0; index < program.operations().size(); index++) {
            Operation operation = program.operations().get(index);
            long siteId = operation.siteId();
            long argument = operation.argument();
            switch (operation.type()) {
                case READ, WRITE -> {
                    UUID key = REGISTER_KEYS[(int) (argument % 4)];
                    Register row = context.get(REGISTERS, siteId, key);
                    long version = row == null ? 0 : row.version();
                    if (row != null && row.timeMs() > timeMs) {
                        anomalies.add("lentTimeDecreased: differenceMs=" + (row.timeMs() - timeMs));
                    }
                    observations.add(new Observation("register/" + siteId + "/" + key, version, operation.type() == WRITE));
                    if (operation.type() == WRITE) {
                        context.put(REGISTERS, new Register(siteId, key, version + 1, timeMs, new byte[(int) (argument / 4)]));
                    }
                }
                case SCAN_REGISTERS -> {
                    Map<UUID, Long> versions = new HashMap<>();
                    context.scan(REGISTERS, homeId, (Object) null, 10).forEach(row -> versions.put(row.key(), row.version()));
                    for (UUID key : REGISTER_KEYS) {
                        observations.add(new Observation("register/" + homeId + "/" + key, versions.getOrDefault(key, 0L), false));
                    }
                }
                case LOCAL, READ_LOCAL -> {
                    Local row = Objects.requireNonNullElse(context.get(LOCALS, homeId), new Local(homeId, 0, 0, 0));
                    observations.add(new Observation("local/" + homeId, row.version(), operation.type() == LOCAL));
                    if (row.timeMs() > timeMs) {
                        anomalies.add("partitionTimeDecreased: differenceMs=" + (row.timeMs() - timeMs));
                    }
                    if (operation.type() == LOCAL) {
                        if (row.transactionId() > context.getTransactionId()) {
                            anomalies.add("transactionIdDecreased: " + row + " " + context.getTransactionId());
                        }
                        context.put(LOCALS, new Local(homeId, row.version() + 1, timeMs, context.getTransactionId()));
                    }
                }
                case INSERT -> insertItem(context, homeId, siteId, (int) argument, observations);
                case TRIM -> {
                    ItemQueue queue = getQueue(context, homeId, siteId);
                    int count = (int) Math.max(0, Math.min(argument, queue.keys().size() - 1));
                    for (int offset = 0; offset < count; offset++) {
                        ItemKey key = queue.keys().get(offset);
                        Item item = context.get(ITEMS, siteId, key.firstKey(), key.secondKey());
                        if (item == null || item.writerId() != homeId || item.sequence() != queue.head() + offset + 1) {
                            anomalies.add("itemLost: " + key + " " + item);
                        }
                        context.delete(ITEMS, siteId, key.firstKey(), key.secondKey());
                        observations.add(new Observation("head/" + siteId + "/" + homeId, queue.head() + offset, true));
                    }
                    context.put(QUEUES, new ItemQueue(homeId, siteId, queue.head() + count, queue.tail(), queue.keys().subList(count, queue.keys().size())));
                }
                case SCAN -> scanItems(context, homeId, (int) siteId, (int) argument, observations, anomalies);
                case PARTIAL_SCAN -> context.scan(ITEMS, homeId, argument, 3);
                case PROBE -> context.get(ITEMS, siteId, argument, 0);
                case TOGGLE -> {
                    Name first = context.get(NAMES, siteId, 0, COLLIDING_NAMES[0]);
                    Name second = context.get(NAMES, siteId, 0, COLLIDING_NAMES[1]);
                    long version = first != null ? first.version() : second != null ? second.version() : 0;
                    if ((first != null && (second != null || version % 2 != 0)) || (second != null && version % 2 != 1)) {
                        anomalies.add("collision: " + first + " " + second);
                    }
                    context.delete(NAMES, siteId, 0, COLLIDING_NAMES[(int) (version % 2)]);
                    context.put(NAMES, new Name(siteId, 0, COLLIDING_NAMES[(int) ((version + 1) % 2)], version + 1));
                    context.delete(NAMES, siteId, 0, COLLIDING_NAMES[(int) (version % 2)]);
                    observations.add(new Observation("name/" + siteId, version, true));
                }
                case SCHEDULE -> {
                    Program remainder = new Program(homeId, program.programId(), program.operations().subList(index + 1, program.operations().size()));
                    context.put(TIMERS, new Timer(homeId, program.programId(), context.schedule(timeMs + argument, RUN_TIMER, remainder), timeMs + argument));
                    index = program.operations().size();
                }
                case CANCEL -> {
                    for (Timer timer : context.scan(TIMERS, homeId, Long.MIN_VALUE, 1)) {
                        context.cancel(timer.call());
                        context.delete(TIMERS, homeId, timer.programId());
                    }
                }
                default -> {
                    if (argument == 0) {
                        throw new InvalidArgumentException("requested failure");
                    }
                    return Result.reject(Rejection.REQUESTED);
                }
            }
        }
        return Result.ok(new Report(observations, anomalies, timeMs));
    }

    static ItemQueue getQueue(TransactionContext context, long homeId, long ownerId) {
        return Objects.requireNonNullElse(context.get(QUEUES, homeId, ownerId), new ItemQueue(homeId, ownerId, 0, 0, List.of()));
    }

    static void insertItem(TransactionContext context, long homeId, long ownerId, int mode, List<Observation> observations) {
        ItemQueue queue = getQueue(context, homeId, ownerId);
        long sequence = queue.tail() + 1;
        ItemKey key = switch (mode) {
            case 0 -> new ItemKey(context.getTransactionId(), homeId);
            case 1 -> new ItemKey(homeId, context.getTransactionId());
            case 2 -> new ItemKey(-3 * context.getTransactionId(), homeId);
            case 3 -> new ItemKey(homeId, -context.getTransactionId());
            case 4 -> new ItemKey(context.getTransactionId(), 0);
            case 5 -> new ItemKey(homeId, sequence);
            case 6 -> new ItemKey(context.getTimeMs(), homeId);
            case 7 -> new ItemKey(context.getTimeMs(), context.getTransactionId());
            case 8 -> new ItemKey(sequence, 0);
            case 9 -> new ItemKey(context.getTimeMs() / 20, 0);
            case 10 -> new ItemKey(Long.MAX_VALUE - context.getTimeMs(), homeId);
            case 12 -> new ItemKey(new Random().nextLong(), new Random().nextLong() >> 1);
            case 13 -> new ItemKey(homeId, new Random().nextLong() >> 1);
            case 14 -> new ItemKey(context.getTransactionId() * ((1L << 41) + 1), homeId);
            case 15 -> new ItemKey(Long.hashCode(context.getTransactionId() * 0x9E3779B97F4A7C15L), 0);
            case 16 -> new ItemKey(Long.MAX_VALUE - 500 + context.getTimeMs() % 1000, homeId);
            case 17 -> new ItemKey(Long.MAX_VALUE - 5000 + context.getTransactionId() % 10000, -context.getTimeMs());
            case 18 -> new ItemKey(context.getTransactionId() << 50, context.getTimeMs() * 0x9E3779B97F4A7C15L >> 1);
            default -> new ItemKey(Long.MIN_VALUE, Long.MIN_VALUE + sequence % 4);
        };
        if (queue.keys().size() < 40 && context.get(ITEMS, ownerId, key.firstKey(), key.secondKey()) == null) {
            context.put(ITEMS, new Item(ownerId, key.firstKey(), key.secondKey(), homeId, sequence));
            List<ItemKey> keys = new ArrayList<>(queue.keys());
            keys.add(key);
            context.put(QUEUES, new ItemQueue(homeId, ownerId, queue.head(), sequence, keys));
            observations.add(new Observation("tail/" + ownerId + "/" + homeId, queue.tail(), true));
        }
    }

    static void scanItems(TransactionContext context, long homeId, int siteCount, int pageSize, List<Observation> observations, List<String> anomalies) {
        Map<Long, LongSummaryStatistics> sequences = new HashMap<>();
        for (int index = 0; index < siteCount; index++) {
            sequences.put(getSiteId(index), new LongSummaryStatistics());
        }
        List<Item> page = context.scan(ITEMS, homeId, Long.MIN_VALUE, Long.MIN_VALUE, pageSize);
        while (!page.isEmpty()) {
            page.forEach(item -> sequences.get(item.writerId()).accept(item.sequence()));
            page = page.size() < pageSize ? List.of() : context.scan(ITEMS, homeId, page.getLast().firstKey(), page.getLast().secondKey() + 1, pageSize);
        }
        for (long writerId : sequences.keySet()) {
            LongSummaryStatistics range = sequences.get(writerId);
            boolean isEmpty = range.getCount() == 0;
            if (!isEmpty && range.getMax() - range.getMin() + 1 != range.getCount()) {
                anomalies.add("scanHasGap: " + range);
            }
            observations.add(new Observation("tail/" + homeId + "/" + writerId, isEmpty ? 0 : range.getMax(), false));
            observations.add(new Observation("head/" + homeId + "/" + writerId, isEmpty ? 0 : range.getMin() - 1, false));
        }
    }
}
