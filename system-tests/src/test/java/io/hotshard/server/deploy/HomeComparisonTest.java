package io.hotshard.server.deploy;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.server.application.CounterJar;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class HomeComparisonTest {
    private static final String REQUIRE_LARGE_ID =
            "if (otherId / 1000 != 987654321) throw new IllegalArgumentException();";

    @TempDir
    private Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Increment::otherId                |                                                        | 1
            arguments -> (int) arguments.homeId() |                                                    | 1
            Increment::homeId                 | homeId = Math.abs(homeId);                             | 1
            arguments -> arguments.homeId()   | otherId = Math.abs(otherId);                           | 0
            Increment::homeId                 | if (homeId < 0) throw new IllegalArgumentException();  | 0
            """)
    void reportsOnlyChangedHomes(String selector, String constructorBody, int expectedProblemCount) throws IOException {
        CounterJar changed = addConstructor(constructorBody == null ? "" : constructorBody)
                .replaceCode("Increment::homeId", selector);

        assertEquals(
                expectedProblemCount, findProblems(CounterJar.BASE, changed).size());
    }

    @Test
    void comparesSelectorsWhoseConstructorRefusesAllSamples() throws IOException {
        CounterJar strict = addConstructor(REQUIRE_LARGE_ID);

        assertEquals(List.of(), findProblems(CounterJar.BASE, strict));
        assertEquals(
                1,
                findProblems(strict, strict.replaceCode("Increment::homeId", "Increment::otherId"))
                        .size());
    }

    private static CounterJar addConstructor(String body) {
        return CounterJar.BASE.replaceCode("/*arguments*/) {}", ") { public Increment { " + body + " } }");
    }

    private List<String> findProblems(CounterJar oldJar, CounterJar newJar) throws IOException {
        return HomeComparison.findProblems(
                ApplicationCode.loadFile(oldJar.buildJar(directory)),
                ApplicationCode.loadFile(newJar.buildJar(directory)));
    }
}
