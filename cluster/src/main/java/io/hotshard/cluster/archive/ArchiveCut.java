package io.hotshard.cluster.archive;

import io.hotshard.cluster.archive.StreamCatalog.ArchivedFile;
import io.hotshard.cluster.archive.StreamCatalog.Chain;
import io.hotshard.cluster.backup.Attachment;
import io.hotshard.cluster.backup.BackupManifest;
import io.hotshard.cluster.backup.BackupPublisher;
import io.hotshard.cluster.backup.PauseAttachment;
import io.hotshard.cluster.backup.ShardImage;
import io.hotshard.cluster.backup.TaskRunner;
import io.hotshard.engine.batch.BatchCounters;
import io.hotshard.engine.batch.PauseRow;
import io.hotshard.engine.loan.LoanSettlement;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.storage.disk.FileSystem;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * A consistent cut of the archived logs. Unlike a backup of a cluster, it cannot extend a log, whose later entries may be
 * lost. So it limits each log to a time, and shortens the logs until they include all their dependencies.
 */
public final class ArchiveCut implements AutoCloseable {
    private final ArchiveObjects objects;
    private final ArchiveView view;
    private final long timeMs;
    private final boolean verifiesObjects;
    private final Map<Integer, LogWindow> windowsByShardId = new TreeMap<>();
    private final Map<String, LogObject> headersByName = new ConcurrentHashMap<>();

    /** verifiesObjects makes {@link #writeBackup} read all that a restore will. */
    ArchiveCut(ArchiveObjects objects, ArchiveView view, long timeMs, boolean verifiesObjects) {
        this.verifiesObjects = verifiesObjects;
        this.objects = objects;
        this.view = view;
        this.timeMs = timeMs;
        view.selectChains(timeMs)
                .forEach(
                        chain -> windowsByShardId.put(chain.chain().shardId(), new LogWindow(chain, this::readHeader)));
    }

    public long getTimeMs() {
        return timeMs;
    }

    /** Returns the partitions that an operator had isolated when the archive was last written. */
    public List<String> getIsolatedPartitions() {
        return view.getIsolatedPartitions();
    }

    /** Writes a backup that refers to the archive's objects. files must be empty, and backupId random. */
    public BackupManifest writeBackup(
            FileSystem files, long backupId, Map<String, Attachment> extraAttachments, TaskRunner runner)
            throws IOException {
        boolean isLatest = timeMs == view.listIntervals().getLast().endMs();
        runner.runTasks(windowsByShardId.values(), window -> window.loadEntriesBefore(timeMs, isLatest));
        shortenLogs();
        List<BackupPublisher.CutShard> shards = new ArrayList<>();
        try {
            List<ArchiveReference.Shard> references = new ArrayList<>();
            for (LogWindow window : windowsByShardId.values()) {
                Chain chain = window.getChain();
                references.add(window.createReference());
                ShardImage image = ShardImage.createFromSystemRows(files, chain.shardId(), window.listSystemBatches());
                shards.add(new BackupPublisher.CutShard(image, chain.claims(), chain.idOriginMs()));
                requireBorrowers(chain.shardId(), image);
            }
            long version = shards.stream()
                    .mapToLong(shard -> BatchCounters.readFrom(shard.image().getSystemRows())
                            .catalogVersion())
                    .max()
                    .orElse(0);
            Map<String, Attachment> attachments = new TreeMap<>(extraAttachments);
            attachments.put(PauseAttachment.NAME, PauseAttachment.createAttachment(listPausedFunctions(shards)));
            for (ArchivedFile file : view.findApplication(version, timeMs).files()) {
                attachments.put(file.attachmentName(), () -> objects.readContent(file.objectName()));
            }
            ArchiveReference reference =
                    new ArchiveReference(objects.store().getLocation(), objects.clusterId(), references);
            if (verifiesObjects) {
                for (int shardId : windowsByShardId.keySet()) {
                    new ArchivedShardReader(objects.store(), reference, shardId, runner).verifyObjects(_ -> {});
                }
            }
            BackupManifest manifest = new BackupPublisher(shards).writeFiles(files, backupId, attachments, reference);
            // The results are in the archive's blocks, which have versions of their own.
            manifest.publishFile(files, ClusterVersions.V1);
            return manifest;
        } finally {
            shards.forEach(shard -> shard.image().close());
        }
    }

    @Override
    public void close() {
        windowsByShardId.values().forEach(LogWindow::close);
    }

    /** The shards log every pause from cluster version 3 on. Before, only the workers' readings of the directory have them. */
    private Set<String> listPausedFunctions(List<BackupPublisher.CutShard> shards) {
        List<PauseRow> pauses = shards.stream()
                .map(shard -> PauseRow.readRow(shard.image().getSystemRows()))
                .toList();
        long revision = pauses.stream().mapToLong(PauseRow::revision).max().orElse(0);
        return revision == 0
                ? view.listPausedFunctions(timeMs)
                : pauses.stream()
                        .filter(pause -> pause.revision() == revision)
                        .flatMap(pause -> pause.functionNames().stream())
                        .collect(Collectors.toSet());
    }

    private void shortenLogs() throws IOException {
        for (boolean hasChanged = true; hasChanged; ) {
            hasChanged = false;
            for (LogWindow window : windowsByShardId.values()) {
                hasChanged |= window.dropUnmetDependencies(this::includesPosition);
            }
        }
    }

    /** The view omits such times, unless a worker of release 0.4.0 has dropped its loan periods, or had an outdated directory. */
    private void requireBorrowers(int ownerShardId, ShardImage owner) throws IOException {
        for (int shardId : LoanSettlement.listBorrowerShardIds(owner.getSystemRows())) {
            if (!windowsByShardId.containsKey(shardId)
                    && view.isSpare(shardId, timeMs)
                    && !view.isAbandoned(shardId, timeMs)) {
                throw new IOException("at time=" + Instant.ofEpochMilli(timeMs) + ", shardId=" + ownerShardId
                        + " had lent rows to the spare shardId=" + shardId
                        + ", which the archive lacks; start that shard's nodes, or choose another time");
            }
        }
    }

    private boolean includesPosition(int shardId, HistoryPosition position) {
        LogWindow window = windowsByShardId.get(shardId);
        return window == null
                ? view.isAbandoned(shardId, timeMs) || view.isSpare(shardId, timeMs)
                : window.includesPosition(position);
    }

    private LogObject readHeader(ArchiveStream stream, long sequence) throws IOException {
        LogObject object = headersByName.get(stream.getLogName(sequence));
        if (object == null) {
            object = stream.readHeader(sequence);
            headersByName.put(object.name(), object);
        }
        return object;
    }
}
