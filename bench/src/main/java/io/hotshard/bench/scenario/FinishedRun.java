package io.hotshard.bench.scenario;

import io.hotshard.bench.generator.RunResult;
import io.hotshard.bench.history.Violations;
import io.hotshard.bench.measurement.Report;
import io.hotshard.bench.workload.RunPlan;
import io.hotshard.server.admin.ClusterStatus;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A run whose traffic has ended. Its files are saved before the audit, and again after it. */
final class FinishedRun implements AutoCloseable {
    @FunctionalInterface
    interface Auditor {
        Report.AuditCounts auditRun() throws IOException, InterruptedException;
    }

    final RunPlan plan;
    final RunResult result;
    private final ScenarioOutput output;
    private final String name;
    private final ClusterStatus status;
    private @Nullable List<String> violations;

    /** Takes ownership of result. */
    FinishedRun(ScenarioOutput output, String name, RunPlan plan, RunResult result, ClusterStatus status) {
        this.output = output;
        this.name = name;
        this.plan = plan;
        this.result = result;
        this.status = status;
    }

    Report saveReport(List<String> reportedViolations, Report.AuditCounts counts) {
        Report report = result.buildReport(
                plan,
                reportedViolations,
                counts,
                status.nodes().size(),
                status.shards().size());
        output.saveReport(name, report);
        return report;
    }

    /** Saves the report with the violations that auditor finds, or with the reason for which it could not finish. */
    void executeAudit(Auditor auditor) {
        Report.AuditCounts counts = Report.AuditCounts.NONE;
        try {
            counts = auditor.auditRun();
        } catch (IOException | InterruptedException | RuntimeException exception) {
            result.violations.addViolation(Violations.Kind.UNEXPECTED_ERROR, "the audit did not finish: " + exception);
        }
        violations = saveReport(result.violations.describeViolations(), counts).violations();
    }

    /** Saves summary, with the audit's verdict if there is one. */
    void saveSummary(ScenarioReport.Run summary) {
        output.saveSummary(violations == null ? summary : summary.withAudit(violations));
    }

    @Override
    public void close() {
        result.close();
    }
}
