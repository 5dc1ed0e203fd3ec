package io.hotshard.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A command that writes through picocli's streams, which a test can replace. */
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
abstract class BaseCommand implements Callable<Integer> {
    static final int SUCCESS = 0;
    static final int FAILURE = 1;

    @Spec
    private CommandSpec spec;

    final PrintWriter getOutput() {
        return spec.commandLine().getOut();
    }

    final PrintWriter getErrorOutput() {
        return spec.commandLine().getErr();
    }

    final ParameterException createUsageError(String message) {
        return new ParameterException(spec.commandLine(), message);
    }

    final void printJson(Record value) throws IOException {
        getOutput().println(new ObjectMapper().writeValueAsString(value));
    }
}
