package io.hotshard.bench.scenario;

import java.util.Map;

/**
 * What one machine measured during a run.
 *
 * @param rejoined whether its command was started again during the run, as after a power loss
 * @param usage the means of its samples, but the extremes of memory and disk
 * @param latenciesMs a generator's own percentiles by name; empty on a server
 */
record HostFigures(
        boolean rejoined, UsageSampler.Usage usage, Map<String, Double> latenciesMs, HostConsumers.Outcome consumers) {}
