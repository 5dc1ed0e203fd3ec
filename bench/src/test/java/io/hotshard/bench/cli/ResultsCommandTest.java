package io.hotshard.bench.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class ResultsCommandTest {
    /** The results take several times the budget, so most retries are answered from disk. */
    @Test
    void answersOldRequestsAfterFailoverAndRestart() {
        assertEquals(
                0,
                new CommandLine(new ResultsCommand())
                        .execute("--results", "200000", "--retries", "5000", "--memory-mib", "2"));
    }
}
