package io.hotshard.cluster.archive;

import io.hotshard.cluster.archive.StreamCatalog.ArchivedApplication;
import io.hotshard.cluster.archive.StreamCatalog.ArchivedFile;
import io.hotshard.cluster.archive.StreamCatalog.Base;
import io.hotshard.cluster.archive.StreamCatalog.Chain;
import io.hotshard.cluster.archive.StreamCatalog.EndedAbandonment;
import io.hotshard.cluster.archive.StreamCatalog.LoanPeriod;
import io.hotshard.cluster.archive.StreamCatalog.Moment;
import io.hotshard.cluster.archive.StreamCatalog.SparePeriod;
import io.hotshard.engine.batch.IdEpochs;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.replication.Terms;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link StreamCatalog} of a worker's next object. The methods that record a time are thread-safe. */
final class CatalogEditor {
    private final int initialShardCount;
    private final List<Chain> chains;
    private final Map<Long, Long> firstUseMsByShardId;
    private final Map<Long, Long> abandonedMsByShardId;
    private final Map<Long, Long> deployMsByVersion;
    private final List<ArchivedApplication> applications;
    private final List<String> lastBaseObjectNames;
    private final List<EndedAbandonment> endedAbandonments;
    private final List<SparePeriod> sparePeriods;
    private final List<LoanPeriod> loanPeriods;
    private long firstSequence;
    private @Nullable HistoryPosition firstTerm;

    CatalogEditor(StreamCatalog catalog) {
        initialShardCount = catalog.initialShardCount();
        firstSequence = catalog.firstSequence();
        firstTerm = catalog.firstTerm();
        chains = new ArrayList<>(catalog.chains());
        firstUseMsByShardId = mergeMoments(catalog.firstUses().stream());
        abandonedMsByShardId = mergeMoments(catalog.abandonments().stream());
        deployMsByVersion = mergeMoments(catalog.deploys().stream());
        applications = new ArrayList<>(catalog.applications());
        lastBaseObjectNames = new ArrayList<>(catalog.lastBaseObjectNames());
        endedAbandonments = new ArrayList<>(catalog.endedAbandonments());
        sparePeriods = new ArrayList<>(catalog.sparePeriods());
        loanPeriods = new ArrayList<>(catalog.loanPeriods());
    }

    /** Returns the earliest time of each key, in a sorted and thread-safe map. */
    static Map<Long, Long> mergeMoments(Stream<Moment> moments) {
        return moments.collect(Collectors.toMap(Moment::key, Moment::timeMs, Math::min, ConcurrentSkipListMap::new));
    }

    StreamCatalog createCatalog(
            List<String> isolatedPartitions,
            List<StreamCatalog.Pause> pauses,
            List<StreamCatalog.SpareVersion> spareVersions) {
        return new StreamCatalog(
                initialShardCount,
                firstSequence,
                List.copyOf(chains),
                listMoments(firstUseMsByShardId),
                listMoments(abandonedMsByShardId),
                listMoments(deployMsByVersion),
                List.copyOf(applications),
                isolatedPartitions,
                pauses,
                List.copyOf(lastBaseObjectNames),
                List.copyOf(endedAbandonments),
                List.copyOf(sparePeriods),
                spareVersions,
                firstTerm,
                List.copyOf(loanPeriods));
    }

    /**
     * Returns false if term, the first of shardId, is that of another cluster. Only shard 0 certainly precedes every copy of
     * the cluster's disks, and only a recovery, or a return to copies from before one, can give it another first term.
     */
    boolean recordFirstTerm(int shardId, HistoryPosition term) {
        if (shardId != 0 || term.equals(HistoryPosition.NONE)) {
            return true;
        }
        if (firstTerm == null || precedesRecovery(term, firstTerm)) {
            firstTerm = term;
        }
        return followsRecovery(term) || firstTerm.isInSameTerm(term);
    }

    /** Returns whether term is from copies that precede recoveredTerm. A recreated cluster has later ID counters. */
    private static boolean precedesRecovery(HistoryPosition term, HistoryPosition recoveredTerm) {
        return !followsRecovery(term)
                && followsRecovery(recoveredTerm)
                && IdEpochs.getCounter(term.lastId()) < IdEpochs.getCounter(recoveredTerm.lastId());
    }

    private static boolean followsRecovery(HistoryPosition term) {
        return Terms.getRecoveryEpoch(term.term()) > 0;
    }

    void recordLastBaseObjects(List<String> names) {
        lastBaseObjectNames.addAll(names);
    }

    void recordUses(Collection<Integer> shardIds, long timeMs) {
        shardIds.forEach(shardId -> firstUseMsByShardId.merge((long) shardId, timeMs, Math::min));
    }

    void recordDeploy(long version, long timeMs) {
        deployMsByVersion.merge(version, timeMs, Math::min);
    }

    /** Records that every cut after timeMs has the versions through lastVersion, whose batches can have had later times. */
    void limitDeployTimes(long lastVersion, long timeMs) {
        deployMsByVersion.replaceAll(
                (version, deployMs) -> version <= lastVersion ? Math.min(deployMs, timeMs) : deployMs);
    }

    void recordAbandonment(int shardId, long timeMs) {
        abandonedMsByShardId.putIfAbsent((long) shardId, timeMs);
    }

    boolean isAbandoned(int shardId) {
        return abandonedMsByShardId.containsKey((long) shardId);
    }

    List<Integer> listAbandonedShardIds() {
        return abandonedMsByShardId.keySet().stream().map(Long::intValue).toList();
    }

    /** Makes every time after endMs need the abandoned shard again. */
    void endAbandonment(int shardId, long endMs) {
        long startMs = Objects.requireNonNull(abandonedMsByShardId.remove((long) shardId));
        endedAbandonments.add(new EndedAbandonment(shardId, startMs, endMs));
    }

    /** Replaces the shard's period with the same start. */
    void recordSparePeriod(SparePeriod period) {
        sparePeriods.removeIf(other -> other.shardId() == period.shardId() && other.startMs() == period.startMs());
        sparePeriods.add(period);
    }

    /** Starts a loan period, or extends the shard's open one back to startMs. */
    void openLoanPeriod(int borrowerShardId, long startMs) {
        for (int index = 0; index < loanPeriods.size(); index++) {
            LoanPeriod period = loanPeriods.get(index);
            if (period.isOpen() && period.borrowerShardId() == borrowerShardId) {
                loanPeriods.set(
                        index, new LoanPeriod(borrowerShardId, Math.min(startMs, period.startMs()), Long.MAX_VALUE));
                return;
            }
        }
        loanPeriods.add(new LoanPeriod(borrowerShardId, startMs, Long.MAX_VALUE));
    }

    /** Ends the open loan periods, except those of borrowerShardIds. */
    void closeLoanPeriods(Set<Integer> borrowerShardIds, IntToLongFunction findEndMs) {
        loanPeriods.replaceAll(period -> period.isOpen() && !borrowerShardIds.contains(period.borrowerShardId())
                ? new LoanPeriod(
                        period.borrowerShardId(), period.startMs(), findEndMs.applyAsLong(period.borrowerShardId()))
                : period);
    }

    /** Returns the end of the shard's last spare period, or Long.MIN_VALUE. */
    long findSpareEndMs(int shardId) {
        return sparePeriods.stream()
                .filter(period -> period.shardId() == shardId)
                .mapToLong(SparePeriod::endMs)
                .reduce(Long.MIN_VALUE, Math::max);
    }

    /** Returns whether one spare period of the shard starts before startMs, and lasts through endMs. */
    boolean isSpareThroughout(int shardId, long startMs, long endMs) {
        return sparePeriods.stream()
                .anyMatch(
                        period -> period.shardId() == shardId && period.startMs() < startMs && period.endMs() >= endMs);
    }

    /** Returns the shards that have a chain or a use, and were not abandoned. */
    List<Integer> listNeededShardIds() {
        return Stream.concat(
                        chains.stream().map(Chain::shardId),
                        firstUseMsByShardId.keySet().stream().map(Long::intValue))
                .filter(shardId -> !isAbandoned(shardId))
                .distinct()
                .toList();
    }

    /** Returns Long.MAX_VALUE if no use is known. */
    long getFirstUseMs(int shardId) {
        return firstUseMsByShardId.getOrDefault((long) shardId, Long.MAX_VALUE);
    }

    /** Returns whether shardId was created after the slice's first object, and has had no chain. */
    boolean isNewShard(int shardId) {
        return shardId >= initialShardCount
                && chains.stream().noneMatch(chain -> chain.shardId() == shardId)
                && endedAbandonments.stream().noneMatch(abandonment -> abandonment.shardId() == shardId)
                && findSpareEndMs(shardId) == Long.MIN_VALUE;
    }

    @Nullable
    ArchivedApplication findLastApplication() {
        return applications.isEmpty() ? null : applications.getLast();
    }

    boolean hasApplication(long minVersion) {
        return !applications.isEmpty() && applications.getLast().version() >= minVersion;
    }

    /** Records the running application. If it does not follow the last one, it replaces the earlier ones after timeMs. */
    void addApplication(long version, List<ArchivedFile> files, long timeMs) {
        long numberingStartMs =
                applications.isEmpty() ? Long.MIN_VALUE : applications.getLast().numberingStartMs();
        ArchivedApplication application = new ArchivedApplication(version, numberingStartMs, files);
        if (!hasApplication(version)) {
            applications.add(application);
        } else if (!application.equals(applications.getLast())) {
            long firstLostVersion = applications.contains(application) ? version + 1 : version;
            deployMsByVersion.keySet().removeIf(deployVersion -> deployVersion >= firstLostVersion);
            applications.add(new ArchivedApplication(version, timeMs, files));
        }
    }

    /** Records that a base has version, whose deploy the archive has missed unless it has its time. */
    void recordBaseVersion(long version) {
        deployMsByVersion.putIfAbsent(version, StreamCatalog.UNKNOWN_TIME);
    }

    void addChain(Chain chain) {
        chains.add(chain);
    }

    Chain getOpenChain(int shardId) {
        return chains.stream()
                .filter(chain -> chain.shardId() == shardId && chain.end() == null)
                .findFirst()
                .orElseThrow();
    }

    /** Returns the shard's first chain from minChainId on, or null. */
    @Nullable
    Chain findChain(int shardId, long minChainId) {
        return chains.stream()
                .filter(chain -> chain.shardId() == shardId && chain.chainId() >= minChainId)
                .findFirst()
                .orElse(null);
    }

    boolean hasChain(int shardId, long chainId) {
        Chain chain = findChain(shardId, chainId);
        return chain != null && chain.chainId() == chainId;
    }

    Chain getChain(int shardId, long chainId) {
        assert hasChain(shardId, chainId);
        return Objects.requireNonNull(findChain(shardId, chainId));
    }

    void updateOpenChain(int shardId, UnaryOperator<Chain> update) {
        updateChain(shardId, getOpenChain(shardId).chainId(), update);
    }

    void updateChain(int shardId, long chainId, UnaryOperator<Chain> update) {
        Chain chain = getChain(shardId, chainId);
        chains.set(chains.indexOf(chain), update.apply(chain));
    }

    /**
     * Drops what no cut in period needs. That keeps a chain's last intact base before period, and the log from there.
     *
     * @param nowMs a base with a much later time is from wrong clocks, and does not retain the earlier ones
     * @param minPendingSequence the checkpoint after which the unfinished bases need the log
     */
    void pruneChains(RetentionPeriod period, long nowMs, long minPendingSequence, ObjectDamage damage) {
        chains.removeIf(chain -> chain.end() != null && isReplaced(chain, period));
        chains.replaceAll(chain -> {
            List<Base> bases = chain.bases();
            int firstIndex = 0;
            for (int index = 1; index < bases.size(); index++) {
                Base base = bases.get(index);
                if (period.startsAfterBase(bases, index)) {
                    firstIndex = damage.affectsFiles(base) ? firstIndex : index;
                } else if (base.precedesTime(nowMs + ArchiveWorker.MAX_CLOCK_ERROR_MS)) {
                    break;
                }
            }
            return chain.withBases(List.copyOf(bases.subList(firstIndex, bases.size())));
        });
        long firstBaseMs = chains.stream()
                .flatMap(chain -> chain.bases().stream())
                .mapToLong(Base::timeMs)
                .min()
                .orElse(Long.MIN_VALUE);
        loanPeriods.removeIf(loanPeriod -> loanPeriod.endMs() < firstBaseMs);
        Set<String> baseDirectories = ArchiveStream.listBaseDirectories(chains);
        lastBaseObjectNames.removeIf(name -> !baseDirectories.contains(ArchiveStream.getParentName(name)));
        firstSequence = Math.max(
                firstSequence,
                chains.stream()
                        .mapToLong(chain -> chain.bases().getFirst().logSequence())
                        .reduce(minPendingSequence, Math::min));
    }

    /** An ended chain stays until its successor is old enough, so that a long outage does not empty the archive. */
    private boolean isReplaced(Chain chain, RetentionPeriod period) {
        long horizonMs = period.horizonMs();
        return abandonedMsByShardId.getOrDefault((long) chain.shardId(), Long.MAX_VALUE) < horizonMs
                || isSpareThroughout(
                        chain.shardId(),
                        horizonMs,
                        Objects.requireNonNull(chain.end()).throughMs())
                || chains.stream()
                        .anyMatch(other -> other.shardId() == chain.shardId()
                                && other.chainId() > chain.chainId()
                                && period.startsAfterBase(other.bases(), 0));
    }

    private static List<Moment> listMoments(Map<Long, Long> timesByKey) {
        return timesByKey.entrySet().stream()
                .map(entry -> new Moment(entry.getKey(), entry.getValue()))
                .toList();
    }
}
