package io.hotshard.server.warmup;

import io.hotshard.server.application.LoadedApplication;
import io.hotshard.server.config.NodeConfig;
import io.hotshard.server.config.Setting;
import io.hotshard.server.node.NodeTls;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one {@link WarmUp} at a time: when the node starts, and after each deploy. Thread-safe. */
public final class WarmUps {
    private static final Logger LOGGER = LoggerFactory.getLogger(WarmUps.class);

    private final NodeConfig config;
    private final @Nullable NodeTls tls;
    private final Path directory;
    private final WarmUp first;
    private WarmUp latest;
    private LoadedApplication latestApplication;

    public WarmUps(NodeConfig config, LoadedApplication application, @Nullable NodeTls tls, Path directory) {
        this.config = config;
        this.tls = tls;
        this.directory = directory;
        this.first = new WarmUp(config, application, tls);
        this.latest = first;
        this.latestApplication = application;
    }

    /** A later warm-up does not count, because it runs on all nodes at once and none is a better leader. */
    public boolean isFirstPending() {
        return first.isPending();
    }

    /** The warm-up's compilations would slow down a replica that is loading, so it waits for that, up to warmUpMs. */
    public void startFirst(BooleanSupplier isLoading) {
        long deadlineNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(config.getSetting(Setting.WARM_UP_MS));
        first.startInBackground(directory, () -> System.nanoTime() - deadlineNs < 0 && isLoading.getAsBoolean());
    }

    /** Warms up a new version once the node is idle. Until then, real calls compile it and need the CPU time. */
    public synchronized void followApplication(LoadedApplication application) {
        if (isLatestApplication(application)) {
            return;
        }
        latestApplication = application;
        if (latest.cancelAndWait()) {
            latest = new WarmUp(config, application, tls);
            latest.startInBackground(directory, () -> !WarmUp.isProcessIdle());
        } else {
            LOGGER.warn(
                    "version={} is not warmed up, because an earlier warm-up is blocked",
                    application.catalog().getVersion());
        }
    }

    public synchronized void cancelAndWait() {
        latest.cancelAndWait();
    }

    /** The bundled application can get a new version, and a configured jar has version 0 even if another one runs. */
    private boolean isLatestApplication(LoadedApplication loaded) {
        return loaded.application().equals(latestApplication.application())
                || (loaded.application().getClass()
                                == latestApplication.application().getClass()
                        && loaded.catalog().getVersion()
                                == latestApplication.catalog().getVersion());
    }
}
