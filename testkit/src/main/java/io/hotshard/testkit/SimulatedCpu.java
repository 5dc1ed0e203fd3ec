package io.hotshard.testkit;

import io.hotshard.protocol.MachineLoad;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * One machine's CPU, which the kernel's network stack and the server process share. Until {@link #setCosts}, all work
 * runs at once and takes no time. From then on it is queued, and the frames that wait on one socket share one
 * packet and one read, as they do with TCP.
 */
final class SimulatedCpu {
    /** Under contention the network stack gets this many times the process's share. */
    private static final int NETWORK_WEIGHT = 3;

    private static final int NOMINAL_SPEED = 3_000;
    /** The time that a server needs to measure a change of its speed. */
    private static final long SPEED_MEASUREMENT_NS = 1_250 * EventQueue.MS;

    private static final long UTILIZATION_SAMPLE_NS = 250 * EventQueue.MS;
    private static final int UTILIZATION_SAMPLE_COUNT = 3;

    /** A saturated two-core machine still has some idle time. */
    private static final int SATURATED_UTILIZATION_PERCENT = 88;

    private static final int MIN_STALL_MS = 10;
    private static final int MAX_STALL_MS = 100;

    /** The hypervisor withholds the CPU once in a period of up to this length. */
    private static final int MAX_STEAL_PERIOD_MS = 20;

    /** Totals since the machine was created. Frames and packets count both directions. */
    record Usage(long busyNs, long frameCount, long packetCount, long diskTaskCount) {
        /** Returns the usage per second since start, which was secondCount seconds earlier. */
        Usage computeRates(Usage start, int secondCount) {
            return new Usage(
                    (busyNs - start.busyNs) / secondCount,
                    (frameCount - start.frameCount) / secondCount,
                    (packetCount - start.packetCount) / secondCount,
                    (diskTaskCount - start.diskTaskCount) / secondCount);
        }
    }

    private record Outbound(Object socket) {}

    /** Tasks in arrival order. Those with one key run together, at the position of the first. */
    private static final class RunQueue {
        final SequencedMap<Object, List<Runnable>> tasksByKey = new LinkedHashMap<>();

        void addTask(Object key, Runnable task) {
            List<Runnable> tasks = tasksByKey.computeIfAbsent(key, _ -> new ArrayList<>());
            if (tasks.isEmpty() || !tasks.getLast().equals(task)) {
                tasks.add(task);
            }
        }

        boolean isEmpty() {
            return tasksByKey.isEmpty();
        }

        List<Runnable> removeFirstTasks() {
            return tasksByKey.pollFirstEntry().getValue();
        }
    }

    private final EventQueue events;
    private final Consumer<Runnable> process;
    private final RunQueue networkQueue = new RunQueue();
    private final RunQueue processQueue = new RunQueue();
    private final Map<Object, TcpAcknowledgements> acknowledgementsBySocket = new HashMap<>();
    private final ArrayDeque<MachineLoad> loadSamples = new ArrayDeque<>();
    private int utilizationPercent;
    private int stolenPercent;
    private CpuCosts costs = CpuCosts.NONE;
    private boolean limited;
    private long acknowledgementNs;
    private double stealFraction;
    private int costFactor = 1;
    private double slowdown = 1;
    private int previousSpeed = NOMINAL_SPEED;
    private long measurementEndNs = Long.MIN_VALUE;
    private boolean quantumScheduled;
    private long busyUntilNs;
    /** How far the network stack is ahead of its share. */
    private long networkLeadNs;

    private long busyNs;
    private long frameCount;
    private long packetCount;
    private long diskTaskCount;

    /** Creates a CPU that passes each task of the server to process when it is scheduled. */
    SimulatedCpu(EventQueue events, Consumer<Runnable> process) {
        this.events = events;
        this.process = process;
    }

    /** Limits the CPU from now on, and draws its stalls from random. Call it once. */
    void setCosts(CpuCosts newCosts, RandomGenerator random) {
        costs = newCosts;
        limited = true;
        scheduleStall(random);
    }

    /** From now on, charges costNs for each of the {@link TcpAcknowledgements}, and counts it as a packet. */
    void setAcknowledgementCost(long costNs) {
        acknowledgementNs = costNs;
    }

    /** Returns whether packets follow TCP, where the frames of one write also arrive together. */
    boolean modelsTcp() {
        return acknowledgementNs > 0;
    }

    /** Withholds the CPU for fraction of the time, which the utilization meter notices. A positive fraction must stay positive. */
    void setSteal(double fraction, RandomGenerator random) {
        if (stealFraction == 0) {
            scheduleSteal(random);
        }
        stealFraction = fraction;
    }

    /** Starts to measure the utilization as a server does, which is otherwise unknown. */
    void startUtilizationMeter() {
        long startBusyNs = busyNs;
        events.schedule(UTILIZATION_SAMPLE_NS, () -> {
            double fraction = (busyNs - startBusyNs) / (UTILIZATION_SAMPLE_NS * (1 - stealFraction));
            loadSamples.add(new MachineLoad(
                    0, (int) (SATURATED_UTILIZATION_PERCENT * Math.min(1, fraction)), (int) (100 * stealFraction)));
            if (loadSamples.size() == UTILIZATION_SAMPLE_COUNT) {
                utilizationPercent = loadSamples.stream()
                                .mapToInt(MachineLoad::utilizationPercent)
                                .sum()
                        / UTILIZATION_SAMPLE_COUNT;
                stolenPercent = loadSamples.stream()
                                .mapToInt(MachineLoad::stolenPercent)
                                .sum()
                        / UTILIZATION_SAMPLE_COUNT;
                loadSamples.remove();
            }
            startUtilizationMeter();
        });
    }

    MachineLoad getMachineLoad() {
        return new MachineLoad(getMeasuredSpeed(), utilizationPercent, stolenPercent);
    }

    /** Makes all work take factor times as long, without a change of the CPU's speed. */
    void setCostFactor(int factor) {
        costFactor = factor;
    }

    /** Divides the CPU's nominal speed by factor. */
    void setSlowdown(double factor) {
        if (factor != slowdown) {
            startSpeedMeasurement();
            slowdown = factor;
        }
    }

    private int getMeasuredSpeed() {
        return events.getMonotonicNs() < measurementEndNs
                ? previousSpeed
                : (int) (NOMINAL_SPEED * (100 - stolenPercent) / 100.0 / slowdown);
    }

    private void startSpeedMeasurement() {
        previousSpeed = getMeasuredSpeed();
        measurementEndNs = events.getMonotonicNs() + SPEED_MEASUREMENT_NS;
    }

    /** Returns the true time as the machine sees it, which advances within a task as that is charged for its work. */
    long getTimeNs() {
        return Math.max(events.getMonotonicNs(), busyUntilNs);
    }

    Usage getUsage() {
        return new Usage(busyNs, frameCount, packetCount, diskTaskCount);
    }

    boolean isLimited() {
        return limited;
    }

    /** Runs task in the process. A task that is already waiting, such as a poll, runs only once. */
    void submitTask(Runnable task) {
        submitToProcess(task, task);
    }

    /** Runs handler in the process, after the earlier input of socket. A close has frameBytes=0. */
    void receiveFrame(Object socket, int frameBytes, Runnable handler) {
        submitToNetwork(
                socket,
                () -> submitToProcess(socket, () -> {
                    chargeFrame(frameBytes);
                    handler.run();
                }));
    }

    /** Runs transmission when the frame leaves the machine, after the earlier output of socket. */
    void sendFrame(Object socket, int frameBytes, Runnable transmission) {
        chargeFrame(frameBytes);
        submitToNetwork(new Outbound(socket), transmission);
    }

    void chargeCall() {
        chargeTime(costs.callNs());
    }

    void chargeDiskTask() {
        diskTaskCount++;
        chargeTime(costs.diskTaskNs());
    }

    /** Drops the work of a process that has ended. */
    void discardTasks() {
        networkQueue.tasksByKey.clear();
        processQueue.tasksByKey.clear();
    }

    private void submitToProcess(Object key, Runnable task) {
        if (limited) {
            processQueue.addTask(key, task);
            scheduleQuantum();
        } else {
            process.accept(task);
        }
    }

    private void submitToNetwork(Object key, Runnable task) {
        if (limited) {
            networkQueue.addTask(key, task);
            scheduleQuantum();
        } else {
            task.run();
        }
    }

    private void scheduleQuantum() {
        if (!quantumScheduled && !(networkQueue.isEmpty() && processQueue.isEmpty())) {
            quantumScheduled = true;
            events.schedule(getTimeNs() - events.getMonotonicNs(), () -> {
                // A stall may have begun meanwhile.
                if (busyUntilNs <= events.getMonotonicNs()) {
                    runQuantum();
                }
                quantumScheduled = false;
                scheduleQuantum();
            });
        }
    }

    private void runQuantum() {
        long startNs = getTimeNs();
        if (!networkQueue.isEmpty() && (processQueue.isEmpty() || networkLeadNs <= 0)) {
            packetCount++;
            chargeTime(costs.packetNs());
            if (modelsTcp()) {
                chargeAcknowledgements(networkQueue.tasksByKey.firstEntry().getKey());
            }
            networkLeadNs = processQueue.isEmpty() ? 0 : networkLeadNs + getTimeNs() - startNs;
            networkQueue.removeFirstTasks().forEach(Runnable::run);
        } else if (!processQueue.isEmpty()) {
            long previousLeadNs = networkQueue.isEmpty() ? 0 : networkLeadNs;
            processQueue.removeFirstTasks().forEach(process);
            networkLeadNs = previousLeadNs - NETWORK_WEIGHT * (getTimeNs() - startNs);
        }
    }

    private void chargeAcknowledgements(Object key) {
        int acknowledgementCount = acknowledgementsBySocket
                .computeIfAbsent(key instanceof Outbound(Object socket) ? socket : key, _ -> new TcpAcknowledgements())
                .recordPacket(key instanceof Outbound, getTimeNs());
        packetCount += acknowledgementCount;
        chargeTime(acknowledgementCount * acknowledgementNs);
    }

    private void chargeFrame(int frameBytes) {
        frameCount++;
        chargeTime(costs.frameNs() + frameBytes * costs.byteNs());
    }

    void chargeTime(long costNs) {
        long durationNs = (long) (costNs * costFactor * slowdown);
        busyNs += durationNs;
        busyUntilNs = getTimeNs() + durationNs;
    }

    private void scheduleSteal(RandomGenerator random) {
        long periodNs = EventQueue.drawDurationNs(random, MAX_STEAL_PERIOD_MS / 10.0, MAX_STEAL_PERIOD_MS);
        busyUntilNs = getTimeNs() + (long) (stealFraction * periodNs);
        events.schedule(periodNs, () -> scheduleSteal(random));
    }

    private void scheduleStall(RandomGenerator random) {
        long intervalMs = random.nextLong(MAX_STALL_MS * 2, 2 * costs.meanStallIntervalMs() - MAX_STALL_MS * 2);
        events.schedule(intervalMs * EventQueue.MS, () -> {
            busyUntilNs = getTimeNs() + events.drawDurationNs(MIN_STALL_MS, MAX_STALL_MS);
            scheduleStall(random);
        });
    }
}
