package io.hotshard.server.deploy;

import io.hotshard.api.Catalog;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.HotshardException;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.server.application.LoadedApplication;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Finds the functions to which two versions give different home partitions. The shards refuse the calls of
 * a Java client that selects another one. Selectors and constructors are arbitrary code, so this runs both versions on
 * the same sample arguments, and can miss a change. Retries do not depend on it; see {@link HomeLookups}.
 */
final class HomeComparison {
    private static final int SAMPLE_COUNT = 1000;
    private static final int MIN_ACCEPTED_SAMPLE_COUNT = 20;
    private static final long TIMEOUT_MS = 3000;

    private enum Verdict {
        EQUAL,
        DIFFERENT,
        TOO_FEW_SAMPLES
    }

    private HomeComparison() {}

    /** The versions' schemas must be compatible. */
    static List<String> findProblems(ApplicationCode oldCode, ApplicationCode newCode) throws IOException {
        List<String> problems = new ArrayList<>();
        Catalog oldCatalog = oldCode.application.catalog();
        Catalog newCatalog = newCode.application.catalog();
        for (TransactionFunction<?, ?> function : oldCatalog.getFunctions()) {
            if (newCatalog.findFunction(function.getId()) == null
                    || declaresChange(newCode, function)
                    || declaresChange(oldCode, function)) {
                continue;
            }
            Verdict verdict = compareHomesWithTimeout(function, oldCatalog, newCatalog);
            if (verdict == Verdict.TOO_FEW_SAMPLES) {
                verdict = compareHomesWithTimeout(
                        function, loadWithoutValidation(oldCode, function), loadWithoutValidation(newCode, function));
            }
            if (verdict == Verdict.DIFFERENT) {
                problems.add(
                        "the home partition of function " + function + " changes for the same arguments, so the calls"
                                + " of old Java clients would fail; keep what homeIn selects, or give the function a new name");
            }
        }
        return problems;
    }

    /** A declared change can be deployed, and rolled back. */
    private static boolean declaresChange(ApplicationCode code, TransactionFunction<?, ?> function) {
        Catalog declaredChanges = code.application.findPreviousRevision();
        return declaredChanges != null && declaredChanges.findFunction(function.getId()) != null;
    }

    /** The old version's constructor may block on a sample, which must not prevent the deploy of its fix. */
    private static Verdict compareHomesWithTimeout(
            TransactionFunction<?, ?> function, Catalog oldCatalog, Catalog newCatalog) {
        // The empty handler keeps the watchdog from halting a node for an abandoned thread.
        Thread.Builder thread =
                Thread.ofPlatform().name("home-comparison").daemon().uncaughtExceptionHandler((_, _) -> {});
        return CompletableFuture.supplyAsync(() -> compareHomes(function, oldCatalog, newCatalog), thread::start)
                .completeOnTimeout(Verdict.TOO_FEW_SAMPLES, TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .join();
    }

    private static Verdict compareHomes(TransactionFunction<?, ?> function, Catalog oldCatalog, Catalog newCatalog) {
        SampleArguments samples = new SampleArguments();
        int acceptedCount = 0;
        for (int index = 0; index < SAMPLE_COUNT; index++) {
            byte[] arguments = samples.generateRecord(function.getArgumentType());
            OptionalLong oldHash = tryHashHome(oldCatalog, function.getId(), arguments);
            OptionalLong newHash = tryHashHome(newCatalog, function.getId(), arguments);
            if (oldHash.isPresent() && newHash.isPresent()) {
                if (!oldHash.equals(newHash)) {
                    return Verdict.DIFFERENT;
                }
                acceptedCount++;
            }
        }
        return acceptedCount < MIN_ACCEPTED_SAMPLE_COUNT ? Verdict.TOO_FEW_SAMPLES : Verdict.EQUAL;
    }

    private static Catalog loadWithoutValidation(ApplicationCode code, TransactionFunction<?, ?> function)
            throws IOException {
        Catalog catalog = code.application.catalog();
        Class<?> argumentType =
                Objects.requireNonNull(catalog.findFunction(function.getId())).getArgumentType();
        return code.jar == null
                ? catalog
                : LoadedApplication.loadWithoutValidation(code.jar, argumentType)
                        .catalog();
    }

    /** Returns nothing if the application refuses arguments. */
    private static OptionalLong tryHashHome(Catalog catalog, int functionId, byte[] arguments) {
        try {
            Long hash = HomeSelector.findHome(
                    catalog, functionId, new ByteReader(arguments), FunctionMonitor::endExecution);
            return hash == null ? OptionalLong.empty() : OptionalLong.of(hash);
        } catch (HotshardException _) {
            return OptionalLong.empty();
        }
    }
}
