package io.hotshard.cluster.archive;

import io.hotshard.cluster.archive.LogObject.ShardPart;
import io.hotshard.cluster.archive.StreamCatalog.Base;
import io.hotshard.cluster.archive.StreamCatalog.Chain;
import io.hotshard.cluster.archive.StreamCatalog.ChainEnd;
import io.hotshard.cluster.archive.StreamCatalog.Moment;
import io.hotshard.cluster.archive.StreamCatalog.SparePeriod;
import io.hotshard.cluster.archive.StreamCatalog.SpareVersion;
import io.hotshard.cluster.backup.BackupEnvironment;
import io.hotshard.cluster.backup.BackupMessage.Barrier;
import io.hotshard.cluster.backup.BackupMessage.GetBarrier;
import io.hotshard.cluster.backup.IsolationList;
import io.hotshard.cluster.backup.ShardClient;
import io.hotshard.cluster.backup.SourceSelector;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.PausedFunctions;
import io.hotshard.cluster.directory.SettingRecord;
import io.hotshard.engine.batch.BatchFormat;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.RateLimitedLog;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Archives the shards of one slice. The caller repeats its five steps, each on a thread of its own if it likes. All state
 * is in the archive, so after an exception from {@link #archiveLog}, a new worker continues. See journal/design/archive.md.
 */
public final class ArchiveWorker implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveWorker.class);

    /** A shard's time goes back by more than this only if it was wrong. */
    static final long MAX_CLOCK_ERROR_MS = 60_000;

    /** The slice no longer ends with this worker's last object. */
    public static final class SupersededException extends IOException {
        SupersededException(String message) {
            super(message);
        }
    }

    /**
     * What a worker uses of the outside world.
     *
     * @param logEnvironment should time out quickly, since an unresponsive node delays the object of all shards
     */
    public record Resources(
            BackupEnvironment logEnvironment,
            BackupEnvironment baseEnvironment,
            ApplicationSource application,
            LongSupplier wallTimeMs) {}

    private final Archive archive;
    private final Resources resources;
    private final ArchiveOptions options;
    private final long workerId;
    private final ArchiveStream stream;
    private final ShardClient logClient;
    private final ShardClient baseClient;
    private final BaseCopier bases;
    private final CatalogEditor catalog;
    private final RateLimitedLog failureLog = new RateLimitedLog(LOGGER::warn, "The archive lags");
    private final Map<Integer, ChainTail> tailsByShardId = new TreeMap<>();
    private final Set<Integer> failedShardIds = ConcurrentHashMap.newKeySet();
    private final StallMonitor stalls = new StallMonitor();
    private final SpareShardObserver spareShards = new SpareShardObserver();
    private final SparePeriodLocator sparePeriodLocator;
    private final AbandonmentChecker abandonments;
    private final LoanPeriodRecorder loans;
    private final Backfills backfills;
    private final ObjectDamage damage;
    private final ObjectScrubber scrubber;
    private final SliceUseReader otherSlices;
    private final RestorableEndTracker restorableEnd;
    private final StreamWriter writer;
    private final ApplicationArchiver applications;
    private final ApplicationPrefetcher prefetcher;
    private final PauseHistory pauses;
    private long sequence;
    private long checkpointSequence;
    private long lastRoundNs;
    private volatile boolean isBusy = true;
    private boolean isPruningDue;
    private volatile StoredLog stored;
    private volatile boolean needsDatedState;
    private volatile @Nullable DatedState datedState;
    private volatile long archivedTimeMs;
    private volatile long pauseRevision;

    private volatile boolean isSuperseded;

    /** Until then, another worker can be active. */
    private volatile boolean hasWritten;

    /** workerId must be random. */
    public ArchiveWorker(Archive archive, Resources resources, ArchiveOptions options, long workerId)
            throws IOException {
        this.archive = archive;
        this.resources = resources;
        this.options = options;
        this.workerId = workerId;
        stream = archive.getStream(options.slice().index());
        logClient = new ShardClient(resources.logEnvironment(), options.backup().timeoutNs());
        baseClient =
                new ShardClient(resources.baseEnvironment(), options.backup().timeoutNs());
        bases = new BaseCopier(resources.baseEnvironment(), baseClient, stream, options, workerId);
        lastRoundNs = resources.logEnvironment().getMonotonicNs();
        damage = new ObjectDamage(stream);
        writer = new StreamWriter(stream, resources.logEnvironment(), logClient, this::reclaimSpace);
        archive.requireDescriptor();
        ArchiveStream.Head head = stream.readHead();
        StreamCatalog storedCatalog = head == null ? createFirstCatalog(logClient.getDirectory()) : head.catalog();
        catalog = new CatalogEditor(storedCatalog);
        sparePeriodLocator = new SparePeriodLocator(stream, workerId);
        List<SparePeriod> sparePeriods = head == null ? List.of() : sparePeriodLocator.readPeriods(head);
        sparePeriods.forEach(catalog::recordSparePeriod);
        spareShards.resumePeriods(sparePeriods, lastRoundNs);
        abandonments = new AbandonmentChecker(catalog);
        loans = new LoanPeriodRecorder(catalog);
        backfills = new Backfills(catalog);
        otherSlices = new SliceUseReader(archive, options.slice(), catalog);
        restorableEnd = new RestorableEndTracker(archive, options, damage, resources.logEnvironment());
        applications = new ApplicationArchiver(stream, catalog, damage, writer, resources);
        prefetcher = new ApplicationPrefetcher(resources.application());
        if (head != null) {
            resumeChains(head);
            recordLoanPeriods();
        }
        archivedTimeMs = tailsByShardId.isEmpty() ? 0 : computeArchivedTimeMs();
        pauses = new PauseHistory(storedCatalog.pauses(), findPausesKnownTimeMs(head));
        recordPauses(archivedTimeMs);
        stored = new StoredLog(sequence - 1, checkpointSequence, storedCatalog, sequence);
        scrubber = new ObjectScrubber(stream, damage, resources.baseEnvironment(), () -> stored);
    }

    /** Writes the next log object, unless {@link StallMonitor} has paused the worker. Returns whether more entries are waiting. */
    public boolean archiveLog() throws IOException {
        if (isSuperseded) {
            throw new SupersededException("another worker has written objects after sequence=" + sequence);
        }
        if (stalls.isPaused(resources.logEnvironment().getMonotonicNs())) {
            return false;
        }
        abandonments.checkAbandonments(
                logClient.getDirectory(),
                datedState,
                archivedTimeMs,
                resources.logEnvironment().getMonotonicNs());
        advanceSpareShards();
        for (int shardId = options.slice().index();
                shardId < logClient.getDirectory().getShardCount();
                shardId += options.slice().count()) {
            planShard(shardId);
        }
        planLostShards();
        boolean isBehind = fetchEntries();
        ApplicationPrefetcher.Prefetch prefetch = prefetcher.getPrefetch();
        for (BaseCopier.Request request : bases.listRequests()) {
            if (tailsByShardId.containsKey(request.shardId())
                    || prefetch.requests().contains(request)) {
                acceptBase(request);
            }
        }
        prefetcher.setFirstBaseRequests(bases.listRequests().stream()
                .filter(request -> !tailsByShardId.containsKey(request.shardId()))
                .collect(Collectors.toSet()));
        recordLoanPeriods();
        recordSparePeriods();
        applications.archiveApplication(listAllTails(), sequence, prefetch.application());
        recordLoggedPauses();
        writeObject();
        monitorStalls();
        return isBehind;
    }

    /** Works on the pending bases for about a second. Returns whether it can continue at once. */
    public boolean copyBases() throws IOException {
        boolean canContinue = bases.advanceCopies(isBusy);
        prefetcher.prefetchApplication(bases, baseClient);
        return canContinue;
    }

    /** Learns of new shards and moved replicas. */
    public void refreshDirectory() throws IOException {
        datedState = needsDatedState ? fetchDatedState() : null;
        long earliestMs = archivedTimeMs;
        logClient.refreshState();
        recordPauses(earliestMs);
        baseClient.setState(logClient.getState());
    }

    /** Deletes the objects that are beyond the retention period, and those of unfinished bases of earlier workers. */
    public void deleteUnusedObjects() throws IOException {
        StoredLog last = stored;
        if (!hasWritten) {
            return;
        }
        // A worker that was suspended for long can have reused the number of a deleted object.
        if (stream.findLastSequence() > stored.sequence() + 1) {
            isSuperseded = true;
        } else {
            stream.deleteUnusedObjects(last.catalog(), last.minPendingSequence(), resources.baseEnvironment());
        }
    }

    /**
     * Searches a few stored objects for damage, which {@link #archiveLog} then repairs with a new base or application, and
     * another slice for uses of this one's shards. Throws DamagedObjectException only if the store no longer has this archive.
     */
    public void verifyObjects() throws IOException {
        archive.requireDescriptor();
        if (hasWritten) {
            scrubber.runStep();
            otherSlices.runStep(resources.baseEnvironment().getMonotonicNs());
        }
    }

    /** No step may be running. */
    @Override
    public void close() {
        tailsByShardId.values().forEach(ChainTail::close);
        backfills.close();
        bases.close();
    }

    /** Every cut needs the shards that have ranges. It needs any other from the time that a shard depends on it. */
    private static StreamCatalog createFirstCatalog(Directory directory) {
        List<Moment> firstUses = directory.getRangeMap().getRanges().stream()
                .map(range -> new Moment(range.shardId(), Long.MIN_VALUE))
                .toList();
        return StreamCatalog.createInitial(directory.getShardCount(), firstUses);
    }

    private void resumeChains(ArchiveStream.Head head) throws IOException {
        checkpointSequence = head.checkpoint().header().sequence();
        for (Chain chain : head.catalog().chains()) {
            if (chain.end() == null || head.last().findPart(chain.shardId(), chain.chainId()) != null) {
                ShardPart part = head.checkpoint().getPart(chain.shardId(), chain.chainId());
                ChainTail tail = createTail(part, head.checkpoint().readSystemRows(part));
                if (chain.end() == null) {
                    catalog.recordFirstTerm(chain.shardId(), tail.readFirstTerm());
                    tailsByShardId.put(chain.shardId(), tail);
                } else {
                    backfills.addTail(tail);
                }
            }
        }
        for (sequence = checkpointSequence + 1; sequence <= head.last().header().sequence(); sequence++) {
            LogObject object = stream.readHeader(sequence);
            resources.logEnvironment().runTasks(listAllTails(), tail -> tail.replayObject(object));
        }
        for (SpareVersion version : head.catalog().spareVersions()) {
            Objects.requireNonNull(tailsByShardId.get(version.shardId()))
                    .getSpareProof()
                    .resumeProof(version, resources.logEnvironment().getMonotonicNs());
        }
    }

    /** Returns the time through which the archive has the pauses, or 0. A slice without a time relies on the other slices. */
    private long findPausesKnownTimeMs(ArchiveStream.@Nullable Head head) throws IOException {
        long ownTimeMs = head == null ? 0 : head.computeArchivedTimeMs();
        long knownTimeMs = ownTimeMs;
        for (int index = 0; ownTimeMs == 0 && index < options.slice().count(); index++) {
            ArchiveStream other = archive.getStream(index);
            ArchiveStream.Head otherHead = other.findIntactHead(new ObjectDamage(other));
            knownTimeMs = Math.max(knownTimeMs, otherHead == null ? 0 : otherHead.computeArchivedTimeMs());
        }
        return Math.min(knownTimeMs, resources.wallTimeMs().getAsLong());
    }

    /** The state of logClient must have been read after the shards' time earliestMs. */
    private synchronized void recordPauses(long earliestMs) {
        ClusterState state = logClient.getState();
        pauses.recordReading(
                PausedFunctions.readNames(state),
                earliestMs,
                resources.wallTimeMs().getAsLong());
        SettingRecord setting = state.findSetting(PausedFunctions.SETTING_NAME);
        pauseRevision = setting == null ? 0 : setting.version();
    }

    /** Gives a pause to the same object as the entries that follow it. A failure must not delay those. */
    private void recordLoggedPauses() {
        if (tailsByShardId.values().stream().anyMatch(tail -> tail.readPauseRevision() > pauseRevision)) {
            try {
                logClient.refreshState();
                recordPauses(archivedTimeMs);
            } catch (IOException e) {
                LOGGER.warn("The paused functions are unknown: {}", e.getMessage());
            }
        }
    }

    private long computeArchivedTimeMs() {
        return streamArchivedTimesMs().reduce(resources.wallTimeMs().getAsLong(), Math::min);
    }

    private LongStream streamArchivedTimesMs() {
        return tailsByShardId.values().stream()
                .mapToLong(tail -> Math.max(tail.getThroughMs(), catalog.findSpareEndMs(tail.getShardId())));
    }

    private List<ChainTail> listAllTails() {
        return Stream.concat(tailsByShardId.values().stream(), backfills.listTails().stream())
                .toList();
    }

    /** Omits the shards of other slices. */
    private List<Integer> listNeededShardIds() {
        return catalog.listNeededShardIds().stream()
                .filter(shardId ->
                        shardId % options.slice().count() == options.slice().index())
                .toList();
    }

    private void planShard(int shardId) {
        ChainTail tail = tailsByShardId.get(shardId);
        if (logClient.isAbandoned(shardId) || catalog.isAbandoned(shardId)) {
            catalog.recordAbandonment(shardId, findUnusedTimeMs(shardId).orElseGet(resources.wallTimeMs()));
            endChains(shardId, "the shard was abandoned");
        } else if (tail == null && catalog.isNewShard(shardId)) {
            startEmptyChain(shardId, Long.MIN_VALUE);
        } else if (tail == null || needsRenewal(tail)) {
            bases.requestBase(new BaseCopier.Request(
                    shardId, sequence, checkpointSequence, tail == null ? 0 : tail.getLogBytes()));
        }
    }

    /** Returns an archived time since which the shard has been spare, if one is proven. */
    private OptionalLong findUnusedTimeMs(int shardId) {
        long nowNs = resources.logEnvironment().getMonotonicNs();
        ChainTail tail = tailsByShardId.get(shardId);
        if (tail != null && tail.getSpareProof().holdsAt(nowNs)) {
            return OptionalLong.of(tail.getThroughMs());
        }
        SparePeriod period = spareShards.findCurrentPeriod(shardId, nowNs);
        return period != null && catalog.findSpareEndMs(shardId) >= period.startMs()
                ? OptionalLong.of(catalog.findSpareEndMs(shardId))
                : OptionalLong.empty();
    }

    /**
     * A cluster that returns to copies of its disks loses the shards that it has created since. Each continues as an empty
     * shard, and not as an abandoned one, because the cluster will use its ID again.
     */
    private void planLostShards() {
        int shardCount = logClient.getDirectory().getShardCount();
        List<Integer> shardIds = listNeededShardIds().stream()
                .filter(shardId -> shardId >= shardCount)
                .toList();
        needsDatedState = !shardIds.isEmpty()
                || abandonments.needsConfirmedState()
                || !listSpareShardIds().isEmpty()
                || tailsByShardId.values().stream()
                        .anyMatch(tail -> tail.getSpareProof().isPending());
        DatedState proof = datedState;
        for (int shardId : shardIds) {
            if (proof == null || shardId < proof.state().getDirectory().getShardCount()) {
                continue;
            }
            ChainTail tail = tailsByShardId.get(shardId);
            if (tail == null || tail.getIndex() > 0) {
                endChains(shardId, "the cluster no longer has the shard");
            }
            if (tail == null) {
                startEmptyChain(shardId, proof.timeMs());
            } else if (tail.getIndex() == 0) {
                tail.applyBarrierTime(proof.timeMs());
                if (needsRenewal(tail)) {
                    addBase(shardId, createEmptyBase(proof.timeMs(), Math.max(checkpointSequence, tail.getChainId())));
                }
            }
        }
    }

    /** No time waits for a shard without ranges whose nodes have stopped. */
    private void advanceSpareShards() {
        DatedState dated = datedState;
        for (ChainTail tail : tailsByShardId.values()) {
            if (dated != null && tail.getSpareProof().recordState(dated.state(), dated.fetchedNs())) {
                tail.applyBarrierTime(Math.max(dated.timeMs(), tail.getThroughMs()));
            }
        }
    }

    private List<Integer> listSpareShardIds() {
        return listNeededShardIds().stream()
                .filter(shardId -> SpareShardProof.isSpare(logClient.getState(), shardId))
                .toList();
    }

    private void recordLoanPeriods() {
        ClusterState state = logClient.getState();
        loans.recordRound(tailsByShardId.values(), shardId -> SpareShardProof.isSpare(state, shardId));
    }

    /** Lets cuts omit an unreachable spare shard, whose chain can be absent or lack a proof. */
    private void recordSparePeriods() {
        DatedState dated = datedState;
        if (dated == null) {
            return;
        }
        boolean isTimeWrong = Math.abs(dated.timeMs() - resources.wallTimeMs().getAsLong()) > MAX_CLOCK_ERROR_MS;
        for (int shardId : listNeededShardIds()) {
            if (isTimeWrong
                    || loans.getBorrowerShardIds().contains(shardId)
                    || otherSlices.hasOpenLoanPeriod(shardId)) {
                spareShards.forgetShard(shardId);
                continue;
            }
            spareShards.recordState(shardId, dated);
            SparePeriod period = spareShards.findCurrentPeriod(
                    shardId, resources.logEnvironment().getMonotonicNs());
            if (period != null) {
                recordSparePeriod(period);
            }
        }
    }

    private void recordSparePeriod(SparePeriod period) {
        int shardId = period.shardId();
        if (!tailsByShardId.containsKey(shardId)) {
            catalog.recordSparePeriod(period);
            return;
        }
        List<Base> chainBases = catalog.getOpenChain(shardId).bases();
        long recordedEndMs = catalog.findSpareEndMs(shardId);
        boolean endsBeforeChain = recordedEndMs >= period.startMs()
                && recordedEndMs < chainBases.getFirst().timeMs();
        if (failedShardIds.contains(shardId) || endsBeforeChain) {
            catalog.recordSparePeriod(period);
        }
        // The chain cannot get a new base, and would retain the slice's log for ever.
        long horizonMs = archivedTimeMs - options.retentionMs();
        if (failedShardIds.contains(shardId)
                && Math.max(period.startMs(), chainBases.getLast().createdMs()) < horizonMs) {
            endChains(shardId, "the shard is spare and unreachable, so no retained time needs its chain");
        }
    }

    /** Returns null if the directory or the owner of the first range has no leader. */
    private @Nullable DatedState fetchDatedState() {
        try {
            long requestedNs = resources.logEnvironment().getMonotonicNs();
            int shardId = logClient
                    .getDirectory()
                    .getRangeMap()
                    .getRanges()
                    .getFirst()
                    .shardId();
            Barrier barrier = logClient.askReplicasInTurn(shardId, new GetBarrier(), Barrier.class);
            ClusterState state = resources.logEnvironment().fetchConfirmedState();
            return new DatedState(
                    state,
                    barrier.timeMs(),
                    requestedNs,
                    resources.logEnvironment().getMonotonicNs());
        } catch (IOException _) {
            return null;
        }
    }

    private void endChains(int shardId, String reason) {
        bases.endRequest(shardId);
        listAllTails().stream().filter(tail -> tail.getShardId() == shardId).forEach(tail -> tail.endChain(reason));
    }

    private void startEmptyChain(int shardId, long timeMs) {
        startChain(
                new Chain(
                        shardId,
                        sequence,
                        List.of(),
                        Long.MAX_VALUE,
                        List.of(createEmptyBase(timeMs, sequence)),
                        List.of(),
                        null),
                new BatchFormat().takeBatch());
    }

    private Base createEmptyBase(long timeMs, long logSequence) {
        return new Base(null, 0, timeMs, resources.wallTimeMs().getAsLong(), logSequence, 0);
    }

    private void addBase(int shardId, Base base) {
        catalog.updateOpenChain(
                shardId,
                chain -> chain.withBases(
                        Stream.concat(chain.bases().stream(), Stream.of(base)).toList()));
    }

    private boolean needsRenewal(ChainTail tail) {
        Base base = catalog.getOpenChain(tail.getShardId()).bases().getLast();
        long replayBytes =
                tail.getLogBytes() - base.logBytes() + (sequence - base.logSequence()) * options.objectCostBytes();
        boolean isBaseInFuture = base.timeMs() > tail.getThroughMs() + MAX_CLOCK_ERROR_MS;
        // A new base needs the log from the last checkpoint on.
        boolean repairsDamage = damage.affectsFilesOrLog(base) && !hasDamageSinceCheckpoint();
        long ageMs = resources.wallTimeMs().getAsLong() - base.createdMs();
        return isBaseInFuture
                || ageMs > options.getMaxBaseAgeMs(base)
                || ageMs < -MAX_CLOCK_ERROR_MS
                || repairsDamage
                || replayBytes > Math.max(options.minRenewalBytes(), base.getSizeBytes());
    }

    private boolean hasDamageSinceCheckpoint() {
        return damage.findFirstSequence(checkpointSequence) != Long.MAX_VALUE;
    }

    /** Returns 0 unless the shard's latest archived time is known to be restorable. */
    private long getRestorableTimeMs(int shardId) {
        ChainTail tail = tailsByShardId.get(shardId);
        boolean isRestorable = tail != null
                && scrubber.hasCheckedLatest()
                && !applications.isDamaged()
                && !damage.affectsFilesOrLog(
                        catalog.getOpenChain(shardId).bases().getLast());
        return isRestorable ? Objects.requireNonNull(tail).getArchivedTimeMs() : 0;
    }

    /** Returns the last time that the shards without a metric allow, so that the other shards' alerts report their lag. */
    private long computeReportLimitMs() {
        long limitMs = Long.MAX_VALUE;
        for (int shardId : listNeededShardIds()) {
            ChainTail tail = tailsByShardId.get(shardId);
            if (tail == null || !tail.hasReportedTime()) {
                long archivedMs =
                        Math.max(tail == null ? 0 : tail.getArchivedTimeMs(), catalog.findSpareEndMs(shardId));
                limitMs = Math.min(limitMs, Math.max(archivedMs, catalog.getFirstUseMs(shardId)));
            }
        }
        return limitMs;
    }

    /** A chain's first object has no entries, so that its system rows are those of the base. */
    private boolean fetchEntries() throws IOException {
        BackupEnvironment environment = resources.logEnvironment();
        AtomicLong remainingBytes = new AtomicLong(options.maxLogObjectBytes());
        AtomicBoolean isBehind = new AtomicBoolean();
        List<ChainTail> tails = tailsByShardId.values().stream()
                .filter(tail -> tail.getEndReason() == null && tail.getChainId() < sequence)
                .toList();
        List<ChainTail> dueTails = Stream.concat(
                        tails.stream(), backfills.listDueTails(environment.getMonotonicNs()).stream())
                .filter(tail -> !logClient.getReplicaNodeIds(tail.getShardId()).isEmpty())
                .toList();
        failedShardIds.clear();
        long reportLimitMs = computeReportLimitMs();
        environment.runTasks(dueTails, tail -> {
            try {
                long reportedMs = Math.min(reportLimitMs, getRestorableTimeMs(tail.getShardId()));
                isBehind.compareAndSet(false, tail.fetchEntries(logClient, remainingBytes, reportedMs));
            } catch (IOException e) {
                // Throws if the worker is stopping.
                environment.sleepFor(0);
                if (tails.contains(tail)) {
                    failedShardIds.add(tail.getShardId());
                }
                failureLog.logWarning(
                        environment.getMonotonicNs(), () -> "shardId=" + tail.getShardId() + ": " + e.getMessage());
            }
        });
        long nowNs = environment.getMonotonicNs();
        double clusterBytes = (double) (options.maxLogObjectBytes() - remainingBytes.get())
                * options.slice().count();
        isBusy = clusterBytes * 1e9 > (double) SourceSelector.MAX_QUIET_BYTES_PER_SECOND * (nowNs - lastRoundNs);
        lastRoundNs = nowNs;
        return isBehind.get() || tails.size() < tailsByShardId.size();
    }

    /** A base can take longer than the timeout, so a shard without a chain is stalled only if it gives no barrier. */
    private void monitorStalls() {
        long nowNs = resources.logEnvironment().getMonotonicNs();
        Set<Integer> unreadShardIds = listNeededShardIds().stream()
                .filter(shardId -> catalog.getFirstUseMs(shardId) != Long.MAX_VALUE)
                .filter(shardId -> !tailsByShardId.containsKey(shardId) || failedShardIds.contains(shardId))
                .filter(shardId -> findUnusedTimeMs(shardId).isEmpty())
                .collect(Collectors.toSet());
        stalls.recordRound(
                unreadShardIds, shardId -> !tailsByShardId.containsKey(shardId) && givesBarrier(shardId), nowNs);
    }

    private boolean givesBarrier(int shardId) {
        try {
            logClient.askReplicasInTurn(shardId, new GetBarrier(), Barrier.class);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** A base starts a chain, or joins one that has reached it in the same history. */
    private void acceptBase(BaseCopier.Request request) throws StalledWorkerException {
        int shardId = request.shardId();
        BaseCopy.Result result = bases.findResult(shardId);
        ChainTail tail = tailsByShardId.get(shardId);
        if (result == null || (tail != null && (tail.getEndReason() != null || tail.getIndex() < result.index()))) {
            return;
        }
        if (!catalog.recordFirstTerm(shardId, result.firstTerm())) {
            throw new StalledWorkerException("the cluster was created again with the archive's clusterId, and shardId="
                    + shardId + " has none of the archived history; use a new archive");
        }
        bases.endRequest(shardId);
        catalog.recordLastBaseObjects(result.lastObjectNames());
        long nowMs = resources.wallTimeMs().getAsLong();
        if (tail == null) {
            Base base = new Base(result.files(), result.index(), result.timeMs(), nowMs, sequence, 0);
            startChain(
                    new Chain(
                            shardId,
                            sequence,
                            result.barrier().claims(),
                            result.barrier().idOriginMs(),
                            List.of(base),
                            List.of(),
                            null),
                    result.systemRows());
            LOGGER.info("shardId={} has a base of sizeBytes={}", shardId, base.getSizeBytes());
        } else if (tail.containsPosition(result.position())) {
            long logSequence = Math.max(request.checkpointSequence(), tail.getChainId());
            Base base =
                    new Base(result.files(), result.index(), result.timeMs(), nowMs, logSequence, tail.getLogBytes());
            addBase(shardId, base);
        }
    }

    private void startChain(Chain chain, byte[] systemRows) {
        Base base = chain.bases().getFirst();
        ShardPart start = new ShardPart(chain.shardId(), sequence, base.index(), 0, base.timeMs(), 0, null, null);
        catalog.addChain(chain);
        tailsByShardId.put(chain.shardId(), createTail(start, systemRows));
    }

    private ChainTail createTail(ShardPart start, byte[] systemRows) {
        LogFetcher fetcher = new LogFetcher(
                resources.logEnvironment(),
                logClient,
                start.shardId(),
                options.backup().chunkBytes());
        return new ChainTail(start, systemRows, catalog, fetcher, resources.wallTimeMs());
    }

    private void writeObject() throws IOException {
        tailsByShardId.forEach((shardId, tail) ->
                catalog.updateOpenChain(shardId, chain -> chain.withTimeReversals(tail.getTimeReversals())));
        List<ChainTail> endedTails = tailsByShardId.values().stream()
                .filter(tail -> tail.getEndReason() != null || tail.suspectsExpiry())
                .toList();
        for (ChainTail tail : endedTails) {
            catalog.updateOpenChain(
                    tail.getShardId(), chain -> chain.withEnd(new ChainEnd(sequence, tail.getThroughMs())));
            LOGGER.warn(
                    "No later time is restorable until shardId={} has a new base: {}",
                    tail.getShardId(),
                    Objects.requireNonNullElse(
                            tail.getEndReason(),
                            "only an unavailable replica can have the next entry; the gap closes if it returns"));
        }
        backfills.updateCatalog(sequence);
        List<BaseCopier.Request> requests = bases.listRequests();
        // Restarts and changes of the catalog cause further checkpoints, which must not postpone the pruning.
        boolean isCheckpointDue =
                sequence % options.checkpointInterval() == 0 || isPruningDue || hasDamageSinceCheckpoint();
        if (isCheckpointDue) {
            pruneCatalog(
                    catalog,
                    requests.stream()
                            .mapToLong(BaseCopier.Request::checkpointSequence)
                            .reduce(sequence, Math::min));
            backfills.removePrunedTails();
            isPruningDue = false;
        }
        List<SpareVersion> spareVersions = tailsByShardId.values().stream()
                .filter(tail -> !endedTails.contains(tail))
                .flatMap(tail -> tail.getSpareProof().findSpareVersion().stream())
                .toList();
        StreamCatalog nextCatalog =
                catalog.createCatalog(listIsolations(endedTails), pauses.listPauses(), spareVersions);
        boolean isCheckpoint = isCheckpointDue || !hasWritten || !nextCatalog.equals(stored.catalog());
        checkpointSequence = isCheckpoint ? sequence : checkpointSequence;
        LogObject.Builder object = new LogObject.Builder(stream.objects(), stream.getLogName(sequence));
        List<ShardPart> parts = listAllTails().stream()
                .map(tail -> tail.addBlocks(object, isCheckpoint))
                .toList();
        byte[] content = object.encodeObject(new LogObject.Header(
                workerId,
                sequence,
                checkpointSequence,
                parts,
                isCheckpoint ? object.addBlock(StreamCatalog.class, nextCatalog) : null));
        writer.writeLogObject(sequence, content);
        long minPendingSequence =
                requests.stream().mapToLong(BaseCopier.Request::startSequence).reduce(sequence + 1, Math::min);
        stored = new StoredLog(sequence++, checkpointSequence, nextCatalog, minPendingSequence);
        hasWritten = true;
        archivedTimeMs = computeArchivedTimeMs();
        listAllTails().forEach(ChainTail::markWritten);
        for (ChainTail tail : endedTails) {
            tailsByShardId.remove(tail.getShardId());
            backfills.addTail(tail);
        }
        backfills.removeCompleteTails();
        sparePeriodLocator.recordObject(stored.sequence(), nextCatalog);
    }

    /** While the log of shard 0 does not continue, no later time is restorable, and the directory can be that of a recreated cluster. */
    private List<String> listIsolations(List<ChainTail> endedTails) {
        ChainTail tail = tailsByShardId.get(0);
        return tail == null || endedTails.contains(tail) || failedShardIds.contains(0)
                ? stored.catalog().isolatedPartitions()
                : IsolationList.formatEntries(logClient.getState());
    }

    /**
     * Deletes what has expired before any object records that, since a full store accepts none. Readers find by their
     * listings that those times are gone. Before this worker has written, an unrecorded base can be that of an active worker,
     * until the write of that one has timed out too.
     */
    private void reclaimSpace(boolean hasTimedOut) throws IOException {
        StoredLog last = stored;
        if (stream.findLastSequence() == last.sequence()) {
            CatalogEditor pruned = new CatalogEditor(last.catalog());
            pruneCatalog(pruned, last.checkpointSequence());
            isPruningDue = true;
            StreamCatalog retained = pruned.createCatalog(List.of(), List.of(), List.of());
            stream.deleteUnusedObjects(
                    retained, hasWritten || hasTimedOut ? last.minPendingSequence() : 0, resources.logEnvironment());
            stream.deletePrunedBases(last.catalog(), retained, resources.logEnvironment());
        }
    }

    /** The retention period ends at the slice's time or before it, so neither an outage nor one wrong clock shortens it. */
    private void pruneCatalog(CatalogEditor editor, long minPendingSequence) {
        long endMs = computeArchivedTimeMs();
        long retentionMs = options.retentionMs();
        if (endMs > retentionMs) {
            long shardEndMs =
                    restorableEnd.limitPeriodEnd(streamArchivedTimesMs().min().orElse(endMs), retentionMs);
            RetentionPeriod period =
                    new RetentionPeriod(Math.min(endMs, shardEndMs) - retentionMs, shardEndMs, retentionMs);
            editor.pruneChains(period, resources.wallTimeMs().getAsLong(), minPendingSequence, damage);
        }
    }
}
