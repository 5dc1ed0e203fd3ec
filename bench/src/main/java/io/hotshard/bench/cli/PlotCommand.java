package io.hotshard.bench.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.hotshard.bench.measurement.TimelinePlot;
import io.hotshard.bench.measurement.Window;
import io.hotshard.bench.workload.Json;
import io.hotshard.cli.Subcommand;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Draws the timeline of a report. */
@Command(name = "bench-plot", description = "Prints a report's paid orders and p99 latencies by second, as SVG.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class PlotCommand implements Subcommand {
    @Parameters(paramLabel = "REPORT", description = "A report of bench or bench-scenario.")
    private Path reportFile;

    @Option(names = "--mark", paramLabel = "SECONDS=LABEL", description = "Labels a time, such as that of a fault.")
    private Map<Double, String> labelsBySecond = new TreeMap<>();

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException {
        JsonNode timeline = Json.MAPPER.readTree(reportFile.toFile()).path("timeline");
        if (timeline.size() < 2) {
            throw new IllegalArgumentException(reportFile + " is not the report of a run: it has no timeline");
        }
        List<Window> windows = Json.MAPPER.readerForListOf(Window.class).readValue(timeline);
        // The last window holds the answers after the end of the run.
        spec.commandLine()
                .getOut()
                .println(TimelinePlot.formatSvg(windows.subList(0, windows.size() - 1), labelsBySecond));
        return ExitCode.OK;
    }
}
