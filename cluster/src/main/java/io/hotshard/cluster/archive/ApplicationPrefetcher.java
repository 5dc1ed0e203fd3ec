package io.hotshard.cluster.archive;

import io.hotshard.cluster.archive.ApplicationSource.ApplicationFiles;
import io.hotshard.cluster.backup.Attachment;
import io.hotshard.cluster.backup.ShardClient;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the application after the bases that start chains, on the bases' thread. A hung node can delay that for seconds. On
 * the log's thread, a standby would take over meanwhile, and so discard the bases. Thread-safe.
 */
final class ApplicationPrefetcher {
    /** application was fetched after all of requests had finished. */
    record Prefetch(
            Set<BaseCopier.Request> requests, @Nullable ApplicationFiles application) {
        static final Prefetch NONE = new Prefetch(Set.of(), null);
    }

    private final ApplicationSource source;
    private volatile Set<BaseCopier.Request> firstBaseRequests = Set.of();
    private volatile Prefetch prefetch = Prefetch.NONE;

    ApplicationPrefetcher(ApplicationSource source) {
        this.source = source;
    }

    /** requests are those of the shards without a chain. */
    void setFirstBaseRequests(Set<BaseCopier.Request> requests) {
        firstBaseRequests = requests;
    }

    Prefetch getPrefetch() {
        return prefetch;
    }

    void prefetchApplication(BaseCopier bases, ShardClient client) throws IOException {
        Set<BaseCopier.Request> finishedRequests = firstBaseRequests.stream()
                .filter(request -> bases.findResult(request.shardId()) != null)
                .collect(Collectors.toSet());
        if (finishedRequests.isEmpty()) {
            prefetch = Prefetch.NONE;
        } else if (!prefetch.requests().containsAll(finishedRequests)) {
            prefetch = new Prefetch(finishedRequests, client.retryUntilTimeout("the application", this::fetchContents));
        }
    }

    private ApplicationFiles fetchContents() throws IOException {
        ApplicationFiles files = source.fetchApplication();
        Map<String, Attachment> attachmentsByName = new TreeMap<>();
        for (Map.Entry<String, Attachment> entry : files.attachmentsByName().entrySet()) {
            byte[] content = entry.getValue().readContent();
            attachmentsByName.put(entry.getKey(), () -> content);
        }
        return new ApplicationFiles(files.version(), attachmentsByName);
    }
}
