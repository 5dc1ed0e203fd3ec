package io.hotshard.cluster.archive;

import io.hotshard.cluster.archive.StreamCatalog.ArchivedApplication;
import io.hotshard.cluster.archive.StreamCatalog.ArchivedFile;
import io.hotshard.cluster.backup.Attachment;
import io.hotshard.cluster.deployment.Blob;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Stores the running application when a slice first needs it, and again after damage. */
record ApplicationArchiver(
        ArchiveStream stream,
        CatalogEditor catalog,
        ObjectDamage damage,
        StreamWriter writer,
        ArchiveWorker.Resources resources) {
    boolean isDamaged() {
        ArchivedApplication application = catalog.findLastApplication();
        return application != null && damage.affectsApplication(application);
    }

    /**
     * Precedes the object with the first entry of a version, since a cluster keeps only its current jar. A chain that starts
     * from a base can follow the loss of a deploy, after which a known version can have another jar.
     *
     * @param prefetched was fetched after the bases of the chains that start at sequence
     */
    void archiveApplication(
            List<ChainTail> tails, long sequence, ApplicationSource.@Nullable ApplicationFiles prefetched)
            throws IOException {
        List<ChainTail> copiedTails = tails.stream()
                .filter(tail -> tail.getChainId() == sequence && tail.getIndex() > 0)
                .toList();
        long version = tails.stream()
                .filter(tail -> tail.hasUnwrittenEntries() || copiedTails.contains(tail))
                .mapToLong(ChainTail::getCatalogVersion)
                .max()
                .orElse(0);
        if (copiedTails.isEmpty() && !isDamaged() && catalog.hasApplication(version)) {
            return;
        }
        long timeMs = copiedTails.stream()
                .mapToLong(ChainTail::getThroughMs)
                .reduce(resources.wallTimeMs().getAsLong(), Math::min);
        ArchivedApplication last = catalog.findLastApplication();
        long newestVersion = Math.max(version, last == null ? 0 : last.version());
        ApplicationSource.ApplicationFiles current =
                prefetched != null && !copiedTails.isEmpty() && prefetched.version() >= newestVersion
                        ? prefetched
                        : null;
        writer.retryWrite("the application", () -> {
            ApplicationSource.ApplicationFiles application =
                    current != null ? current : resources.application().fetchApplication();
            if (application.version() < version) {
                throw new IOException(
                        "the directory has version=" + application.version() + ", and a shard version=" + version);
            }
            catalog.addApplication(application.version(), writeApplicationFiles(application), timeMs);
            return application;
        });
        copiedTails.forEach(tail -> catalog.recordBaseVersion(tail.getCatalogVersion()));
    }

    private List<ArchivedFile> writeApplicationFiles(ApplicationSource.ApplicationFiles application)
            throws IOException {
        List<ArchivedFile> files = new ArrayList<>();
        for (Map.Entry<String, Attachment> attachment :
                application.attachmentsByName().entrySet()) {
            byte[] content = attachment.getValue().readContent();
            String objectName = "applications/" + Blob.computeDigest(content);
            stream.objects().replaceContent(objectName, content);
            damage.forgetDamage(objectName);
            files.add(new ArchivedFile(attachment.getKey(), objectName));
        }
        return files;
    }
}
