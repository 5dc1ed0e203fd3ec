package io.hotshard.bench.generator;

import io.hotshard.bench.history.History;
import io.hotshard.bench.history.Violations;
import io.hotshard.bench.measurement.FaultPeriod;
import io.hotshard.bench.measurement.Measurements;
import io.hotshard.bench.measurement.Report;
import io.hotshard.bench.measurement.ReportBuilder;
import io.hotshard.bench.workload.RunPlan;
import io.hotshard.bench.workload.Workload;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;

/** All that one or more generators observed: the input of the audit and the report. */
public final class RunResult implements AutoCloseable {
    private static final int FORMAT_VERSION = 4;
    /** The format of the release b3c411d. */
    private static final int FIRST_RELEASE_VERSION = 2;

    public final Measurements measurements;
    public final History history = new History();
    public final Violations violations = new Violations();
    public long startWallMs;
    public FaultPeriod faultPeriod = FaultPeriod.NONE;
    public int generatorCount;
    public int threadCount;

    public RunResult(Workload workload) {
        measurements = new Measurements(workload.getDurationSeconds());
    }

    public Report buildReport(
            RunPlan plan, List<String> auditViolations, Report.AuditCounts counts, int nodeCount, int shardCount) {
        Report.Environment environment = new Report.Environment(
                nodeCount,
                shardCount,
                generatorCount,
                threadCount,
                Runtime.getRuntime().availableProcessors(),
                System.getProperty("os.name") + " " + System.getProperty("os.arch"),
                Runtime.version().toString());
        return new ReportBuilder(plan, measurements, faultPeriod).buildReport(auditViolations, counts, environment);
    }

    public void writeTo(DataOutput output) throws IOException {
        output.writeInt(FORMAT_VERSION);
        output.writeLong(startWallMs);
        faultPeriod.writeTo(output);
        output.writeInt(generatorCount);
        output.writeInt(threadCount);
        measurements.writeTo(output);
        measurements.getWatchAges().writeTo(output);
        measurements.getSalesByEvent().writeTo(output);
        measurements.getSalesByWalletShard().writeTo(output);
        violations.writeTo(output);
        history.writeTo(output);
    }

    /** Adds a result of the same run that {@link #writeTo} wrote. Several threads can read their histories at once. */
    public void mergeFrom(DataInput input) throws IOException {
        mergeMeasurements(input);
        try (History calls = new History()) {
            calls.mergeFrom(input);
            synchronized (this) {
                history.transferFrom(calls);
            }
        }
    }

    private synchronized void mergeMeasurements(DataInput input) throws IOException {
        int version = input.readInt();
        if (version > FORMAT_VERSION || version < FIRST_RELEASE_VERSION) {
            throw new IOException("result version=" + version + " is not the supported version=" + FORMAT_VERSION);
        }
        startWallMs = input.readLong();
        faultPeriod = FaultPeriod.readFrom(input);
        generatorCount += input.readInt();
        threadCount += input.readInt();
        measurements.mergeFrom(input, version == FIRST_RELEASE_VERSION);
        if (version == FORMAT_VERSION) {
            measurements.getWatchAges().mergeFrom(input);
            measurements.getSalesByEvent().mergeFrom(input);
            measurements.getSalesByWalletShard().mergeFrom(input);
        }
        violations.mergeFrom(input);
    }

    @Override
    public void close() {
        history.close();
    }
}
