package io.hotshard.server.admin;

/**
 * How fast a node can execute calls, whatever its own load.
 *
 * @param speed the processor's approximate clock rate in MHz, reduced by steal and by heavy contention; 0 until it is measured
 * @param stolenPercent the part of the machine's demand for CPU time that its hypervisor withheld
 * @param contendedPercent the part of the time that other processes or a CPU quota kept an event loop waiting
 */
public record CpuStatus(int speed, int stolenPercent, int contendedPercent) {
    public static final CpuStatus UNKNOWN = new CpuStatus(0, 0, 0);
}
