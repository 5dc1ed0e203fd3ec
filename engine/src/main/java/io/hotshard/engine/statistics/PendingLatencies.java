package io.hotshard.engine.statistics;

import io.hotshard.api.TransactionFunction;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The replies of one batch, which are counted at its release. Reusable. */
public final class PendingLatencies {
    private static final int RECENT_RUN_BITS = 8;

    /** Replies that are counted alike, as those of one frame of a crowd usually are. */
    private static final class Run {
        /** Null while the object is spare, so that it matches no reply and keeps no application's classes loaded. */
        @Nullable
        TransactionFunction<?, ?> function;

        long partitionHash;
        long arrivalNs;
        int statusIndex;
        int replyCount;

        @Nullable
        ReplyCounter functionCounter;

        @Nullable
        ReplyCounter partitionCounter;
    }

    private final List<Run> runs = new ArrayList<>();
    private int runCount;
    /** Direct-mapped, because resumed calls of several frames and functions alternate. */
    private final @Nullable Run[] recentRuns = new Run[1 << RECENT_RUN_BITS];

    private @Nullable CallTrace oldestCall;

    /** Returns whether a call that arrived at arrivalNs will have the batch's highest latency so far. */
    public boolean isOldestArrival(long arrivalNs) {
        return oldestCall == null || arrivalNs < oldestCall.arrivalNs();
    }

    public void setOldestCall(CallTrace call) {
        oldestCall = call;
    }

    boolean tryExtendRun(TransactionFunction<?, ?> function, long partitionHash, long arrivalNs, int statusIndex) {
        Run run = recentRuns[getRecentIndex(function, arrivalNs, statusIndex)];
        if (run == null
                || run.function != function
                || run.partitionHash != partitionHash
                || run.arrivalNs != arrivalNs
                || run.statusIndex != statusIndex) {
            return false;
        }
        run.replyCount++;
        return true;
    }

    void startRun(
            TransactionFunction<?, ?> function,
            long partitionHash,
            long arrivalNs,
            int statusIndex,
            ReplyCounter functionCounter,
            @Nullable ReplyCounter partitionCounter) {
        if (runCount == runs.size()) {
            runs.add(new Run());
        }
        Run run = runs.get(runCount++);
        run.function = function;
        run.partitionHash = partitionHash;
        run.arrivalNs = arrivalNs;
        run.statusIndex = statusIndex;
        run.replyCount = 1;
        run.functionCounter = functionCounter;
        run.partitionCounter = partitionCounter;
        recentRuns[getRecentIndex(function, arrivalNs, statusIndex)] = run;
    }

    private static int getRecentIndex(TransactionFunction<?, ?> function, long arrivalNs, int statusIndex) {
        return (int) (((arrivalNs + function.getId() + statusIndex) * 0x9E3779B97F4A7C15L)
                >>> (Long.SIZE - RECENT_RUN_BITS));
    }

    /** Counts the replies as released at nowNs, empties this object, and returns the call with the highest latency. */
    public @Nullable CallTrace recordRelease(long nowNs) {
        for (int index = 0; index < runCount; index++) {
            Run run = runs.get(index);
            countRun(run, run.functionCounter, nowNs);
            countRun(run, run.partitionCounter, nowNs);
            run.function = null;
        }
        CallTrace slowestCall = oldestCall;
        runCount = 0;
        oldestCall = null;
        return slowestCall;
    }

    private static void countRun(Run run, @Nullable ReplyCounter counter, long nowNs) {
        if (counter != null) {
            counter.countStatus(run.statusIndex, run.replyCount);
            counter.recordLatency((nowNs - run.arrivalNs) / 1000, run.replyCount);
        }
    }
}
