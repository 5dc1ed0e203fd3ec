package io.hotshard.bench.generator;

import io.hotshard.bench.history.TicketingCalls;
import io.hotshard.bench.history.Violations;
import io.hotshard.bench.measurement.FaultPeriod;
import io.hotshard.bench.workload.Dataset;
import java.util.function.Supplier;

/** What the threads of one generator share during a run. */
record RunContext(
        Dataset dataset,
        RunClock clock,
        EventOpenings openings,
        TicketingCalls calls,
        Violations violations,
        Supplier<FaultPeriod> faultPeriod) {}
