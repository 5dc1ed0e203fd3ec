package io.hotshard.bench.measurement;

import io.hotshard.api.HotshardException;
import io.hotshard.bench.history.CallRecord;
import io.hotshard.bench.history.Status;
import io.hotshard.bench.measurement.Tally.Counter;
import io.hotshard.bench.measurement.Tally.Latency;
import io.hotshard.bench.workload.Operation;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** The counts and latencies of one generator thread, or the sum of several. Recording rarely allocates. */
public final class Measurements {
    /** Only this many of the most popular hot events have their own figures. */
    static final int MAX_MEASURED_EVENT_COUNT = 100;

    private static final int OPERATION_COUNT = Operation.values().length;

    private final List<Tally> allTallies = new ArrayList<>();
    /** By the second in which a call ended. The last window takes the calls that ended after the run's duration. */
    private final Tally[] windows;

    private final Tally[] functionTallies = new Tally[2 * OPERATION_COUNT];
    private final Tally steadyTally = addTally(Tally.createPeriodTally());
    private final Tally faultTally = addTally(Tally.createPeriodTally());
    private final Tally pausedWalletTally = addTally(Tally.createPeriodTally());
    private final Tally otherWalletTally = addTally(Tally.createPeriodTally());
    /** The milliseconds in which a paid order of the hot traffic was acknowledged. */
    private final BitSet paidMilliseconds;
    /** The milliseconds in which a hot call that was scheduled before the fault got its result after it. */
    private final BitSet backlogMilliseconds;

    private final GroupedLatencies shardLatencies = new GroupedLatencies();
    private final GroupedLatencies watchAges = new GroupedLatencies();
    private final GroupedSales salesByEvent;
    private final GroupedSales salesByWalletShard = new GroupedSales(1);
    private String firstError = "";

    public Measurements(int durationSeconds) {
        windows = new Tally[durationSeconds + 1];
        salesByEvent = new GroupedSales(windows.length);
        for (int second = 0; second < windows.length; second++) {
            windows[second] = addTally(Tally.createPeriodTally());
        }
        for (int index = 0; index < functionTallies.length; index++) {
            functionTallies[index] = addTally(new Tally(Status.values().length, 1));
        }
        paidMilliseconds = new BitSet(windows.length * 1_000);
        backlogMilliseconds = new BitSet(windows.length * 1_000);
    }

    public void recordSendLag(long scheduledUs, long nowUs) {
        getWindowAt(nowUs).recordLatency(Latency.SEND_LAG, nowUs - scheduledUs);
    }

    /** Records the machine's steal time during a second. Another thread may record calls meanwhile. */
    public void recordSteal(int second, long stealMs) {
        windows[second].addCount(Counter.STEAL_MS, stealMs);
    }

    /** Records that one client had paid orders at previousUs and nowUs, and none between. */
    public void recordClientGap(long previousUs, long nowUs) {
        getWindowAt(nowUs).recordLatency(Latency.CLIENT_GAP, nowUs - previousUs);
    }

    /** Records a call that was scheduled at scheduledUs and ended at nowUs. */
    public void recordCall(
            CallRecord call, boolean isHot, boolean isCrossShard, long scheduledUs, long nowUs, FaultPeriod fault) {
        Tally window = getWindowAt(nowUs);
        Tally function = getFunctionTally(isHot, call.operation);
        function.incrementCount(call.status);
        if (!call.status.isResult()) {
            window.incrementCount(isHot ? Counter.HOT_ERRORS : Counter.BACKGROUND_ERRORS);
            return;
        }
        long latencyUs = nowUs - scheduledUs;
        boolean isDuringFault = fault.overlapsInterval(scheduledUs, nowUs);
        Tally period = isDuringFault ? faultTally : steadyTally;
        if (!isDuringFault) {
            function.recordLatency(Latency.RESULT, latencyUs);
        }
        boolean isWrite = call.operation.isWrite();
        if (!isHot) {
            window.incrementCount(Counter.BACKGROUND_RESULTS);
            window.incrementCountIf(isWrite, Counter.BACKGROUND_WRITES);
            window.incrementCountIf(isWrite && call.isOk(), Counter.BACKGROUND_OK_WRITES);
            recordLatency(window, period, Latency.BACKGROUND, latencyUs);
            return;
        }
        window.incrementCount(Counter.HOT_RESULTS);
        window.incrementCountIf(isWrite, Counter.DECISIONS);
        window.incrementCountIf(isWrite && call.isOk(), Counter.STATE_CHANGES);
        recordLatency(window, period, Latency.RESULT, latencyUs);
        if (call.operation.isHighPriority()) {
            window.recordLatency(Latency.HIGH_PRIORITY, latencyUs);
        }
        if (!call.isOk()) {
            recordLatency(window, period, Latency.REJECTED, latencyUs);
        } else if (call.operation.createsOrder()) {
            window.incrementCount(Counter.PAID_ORDERS);
            window.incrementCountIf(isCrossShard, Counter.CROSS_SHARD_ORDERS);
            boolean isBeforeFault = scheduledUs < fault.startUs();
            window.incrementCountIf(isBeforeFault, Counter.PRE_FAULT_ORDERS);
            window.incrementCountIf(isBeforeFault && isCrossShard, Counter.PRE_FAULT_CROSS_SHARD_ORDERS);
            recordLatency(window, period, Latency.PAID, latencyUs);
            paidMilliseconds.set((int) (nowUs / 1_000));
        }
        if (scheduledUs <= fault.faultUs() && nowUs > fault.faultUs()) {
            backlogMilliseconds.set((int) (nowUs / 1_000));
        }
    }

    /** Also counts a hot call for its event and for the shard of its fan's wallet. */
    public void recordSale(CallRecord call, int walletShardId, boolean isFailedCheckout, long scheduledUs, long nowUs) {
        if (call.eventIndex < MAX_MEASURED_EVENT_COUNT) {
            salesByEvent.recordCall(call.eventIndex, call, isFailedCheckout, scheduledUs, nowUs);
        }
        salesByWalletShard.recordCall(walletShardId, call, isFailedCheckout, scheduledUs, nowUs);
    }

    /** Also counts a hot purchase that was scheduled while a wallet shard was paused in its fan's group. */
    public void recordPurchaseInPause(CallRecord call, boolean isWalletPaused, long latencyUs) {
        Tally group = getWalletTally(isWalletPaused);
        group.incrementCount(call.status.isResult() ? Counter.HOT_RESULTS : Counter.HOT_ERRORS);
        if (call.isOk()) {
            group.incrementCount(Counter.PAID_ORDERS);
            group.recordLatency(Latency.PAID, latencyUs);
        }
    }

    Tally getWalletTally(boolean isWalletPaused) {
        return isWalletPaused ? pausedWalletTally : otherWalletTally;
    }

    /** Keeps one error as the example for the report. */
    public void recordError(HotshardException error) {
        if (firstError.isEmpty()) {
            firstError = error.getErrorCode() + ": " + error.getMessage();
        }
    }

    String getFirstError() {
        return firstError;
    }

    public Tally getWindow(int second) {
        return windows[second];
    }

    public Tally mergeWindows() {
        Tally total = Tally.createPeriodTally();
        Arrays.stream(windows).forEach(total::mergeFrom);
        return total;
    }

    /** Returns the sampled ages of the watchers' results, by the ordinal of the operation. */
    public GroupedLatencies getWatchAges() {
        return watchAges;
    }

    /** Returns the latencies of the background calls, by the ID of their home shard. */
    public GroupedLatencies getShardLatencies() {
        return shardLatencies;
    }

    /** The keys are event indexes, and each second has a window. */
    public GroupedSales getSalesByEvent() {
        return salesByEvent;
    }

    /** The keys are shard IDs, and the run is one window. */
    public GroupedSales getSalesByWalletShard() {
        return salesByWalletShard;
    }

    Tally getFunctionTally(boolean isHot, Operation operation) {
        return functionTallies[(isHot ? 0 : OPERATION_COUNT) + operation.ordinal()];
    }

    Tally getPeriodTally(boolean isDuringFault) {
        return isDuringFault ? faultTally : steadyTally;
    }

    BitSet getPaidMilliseconds() {
        return paidMilliseconds;
    }

    BitSet getBacklogMilliseconds() {
        return backlogMilliseconds;
    }

    public void mergeFrom(Measurements other) {
        for (int index = 0; index < allTallies.size(); index++) {
            allTallies.get(index).mergeFrom(other.allTallies.get(index));
        }
        firstError = firstError.isEmpty() ? other.firstError : firstError;
        paidMilliseconds.or(other.paidMilliseconds);
        backlogMilliseconds.or(other.backlogMilliseconds);
        shardLatencies.mergeFrom(other.shardLatencies);
        watchAges.mergeFrom(other.watchAges);
        salesByEvent.mergeFrom(other.salesByEvent);
        salesByWalletShard.mergeFrom(other.salesByWalletShard);
    }

    public void writeTo(DataOutput output) throws IOException {
        output.writeUTF(firstError);
        shardLatencies.writeTo(output);
        for (Tally tally : allTallies) {
            tally.writeTo(output);
        }
        for (BitSet bits : List.of(paidMilliseconds, backlogMilliseconds)) {
            writeBits(bits, output);
        }
    }

    /** With isFirstRelease, input has the format of b3c411d, which lacks the latencies by shard. */
    public void mergeFrom(DataInput input, boolean isFirstRelease) throws IOException {
        String otherError = input.readUTF();
        firstError = firstError.isEmpty() ? otherError : firstError;
        if (!isFirstRelease) {
            shardLatencies.mergeFrom(input);
        }
        for (Tally tally : allTallies) {
            tally.mergeFrom(input, isFirstRelease);
        }
        for (BitSet bits : List.of(paidMilliseconds, backlogMilliseconds)) {
            bits.or(readBits(input));
        }
    }

    static void writeBits(BitSet bits, DataOutput output) throws IOException {
        byte[] bytes = bits.toByteArray();
        output.writeInt(bytes.length);
        output.write(bytes);
    }

    static BitSet readBits(DataInput input) throws IOException {
        byte[] bytes = new byte[input.readInt()];
        input.readFully(bytes);
        return BitSet.valueOf(bytes);
    }

    private Tally addTally(Tally tally) {
        allTallies.add(tally);
        return tally;
    }

    private Tally getWindowAt(long timeUs) {
        return windows[(int) Math.min(timeUs / 1_000_000, windows.length - 1)];
    }

    private static void recordLatency(Tally window, Tally period, Latency latency, long latencyUs) {
        window.recordLatency(latency, latencyUs);
        period.recordLatency(latency, latencyUs);
    }
}
