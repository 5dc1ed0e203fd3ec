package io.hotshard.bench.scenario;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The part of a scenario that a server or a generator executes. {@link ScenarioCoordinator} passes the same barriers. */
public final class ScenarioHost {
    private final ScenarioContext context;
    private final int hostIndex;
    private final BarrierClient barriers;
    private final HostProcess process;
    private final UsageSampler sampler;

    private ScenarioHost(BarrierClient barriers, HostProcess process, UsageSampler sampler) {
        this.context = barriers.context();
        this.hostIndex = barriers.hostIndex();
        this.barriers = barriers;
        this.process = process;
        this.sampler = sampler;
    }

    /** Returns when the scenario has ended for host. A failure on this host stops it for all. */
    public static void runHost(ScenarioContext context, String host, @Nullable String interfaceName)
            throws IOException, InterruptedException {
        BarrierClient barriers = new BarrierClient(context, context.findHostIndex(host));
        try (HostProcess process = new HostProcess(context, barriers.hostIndex());
                UsageSampler sampler = new UsageSampler(context, interfaceName, process::getCpuTime)) {
            new ScenarioHost(barriers, process, sampler).executeRuns();
        } catch (BarrierClient.StoppedException exception) {
            throw exception;
        } catch (IOException | RuntimeException exception) {
            context.logEvent("Reporting " + exception);
            barriers.reportFailure(exception.toString());
            throw exception;
        }
    }

    private void executeRuns() throws IOException, InterruptedException {
        Files.createDirectories(context.dataDirectory());
        requireFreeDisk();
        Barrier.Position position = barriers.awaitFact(Barrier.JOIN);
        if (context.isServer(hostIndex)) {
            process.startNode();
        }
        List<Scenario.Run> runs = context.scenario().runs();
        for (int runIndex = position.runIndex(); runIndex < runs.size(); runIndex++) {
            Scenario.Run run = runs.get(runIndex);
            boolean hasRejoined = runIndex == position.runIndex() && position.trafficStarted();
            HostFigures figures = measureRun(run, hasRejoined);
            if (figures == null) {
                return;
            }
            barriers.passBarrier(Barrier.createFigures(run), figures);
            runReference(run, Reference.Order.AFTER);
        }
        barriers.awaitFact(Barrier.EXIT);
    }

    /** Returns null if a fault has destroyed this host. */
    private @Nullable HostFigures measureRun(Scenario.Run run, boolean hasRejoined)
            throws IOException, InterruptedException {
        try (HostConsumers consumers = new HostConsumers(context, run)) {
            Map<String, Double> latenciesMs = Map.of();
            if (!hasRejoined) {
                Layout layout = prepareRun(run);
                consumers.startConsumers(layout, hostIndex);
                barriers.awaitFact(Barrier.createTrafficStart(run));
                if (context.isGenerator(hostIndex)) {
                    latenciesMs = process.runGenerator(run);
                } else if (applyOwnFault(run, layout) == ScheduledFault.Action.DESTROY) {
                    return null;
                }
            }
            Barrier.Period traffic = barriers.awaitFact(Barrier.createTrafficEnd(run));
            return new HostFigures(
                    hasRejoined, sampler.summarizePeriod(traffic), latenciesMs, consumers.finishMeasurement(traffic));
        }
    }

    private Layout prepareRun(Scenario.Run run) throws IOException, InterruptedException {
        barriers.awaitFact(Barrier.createDataLoaded(run));
        if (context.createWorkload(run).restartAfterLoad() && context.isServer(hostIndex)) {
            process.restartNode();
        }
        requireFreeDisk();
        Layout layout = barriers.awaitFact(Barrier.createLayout(run));
        context.logEvent("Starting run=" + run.name() + " as " + layout.getRole(hostIndex));
        runReference(run, Reference.Order.BEFORE);
        return layout;
    }

    /** Returns the action of the fault whose target is this host, after applying it, or null if there is none. */
    private ScheduledFault.@Nullable Action applyOwnFault(Scenario.Run run, Layout layout)
            throws IOException, InterruptedException {
        int faultIndex = layout.findFaultIndex(hostIndex);
        if (faultIndex < 0) {
            return null;
        }
        ScheduledFault fault = run.faults().get(faultIndex);
        barriers.awaitFact(Barrier.createFault(run, faultIndex));
        process.applyFault(fault);
        return fault.action();
    }

    private void runReference(Scenario.Run run, Reference.Order order) throws IOException, InterruptedException {
        if (context.hasReference(run)) {
            Reference.Plan plan = barriers.awaitFact(Barrier.createReferenceStart(run, order));
            barriers.passBarrier(
                    Barrier.createReferenceEnd(run, order), Reference.runProgram(context, run, plan, hostIndex));
        }
    }

    private void requireFreeDisk() throws IOException {
        long freeMib = sampler.readFreeDiskMib();
        int minFreeMib = context.scenario().limits().minFreeDiskMib();
        if (freeMib < minFreeMib) {
            throw new IOException(
                    context.dataDirectory() + " has " + freeMib + " MiB free, less than minFreeDiskMib=" + minFreeMib);
        }
    }
}
