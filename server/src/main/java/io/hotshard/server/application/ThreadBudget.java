package io.hotshard.server.application;

import com.sun.management.ThreadMXBean;
import io.hotshard.api.FunctionMonitor.Phase;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The resources that one thread's current execution has used. Time is CPU time, so a paused process uses none, and a
 * tick in which the JVM loaded a class is not charged, so a cold start uses little. A tick in which the application waits,
 * as for another thread, counts as CPU time.
 */
final class ThreadBudget {
    /**
     * The limits of one execution, which are counted from its second tick on.
     *
     * @param softCpuMs the limit once the execution has also taken {@link #MIN_RUNAWAY_STEP_COUNT} steps
     * @param hardCpuMs the limit for a loop of few, expensive steps
     */
    record Limits(long softCpuMs, long hardCpuMs, long allocatedBytes) {
        /** With two uncounted ticks, an execution ends well within the election timeout of 200 ms. */
        static final Limits CALL = new Limits(40, 90, 128L << 20);

        static final Limits INITIALIZATION = new Limits(5000, 5000, 512L << 20);
    }

    /** It holds only if the thread's own reading of its allocated bytes exceeds maxAllocatedBytes. */
    private record Violation(long sequence, String message, boolean timeout, long maxAllocatedBytes, Limits limits) {}

    /** The partition hash of the executions that serve no call. */
    static final long NO_PARTITION = 0;

    private static final long UNCONDITIONAL = Long.MIN_VALUE;
    private static final long MIN_RUNAWAY_STEP_COUNT = 1_000_000;
    /** Steps are counted for this many ticks after a trial, so that the next one is aborted on time. */
    private static final int TRIAL_TICK_COUNT = 100;

    /** A class initializer can wait this long for its other threads before that counts. */
    private static final long INITIALIZER_WAIT_TICK_COUNT = TimeUnit.SECONDS.toNanos(5) / Watchdog.TICK_NS;

    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    private final Thread thread;
    /** The thread's context class loader between executions. */
    private final @Nullable ClassLoader serverLoader;
    /** Null for a thread that serves real calls. */
    private final @Nullable ScratchThreadGroup scratchGroup;
    /** Another thread's reading races with the refill of the allocation buffer, and can be gigabytes too high. */
    private final LongSupplier estimatedAllocatedBytes;

    private final LongSupplier clockNs;
    /** Used by the thread alone. */
    private final RunawayThrottle throttle = new RunawayThrottle();

    // Written by the thread, without fences.
    /** Identifies the current execution, and is odd while one runs. */
    private final AtomicLong sequence = new AtomicLong();

    /** The watchdog can read a stale value, which only delays the soft limit. */
    private long stepCount;

    /** The estimated size of the execution's large arrays. */
    private long arrayBytes;
    /** The thread's allocated bytes before the first of them. */
    private long allocatedBytesBeforeArrays;

    /** See {@link GuardedStreams}. */
    private boolean hasLongStream;

    /** The number of running class initializers, and the limits outside them. */
    private int initializerDepth;

    private Limits outerLimits = Limits.CALL;

    private long releaseId;
    /** Null during the initialization of an application. */
    private @Nullable String functionName;

    private Phase phase = Phase.BODY;
    private long partitionHash;

    /** See {@link RunawayThrottle}. */
    private boolean isTrial;

    private boolean isTrialAborted;
    private long trialStartNs;
    private long trialStartCpuNs;
    private final AtomicInteger remainingTrialTickCount = new AtomicInteger();

    /** Whether the watchdog has interrupted the thread in the current execution. Guarded by this. */
    private boolean isInterrupted;

    private volatile Limits limits = Limits.CALL;
    private volatile boolean tickObserved;
    private volatile @Nullable Violation violation;

    // Used by the watchdog alone.
    private long inspectedSequence;
    private int tickCount;
    private long lastCpuNs;
    private long chargedCpuNs;
    private long initialStepCount;
    private long initialAllocatedBytes;
    private long waitingNs;
    private long lastStepCount;
    private @Nullable StallDetector stallDetector;

    ThreadBudget(Thread thread) {
        this(thread, () -> THREADS.getThreadAllocatedBytes(thread.threadId()), System::nanoTime);
    }

    ThreadBudget(Thread thread, LongSupplier estimatedAllocatedBytes, LongSupplier clockNs) {
        this.clockNs = clockNs;
        this.thread = thread;
        this.serverLoader = thread.getContextClassLoader();
        this.scratchGroup = thread.getThreadGroup() instanceof ScratchThreadGroup group ? group : null;
        this.estimatedAllocatedBytes = estimatedAllocatedBytes;
    }

    void setLimits(Limits newLimits) {
        limits = newLimits;
    }

    void beginExecution(long newReleaseId, @Nullable String newFunctionName, Phase newPhase) {
        beginExecution(newReleaseId, newFunctionName, newPhase, NO_PARTITION);
    }

    /** Throws FunctionRefusedException for an entry point that has timed out too often. */
    void beginExecution(long newReleaseId, @Nullable String newFunctionName, Phase newPhase, long newPartitionHash) {
        if (throttle.isActive() && newFunctionName != null) {
            trialStartNs = clockNs.getAsLong();
            isTrial = throttle.checkEntryPoint(
                    new EntryPoint(newReleaseId, newFunctionName, newPhase), newPartitionHash, trialStartNs);
            if (isTrial) {
                trialStartCpuNs = THREADS.getCurrentThreadCpuTime();
                remainingTrialTickCount.set(TRIAL_TICK_COUNT);
            }
        }
        releaseId = newReleaseId;
        functionName = newFunctionName;
        phase = newPhase;
        partitionHash = newPartitionHash;
        arrayBytes = 0;
        hasLongStream = false;
        sequence.setRelease((sequence.getPlain() + 1) | 1);
    }

    /** Lets libraries and the JDK find the application's services and resources until {@link #endExecution}. */
    void replaceContextLoader(ClassLoader loader) {
        thread.setContextClassLoader(loader);
    }

    /** Returns whether a tick fell into the execution. That bounds a series of slow executions to about one tick. */
    boolean endExecution() {
        thread.setContextClassLoader(serverLoader);
        while (initializerDepth > 0) {
            endClassInitializer();
        }
        if (isTrialAborted && functionName != null) {
            throttle.recordAbortedTrial(
                    new EntryPoint(releaseId, functionName, phase),
                    partitionHash,
                    clockNs.getAsLong(),
                    getTrialCpuNs());
        } else if (tickObserved && hasTimedOut() && functionName != null && scratchGroup == null) {
            throttle.recordTimeout(new EntryPoint(releaseId, functionName, phase), partitionHash, clockNs.getAsLong());
        }
        isTrial = false;
        isTrialAborted = false;
        sequence.setOpaque((sequence.getPlain() + 1) & ~1L);
        if (!tickObserved) {
            return false;
        }
        tickObserved = false;
        clearInterrupt();
        return true;
    }

    /** An interrupt that outlasted its execution would close the thread's next file channel. */
    private synchronized void clearInterrupt() {
        if (isInterrupted) {
            isInterrupted = false;
            boolean _ = Thread.interrupted();
        }
    }

    /** The thread must have waited within that execution after tickObserved was set, so that it calls clearInterrupt. */
    private synchronized void interruptExecution(long executionSequence) {
        if (sequence.get() == executionSequence) {
            isInterrupted = true;
            thread.interrupt();
        }
    }

    /**
     * A thread that is paused, starved or blocked on a monitor has another state. A wait in the server's code, as for its log, is not
     * the application's. Nor is the loading of a jar limited, since one that is deployed must keep loading.
     */
    private boolean isApplicationWaiting() {
        Thread.State state = thread.getState();
        return (state == Thread.State.WAITING || state == Thread.State.TIMED_WAITING)
                && functionName != null
                && (initializerDepth == 0 || tickCount > INITIALIZER_WAIT_TICK_COUNT)
                && Arrays.stream(thread.getStackTrace())
                        .filter(frame -> frame.getModuleName() == null)
                        .limit(1)
                        .anyMatch(frame -> ApplicationClassLoader.NAME.equals(frame.getClassLoaderName()));
    }

    /** An initializer that the limits of a call interrupted would leave its class unusable. */
    void beginClassInitializer() {
        if (isRunning(sequence.getPlain()) && initializerDepth++ == 0) {
            outerLimits = limits;
            limits = Limits.INITIALIZATION;
        }
    }

    /** If a stack overflow prevents the initializer's own call, {@link #endExecution} calls it. */
    void endClassInitializer() {
        if (initializerDepth > 0 && --initializerDepth == 0) {
            limits = outerLimits;
        }
    }

    /** False during the loading of a jar, in a class initializer, and on the threads that those use. */
    boolean isInCall() {
        return isRunning(sequence.getPlain()) && functionName != null && initializerDepth == 0;
    }

    void recordLongStream() {
        hasLongStream = true;
    }

    boolean isInCallWithLongStream() {
        return hasLongStream && isInCall();
    }

    void countStep() {
        stepCount++;
        if (isTrial) {
            checkTrial();
        }
        checkLimits();
    }

    /** The clock is cheaper to read than the CPU time, which cannot exceed it. */
    private void checkTrial() {
        if (initializerDepth == 0
                && clockNs.getAsLong() - trialStartNs > RunawayThrottle.MAX_TRIAL_CPU_NS
                && getTrialCpuNs() > RunawayThrottle.MAX_TRIAL_CPU_NS) {
            isTrialAborted = true;
            String message = "other calls have exceeded their CPU time, which has lowered the limit of this one";
            violation = new Violation(sequence.getPlain(), message, true, UNCONDITIONAL, limits);
        }
    }

    private long getTrialCpuNs() {
        return THREADS.getCurrentThreadCpuTime() - trialStartCpuNs;
    }

    boolean hasAbortedTrial() {
        return isTrialAborted;
    }

    /** Returns whether a recent trial requires steps to be counted. Watchdog only, once per tick. */
    boolean consumeTrialTick() {
        return remainingTrialTickCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0;
    }

    void chargeArray(int length, int elementBytes) {
        chargeAllocation((long) length * elementBytes, false);
    }

    /**
     * An estimate can be too high, so the earlier arrays count for at most what the thread has really allocated.
     *
     * @param mayExist whether the array can be one of the earlier ones, so that only the next charge adds it to them
     */
    void chargeAllocation(long byteCount, boolean mayExist) {
        long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes();
        if (arrayBytes == 0) {
            allocatedBytesBeforeArrays = allocatedBytes;
        }
        long earlierBytes = Math.min(arrayBytes, allocatedBytes - allocatedBytesBeforeArrays);
        arrayBytes = earlierBytes + byteCount;
        long minArrayBytes = mayExist ? Math.max(earlierBytes, byteCount) : arrayBytes;
        if (isRunning(sequence.getPlain()) && minArrayBytes > limits.allocatedBytes()) {
            recordViolation(createAllocationViolation(sequence.getPlain(), UNCONDITIONAL, limits), 0);
        }
        checkLimits();
    }

    /** The estimate does not depend on the JIT, so its error is no timeout that a retry could avoid. */
    void checkEstimate(double estimatedNs) {
        // A thread of the JDK can work for an initializer.
        boolean isJdkThread =
                !isRunning(sequence.getPlain()) && (thread.isVirtual() || thread instanceof ForkJoinWorkerThread);
        long maxCpuMs = (isJdkThread ? Limits.INITIALIZATION : limits).hardCpuMs();
        if (estimatedNs > TimeUnit.MILLISECONDS.toNanos(maxCpuMs)) {
            String message =
                    "an operation on a huge number or pattern would use more than " + maxCpuMs + " ms of CPU time";
            if (isRunning(sequence.getPlain())) {
                recordViolation(new Violation(sequence.getPlain(), message, false, UNCONDITIONAL, limits), 0);
            }
            throw new ResourceLimitError(message);
        }
        countStep();
    }

    /** Throws at every step after a violation, so that a catch block cannot continue a loop. */
    void checkLimits() {
        Violation current = violation;
        if (current != null
                && current.sequence() == sequence.getPlain()
                && (initializerDepth == 0 || current.limits().equals(limits))
                && THREADS.getCurrentThreadAllocatedBytes() > current.maxAllocatedBytes()) {
            throw new ResourceLimitError(current.message());
        }
    }

    boolean hasTimedOut() {
        Violation current = violation;
        return current != null && current.sequence() == sequence.getPlain() && current.timeout();
    }

    boolean hasExceededAllocation() {
        Violation current = violation;
        return current != null
                && current.sequence() == sequence.getPlain()
                && !current.timeout()
                && THREADS.getCurrentThreadAllocatedBytes() > current.maxAllocatedBytes();
    }

    boolean belongsToCurrentThread() {
        return thread.equals(Thread.currentThread());
    }

    boolean hasThreadEnded() {
        return !thread.isAlive();
    }

    /** Charges one tick. Returns whether the thread's execution was already running at the last one. Watchdog only. */
    boolean inspectExecution(boolean classesLoaded, @Nullable Quarantines quarantines) {
        long currentSequence = sequence.getAcquire();
        if (currentSequence != inspectedSequence && stallDetector != null) {
            stallDetector.endExecution();
            stallDetector = null;
        }
        tickCount = currentSequence == inspectedSequence ? tickCount + 1 : 1;
        inspectedSequence = currentSequence;
        if (!isRunning(currentSequence)) {
            return false;
        }
        tickObserved = true;
        if (tickCount == 1) {
            return false;
        }
        boolean isWaiting = isApplicationWaiting();
        waitingNs += isWaiting ? Watchdog.TICK_NS : 0;
        long cpuNs = THREADS.getThreadCpuTime(thread.threadId()) + waitingNs;
        if (quarantines != null && scratchGroup == null) {
            detectStall(cpuNs - lastCpuNs, classesLoaded, quarantines);
        }
        long allocatedBytes = estimatedAllocatedBytes.getAsLong();
        if (tickCount == 2) {
            chargedCpuNs = 0;
            initialStepCount = stepCount;
            initialAllocatedBytes = allocatedBytes;
        } else if (!classesLoaded) {
            chargedCpuNs += cpuNs - lastCpuNs;
        }
        lastCpuNs = cpuNs;
        initialAllocatedBytes = Math.min(initialAllocatedBytes, allocatedBytes);
        // The thread can change them meanwhile.
        Limits limits = this.limits;
        long maxCpuMs =
                stepCount - initialStepCount >= MIN_RUNAWAY_STEP_COUNT ? limits.softCpuMs() : limits.hardCpuMs();
        if (allocatedBytes - initialAllocatedBytes > limits.allocatedBytes()) {
            long maxAllocatedBytes = initialAllocatedBytes + limits.allocatedBytes();
            recordViolation(createAllocationViolation(currentSequence, maxAllocatedBytes, limits), chargedCpuNs);
        } else if (chargedCpuNs >= TimeUnit.MILLISECONDS.toNanos(maxCpuMs)) {
            String message = "the execution used more than " + maxCpuMs + " ms of CPU time";
            recordViolation(new Violation(currentSequence, message, true, UNCONDITIONAL, limits), chargedCpuNs);
            if (isWaiting) {
                interruptExecution(currentSequence);
            }
        }
        return true;
    }

    /** Returns the current execution's entry point if it is suspected of blocking the thread. Watchdog only. */
    @Nullable
    EntryPoint findSuspect() {
        return stallDetector == null ? null : stallDetector.findSuspect();
    }

    /** A detector that read the entry point of a later execution is discarded at the next tick, before any charge. */
    private void detectStall(long tickCpuNs, boolean classesLoaded, Quarantines quarantines) {
        String name = functionName;
        if (stallDetector != null) {
            stallDetector.chargeTick(tickCpuNs, stepCount != lastStepCount, classesLoaded);
        } else if (name != null) {
            stallDetector = new StallDetector(thread, new EntryPoint(releaseId, name, phase), quarantines);
        }
        lastStepCount = stepCount;
    }

    private void recordViolation(Violation newViolation, long cpuNs) {
        violation = newViolation;
        String name = functionName;
        if (scratchGroup != null && name != null) {
            scratchGroup.recordViolation(name, cpuNs);
        }
    }

    private static Violation createAllocationViolation(long executionSequence, long maxAllocatedBytes, Limits limits) {
        String message = "the execution allocated more than " + (limits.allocatedBytes() >> 20) + " MiB";
        return new Violation(executionSequence, message, false, maxAllocatedBytes, limits);
    }

    private static boolean isRunning(long executionSequence) {
        return (executionSequence & 1) == 1;
    }
}
