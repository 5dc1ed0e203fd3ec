package sample;

import io.hotshard.api.*;
import java.util.Arrays;
import java.util.List;

public final class ReminderApplication implements Application {
    public record Lateness(@PartitionId long accountId, long maxLatenessMs, long callCount) {}
    public record Reminder(long accountId, long dueMs) {}
    public record Job(long accountId, int count, boolean isFailing) {}

    static final PartitionKind ACCOUNT = PartitionKind.define("account");
    static final Table<Lateness> LATENESSES = Table.define(1, "latenesses", ACCOUNT, Lateness.class);

    /** Computes for 10 ms, a tenth of the CPU limit. */
    static final TransactionFunction<Job, Empty> RUN_JOB = TransactionFunction.define("runJob", Job.class, Empty.class)
            .homeIn(ACCOUNT, Job::accountId).makeInternal()
            .writes((context, job) -> {
                byte[] buffer = new byte[200_000];
                for (long startNs = System.nanoTime(); System.nanoTime() - startNs < 10_000_000; ) {
                    buffer[0] = (byte) Arrays.hashCode(buffer);
                }
                if (job.isFailing()) {
                    throw new IllegalStateException("isFailing=true");
                }
                return Result.ok(new Empty());
            });
    static final TransactionFunction<Job, Empty> SCHEDULE_JOBS = TransactionFunction.define("scheduleJobs", Job.class, Empty.class)
            .homeIn(ACCOUNT, Job::accountId)
            .writes((context, job) -> {
                for (int index = 0; index < job.count(); index++) {
                    context.schedule(context.getTimeMs() + 30L * index, RUN_JOB, job);
                }
                return Result.ok(new Empty());
            });
    static final TransactionFunction<Reminder, Empty> RUN_REMINDER = TransactionFunction.define("runReminder", Reminder.class, Empty.class)
            .homeIn(ACCOUNT, Reminder::accountId).makeInternal()
            .writes((context, reminder) -> {
                Lateness row = readLateness(context, reminder.accountId());
                context.put(LATENESSES, new Lateness(row.accountId(), Math.max(row.maxLatenessMs(), context.getTimeMs() - reminder.dueMs()), row.callCount() + 1));
                return Result.ok(new Empty());
            });
    static final TransactionFunction<Job, Lateness> SCHEDULE_REMINDER = TransactionFunction.define("scheduleReminder", Job.class, Lateness.class)
            .homeIn(ACCOUNT, Job::accountId)
            .writes((context, job) -> {
                long dueMs = context.getTimeMs() + 500;
                context.schedule(dueMs, RUN_REMINDER, new Reminder(job.accountId(), dueMs));
                return Result.ok(readLateness(context, job.accountId()));
            });

    static Lateness readLateness(TransactionContext context, long accountId) {
        Lateness row = context.get(LATENESSES, accountId);
        return row == null ? new Lateness(accountId, 0, 0) : row;
    }

    @Override
    public List<Table<?>> getTables() {
        return List.of(LATENESSES);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(RUN_JOB, SCHEDULE_JOBS, RUN_REMINDER, SCHEDULE_REMINDER);
    }
}
