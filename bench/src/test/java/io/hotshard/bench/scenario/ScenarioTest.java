package io.hotshard.bench.scenario;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.bench.workload.Dataset;
import io.hotshard.bench.workload.RunPlan;
import io.hotshard.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScenarioTest {
    private static final Path SCENARIO_DIRECTORY = Path.of("cluster");

    @ParameterizedTest(name = "{0}")
    @ValueSource(strings = {"small.json", "full.json", "largest.json"})
    void fewerShardsKeepHotRate(String fileName) throws IOException {
        Scenario scenario = Scenario.readFile(SCENARIO_DIRECTORY.resolve(fileName));

        for (Scenario.Run run : scenario.runs()) {
            Workload whole = scenario.createWorkload(run, scenario.shardCount());
            Workload scaled = scenario.createWorkload(run, 1);
            assertEquals(80_000, scaled.hot().rate());
            assertEquals(
                    whole.background().rate() / scenario.shardCount(),
                    scaled.background().rate(),
                    1e-6);
        }
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({"tour-day.json, 120000", "tour-day-40.json, 15000"})
    void tourDayHasExpectedRateOnHottestEvent(String fileName, double expectedRate) throws IOException {
        Scenario scenario = Scenario.readFile(SCENARIO_DIRECTORY.resolve(fileName));

        Dataset dataset = new Dataset(RunPlan.createWithFreshIds(
                scenario.createWorkload(scenario.runs().getFirst(), 1), 1));

        assertEquals(expectedRate, dataset.getScheduledRate(0), expectedRate / 100);
    }

    @ParameterizedTest(name = "{2}")
    @CsvSource(
            delimiter = '|',
            value = {
                "\"isolate\"|\"isolated\"|runs.0",
                "\"atSeconds\": 75|\"atSeconds\": 120|churn: faults[].atSeconds=120 is outside 0..119",
                "\"RELAY\"|\"HOT_LEADER\"|only the first can have target=HOT_LEADER",
                "hot.connections|hot.clients|hot.clients: unknown key"
            })
    void invalidFileNamesItsProblem(
            String original, String replacement, String expectedMessage, @TempDir Path directory) throws IOException {
        String text = Files.readString(SCENARIO_DIRECTORY.resolve("full.json")).replace(original, replacement);
        Path file = Files.writeString(directory.resolve("invalid.json"), text);

        String message = String.valueOf(assertThrows(IllegalArgumentException.class, () -> Scenario.readFile(file))
                .getMessage());

        assertTrue(message.contains(expectedMessage), message);
    }
}
