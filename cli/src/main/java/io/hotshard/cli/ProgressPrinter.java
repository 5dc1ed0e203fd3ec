package io.hotshard.cli;

import io.hotshard.cluster.backup.BackupManifest;
import io.hotshard.cluster.backup.Progress;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Prints the progress of a backup or a restore as one line every few seconds, which also suits a log file. */
final class ProgressPrinter implements Progress {
    private static final long INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

    private final PrintWriter output;
    private final long startNs = System.nanoTime();
    private @Nullable Step printedStep;
    private long printedNs;

    ProgressPrinter(PrintWriter output) {
        this.output = output;
    }

    @Override
    public synchronized void reportProgress(Step step, long byteCount, double fraction) {
        if (step == printedStep && System.nanoTime() - printedNs < INTERVAL_NS) {
            return;
        }
        printedStep = step;
        printedNs = System.nanoTime();
        String verb = switch (step) {
            case COPYING -> "Copying";
            case VERIFYING -> "Verifying";
            case MEASURING -> "Measuring";
            case LOADING -> "Loading";
        };
        output.printf(Locale.ROOT, "%s: %d%%, %,.1f MB%n", verb, (int) Math.min(100, 100 * fraction), byteCount / 1e6);
    }

    /** Describes the backup, and the time since this printer was created. */
    String summarizeBackup(BackupManifest manifest) {
        return String.format(
                Locale.ROOT,
                "%,.1f MB in %.1f s, with the writes through %s",
                manifest.getSizeBytes() / 1e6,
                (System.nanoTime() - startNs) / 1e9,
                Instant.ofEpochMilli(manifest.counters().timeMs()));
    }
}
