package io.hotshard.bench.run;

import com.fasterxml.jackson.databind.JsonNode;
import io.hotshard.bench.generator.RunResult;
import io.hotshard.bench.workload.Json;
import io.hotshard.bench.workload.RunPlan;
import io.hotshard.bench.workload.WorkloadFile;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The files that carry a run from its load step to its run step, and from there to its audit step. */
public record StateDirectory(Path path) {
    public void writePlan(RunPlan plan) throws IOException {
        Files.createDirectories(path);
        Files.deleteIfExists(getResultFile());
        Json.MAPPER.writeValue(getPlanFile().toFile(), plan);
    }

    public RunPlan readPlan() throws IOException {
        if (!Files.exists(getPlanFile())) {
            throw new IOException(getPlanFile() + " does not exist; run --step load first");
        }
        JsonNode plan = Json.MAPPER.readTree(getPlanFile().toFile());
        // The plan of an earlier release lacks the keys that were added since.
        WorkloadFile.fillWorkloadDefaults(plan.path("workload"));
        return Json.MAPPER.treeToValue(plan, RunPlan.class);
    }

    /** Records that the data is no longer as loaded, which the audit of a second run would rely on. */
    public void markRunStarted() throws IOException {
        if (Files.exists(getResultFile())) {
            throw new IOException("the data of " + path + " has been used by a run; run --step load again");
        }
        Files.createFile(getResultFile());
    }

    public void writeResult(RunResult result) throws IOException {
        try (var output = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(getResultFile())))) {
            result.writeTo(output);
        }
    }

    public void readResult(RunResult result) throws IOException {
        if (!Files.exists(getResultFile()) || Files.size(getResultFile()) == 0) {
            throw new IOException(path + " has no finished run; run --step run first");
        }
        try (var input = new DataInputStream(new BufferedInputStream(Files.newInputStream(getResultFile())))) {
            result.mergeFrom(input);
        }
    }

    private Path getPlanFile() {
        return path.resolve("plan.json");
    }

    private Path getResultFile() {
        return path.resolve("result.bin");
    }
}
