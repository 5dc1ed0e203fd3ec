package io.hotshard.testkit;

/**
 * The CPU time that a simulated node spends on each kind of work. journal/design/cpu-model.md has the calibration.
 *
 * @param callNs one execution of a function
 * @param byteNs encrypting, copying and coding one byte of a frame
 * @param frameNs dispatching one frame in the process
 * @param packetNs the kernel's work for the frames that one socket sends or receives together
 * @param diskTaskNs one disk task, such as a write with its fsync
 * @param meanStallIntervalMs the mean time between two stalls of 10 to 100 ms
 */
record CpuCosts(long callNs, long byteNs, long frameNs, long packetNs, long diskTaskNs, long meanStallIntervalMs) {
    static final CpuCosts NONE = new CpuCosts(0, 0, 0, 0, 0, 0);

    /** A rented two-core machine, which can use about one core without being throttled. */
    static final CpuCosts TWO_CORE_MACHINE = new CpuCosts(2_000, 2, 2_000, 24_000, 110_000, 2_000);

    /** Makes one call cost as much as factor calls, so that a test saturates a node with fewer of them. */
    CpuCosts scaleCalls(int factor) {
        return new CpuCosts(factor * callNs, factor * byteNs, frameNs, packetNs, diskTaskNs, meanStallIntervalMs);
    }
}
