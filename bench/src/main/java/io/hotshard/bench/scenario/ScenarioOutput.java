package io.hotshard.bench.scenario;

import io.hotshard.bench.measurement.Report;
import io.hotshard.bench.measurement.Window;
import io.hotshard.bench.workload.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The coordinator's files. Each is written as early as possible, so that a step that fails loses no figure. Thread-safe. */
final class ScenarioOutput {
    private final ScenarioContext context;
    private final BarrierServer barriers;
    private final Map<String, ScenarioReport.Run> reportsByRun = new LinkedHashMap<>();
    private @Nullable String stopReason;

    ScenarioOutput(ScenarioContext context, BarrierServer barriers) {
        this.context = context;
        this.barriers = barriers;
    }

    synchronized void saveSummary(ScenarioReport.Run run) {
        reportsByRun.put(run.name(), run);
        context.log().println(run.formatSummary());
        writeSummaries();
    }

    synchronized void saveStopReason(String reason) {
        stopReason = reason;
        context.logEvent("Stopping: " + reason);
        writeSummaries();
    }

    void saveReport(String runName, Report report) {
        writeFile(runName + "-report.json", report);
    }

    /** Writes all that is known of a run that did not end. */
    void saveTimeline(String runName, List<Window> timeline) {
        writeFile(runName + "-report.json", Map.of("timeline", timeline));
    }

    synchronized List<ScenarioReport.Run> listSummaries() {
        return List.copyOf(reportsByRun.values());
    }

    private void writeSummaries() {
        writeFile(
                "scenario.json",
                new ScenarioReport(ScenarioReport.VERSION, stopReason, barriers.listLostHostNames(), listSummaries()));
    }

    private void writeFile(String name, Object content) {
        try {
            Json.MAPPER.writeValue(context.outputDirectory().resolve(name).toFile(), content);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
