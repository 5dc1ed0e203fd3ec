package io.hotshard.cli;

import java.util.concurrent.Callable;

/**
 * A command that another module adds to the CLI through {@link java.util.ServiceLoader}. The class carries picocli's
 * {@code Command} annotation, and returns the exit code.
 */
public interface Subcommand extends Callable<Integer> {}
