package io.hotshard.bench.scenario;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.DoubleSummaryStatistics;
import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The content of scenario.json. It is rewritten after each run and audit, so a stopped scenario keeps its figures. */
@JsonInclude(JsonInclude.Include.NON_NULL)
record ScenarioReport(int version, @Nullable String stopReason, List<String> lostHosts, List<Run> runs) {
    static final int VERSION = 1;

    enum AuditState {
        PENDING,
        PASSED,
        FAILED
    }

    record TargetResult(Target target, Target.Verdict verdict) {}

    /** A server's latenciesMs are those of the background calls to the shards that it led at the start. */
    record Machine(
            String host, Role role, boolean rejoined, UsageSampler.Usage usage, Map<String, Double> latenciesMs) {}

    record Run(
            String name,
            AuditState audit,
            List<String> problems,
            Map<Figure, Double> figures,
            List<TargetResult> targets,
            List<Reference.Summary> references,
            List<Machine> machines) {
        Run withAudit(List<String> violations) {
            return new Run(
                    name,
                    violations.isEmpty() ? AuditState.PASSED : AuditState.FAILED,
                    Stream.concat(violations.stream(), problems.stream()).toList(),
                    figures,
                    targets,
                    references,
                    machines);
        }

        String formatSummary() {
            Formatter text = new Formatter(Locale.ROOT);
            text.format("%n%s: audit %s%n", name, audit);
            problems.forEach(problem -> text.format("  PROBLEM %s%n", problem));
            figures.forEach((figure, value) -> text.format("  %-30s %,14.4f%n", figure, value));
            references.forEach(reference -> text.format("  reference: %s%n", reference));
            for (TargetResult result : targets) {
                Target target = result.target();
                text.format("  %-12s %s %s %s%n", result.verdict(), target.figure(), target.bound(), target.limit());
            }
            text.format("  %-14s %5s  mean/max: %10s %10s %14s%n", "role", "hosts", "busy cores", "steal", "packets/s");
            machines.stream()
                    .collect(Collectors.groupingBy(
                            Machine::role, TreeMap::new, Collectors.mapping(Machine::usage, Collectors.toList())))
                    .forEach((role, usages) -> text.format(
                            "  %-14s %5d %21s %10s %14s%n",
                            role,
                            usages.size(),
                            formatMeanAndMax("%.2f/%.2f", usages, UsageSampler.Usage::busyCores),
                            formatMeanAndMax("%.2f/%.2f", usages, UsageSampler.Usage::stealCores),
                            formatMeanAndMax("%.0f/%.0f", usages, UsageSampler.Usage::packetsPerSecond)));
            return text.toString();
        }

        private static String formatMeanAndMax(
                String format, List<UsageSampler.Usage> usages, ToDoubleFunction<UsageSampler.Usage> figure) {
            DoubleSummaryStatistics statistics =
                    usages.stream().mapToDouble(figure).summaryStatistics();
            return String.format(Locale.ROOT, format, statistics.getAverage(), statistics.getMax());
        }
    }
}
