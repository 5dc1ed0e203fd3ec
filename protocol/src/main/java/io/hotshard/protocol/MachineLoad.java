package io.hotshard.protocol;

/**
 * The state of a node's machine in the last 750 ms. A figure is 0 if it is unknown.
 *
 * @param cpuSpeed the approximate MHz that a thread can get, whatever the node's own load
 * @param utilizationPercent the part of the time in which the CPUs were running or stolen
 * @param stolenPercent the part of the demand for CPU time that the hypervisor withheld
 */
public record MachineLoad(int cpuSpeed, int utilizationPercent, int stolenPercent) {
    public static final MachineLoad UNKNOWN = new MachineLoad(0, 0, 0);
}
