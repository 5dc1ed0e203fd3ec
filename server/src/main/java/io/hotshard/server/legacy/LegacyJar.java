package io.hotshard.server.legacy;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.api.schema.FunctionSignature;
import io.hotshard.api.schema.HomeRule;
import io.hotshard.api.schema.Schema.FunctionSchema;
import java.lang.ref.SoftReference;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The code of one legacy version. It is loaded on demand, and the garbage collector unloads it when the heap is short. */
final class LegacyJar {
    private static final long RELOAD_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

    private final Callable<Catalog> loader;
    /** Null until the first load. */
    private volatile @Nullable Map<String, HomeRule> homesByFunctionName;

    private SoftReference<Catalog> cachedCatalog = new SoftReference<>(null);
    private @Nullable HotshardException loadFailure;
    private long loadFailureNs;

    LegacyJar(Callable<Catalog> loader) {
        this.loader = loader;
    }

    /** Returns false if signature changes no array home, and this version is known to lack it or to select the same home. Thread-safe. */
    boolean mayHaveOtherHome(FunctionSignature signature) {
        Map<String, HomeRule> homes = homesByFunctionName;
        if (homes == null || signature.mayChangeArrayHome()) {
            return true;
        }
        HomeRule home = homes.get(signature.name());
        return home != null && (signature.hasComputedHome() || !home.equals(signature.home()));
    }

    /** Throws HotshardException if the jar cannot be loaded now. One thread only. */
    Catalog loadCatalog() {
        Catalog catalog = cachedCatalog.get();
        if (catalog != null) {
            return catalog;
        }
        if (loadFailure != null && System.nanoTime() - loadFailureNs < RELOAD_DELAY_NS) {
            throw loadFailure;
        }
        try {
            catalog = loader.call();
        } catch (Exception e) {
            loadFailure =
                    new HotshardException(ErrorCode.UNAVAILABLE, Outcome.UNKNOWN, "cannot load an earlier jar: " + e);
            loadFailureNs = System.nanoTime();
            throw loadFailure;
        }
        cachedCatalog = new SoftReference<>(catalog);
        homesByFunctionName = indexHomes(catalog);
        return catalog;
    }

    /** A revised function counts as computed, because its results can be in several partitions. So does a changed array. */
    private static Map<String, HomeRule> indexHomes(Catalog catalog) {
        Map<String, HomeRule> homes = new HashMap<>();
        for (FunctionSchema function : catalog.getSchema().functions()) {
            if (function.home() != null) {
                boolean isComputed = function.revised() || LegacyVersions.mayChangeArrayHome(catalog, function.name());
                homes.put(function.name(), isComputed ? HomeRule.COMPUTED : HomeRule.parseText(function.home()));
            }
        }
        return homes;
    }
}
