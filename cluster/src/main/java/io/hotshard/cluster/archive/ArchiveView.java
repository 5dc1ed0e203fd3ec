package io.hotshard.cluster.archive;

import io.hotshard.cluster.archive.ArchiveStatus.Interval;
import io.hotshard.cluster.archive.ArchiveStream.Head;
import io.hotshard.cluster.archive.StreamCatalog.ArchivedApplication;
import io.hotshard.cluster.archive.StreamCatalog.Chain;
import io.hotshard.cluster.archive.StreamCatalog.Moment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The last objects of all slices, and the times that they can restore. */
final class ArchiveView {
    /** A chain, with its last object and the times at which a cut can use it. */
    record ChainView(ArchiveStream stream, Chain chain, long lastSequence, Interval interval) {}

    private static final Interval ALL_TIMES = new Interval(Long.MIN_VALUE, Long.MAX_VALUE);

    private final List<Head> heads;
    private final Function<Head, ObjectDamage> damageSource;
    private final boolean hasAllSlices;
    private final Map<Integer, List<ChainView>> chainsByShardId = new TreeMap<>();
    private final Map<Long, Long> firstUseMsByShardId;
    private final Map<Long, Long> abandonedMsByShardId;

    /** The view omits the times that need an object of damageSource. */
    ArchiveView(List<Head> heads, int sliceCount, Function<Head, ObjectDamage> damageSource) throws IOException {
        this.heads = heads;
        this.damageSource = damageSource;
        hasAllSlices = heads.size() == sliceCount;
        firstUseMsByShardId = mergeMoments(StreamCatalog::firstUses);
        abandonedMsByShardId = mergeMoments(StreamCatalog::abandonments);
        for (Head head : heads) {
            ChainSplitter splitter = new ChainSplitter(head, damageSource.apply(head));
            for (Chain chain : head.catalog().chains()) {
                chainsByShardId
                        .computeIfAbsent(chain.shardId(), _ -> new ArrayList<>())
                        .addAll(splitter.splitChain(chain));
            }
        }
    }

    ArchiveStatus createStatus(long nowMs, List<String> damagedObjects, boolean hasReadAllObjects) {
        List<Interval> intervals = listIntervals();
        List<ArchiveStatus.Deploy> deploys = mergeMoments(StreamCatalog::deploys).entrySet().stream()
                .filter(entry -> entry.getValue() != StreamCatalog.UNKNOWN_TIME)
                .map(entry -> new ArchiveStatus.Deploy(entry.getKey(), entry.getValue()))
                .toList();
        return new ArchiveStatus(
                intervals,
                deploys,
                intervals.isEmpty()
                        ? null
                        : Math.max(0, nowMs - intervals.getLast().endMs()),
                damagedObjects,
                hasReadAllObjects);
    }

    /** Returns the times at which every shard that is in use has a chain. */
    List<Interval> listIntervals() {
        List<Interval> intervals = hasAllSlices ? List.of(ALL_TIMES) : List.of();
        for (Map.Entry<Long, Long> firstUse : firstUseMsByShardId.entrySet()) {
            List<Interval> covered = new ArrayList<>();
            covered.add(new Interval(Long.MIN_VALUE + 1, firstUse.getValue()));
            chainsByShardId
                    .getOrDefault(firstUse.getKey().intValue(), List.of())
                    .forEach(chain -> covered.add(chain.interval()));
            covered.addAll(listAbandonedIntervals(firstUse.getKey().intValue()));
            covered.addAll(listOmissibleIntervals(firstUse.getKey().intValue()));
            intervals = intersectIntervals(intervals, mergeIntervals(covered));
        }
        for (Head head : heads) {
            for (ArchivedApplication application : head.catalog().applications()) {
                if (damageSource.apply(head).affectsApplication(application)) {
                    intervals = intersectIntervals(intervals, listTimesWithout(application, head.catalog()));
                }
            }
        }
        // Before the first chain, only the ranges of the directory are known to be in use.
        long firstMs = chainsByShardId.values().stream()
                .flatMap(List::stream)
                .mapToLong(chain -> chain.interval().startMs())
                .filter(startMs -> startMs > Long.MIN_VALUE + 1)
                .min()
                .orElse(Long.MAX_VALUE);
        return intersectIntervals(intervals, List.of(new Interval(firstMs, Long.MAX_VALUE - 1)));
    }

    boolean containsTime(long timeMs) {
        return listIntervals().stream().anyMatch(interval -> interval.containsTime(timeMs));
    }

    /** Returns each shard's last chain that covers timeMs. */
    List<ChainView> selectChains(long timeMs) {
        return chainsByShardId.values().stream()
                .flatMap(chains -> chains.reversed().stream()
                        .filter(chain -> chain.interval().containsTime(timeMs))
                        .limit(1))
                .toList();
    }

    boolean isAbandoned(int shardId, long timeMs) {
        return listAbandonedIntervals(shardId).stream().anyMatch(interval -> interval.containsTime(timeMs));
    }

    boolean isSpare(int shardId, long timeMs) {
        return listSpareIntervals(shardId).stream().anyMatch(interval -> interval.containsTime(timeMs));
    }

    /** Returns version, or if the archive has missed that, the next one. A version can run on earlier data. */
    ArchivedApplication findApplication(long version, long timeMs) throws IOException {
        return heads.stream()
                .flatMap(head -> streamValidApplications(head.catalog(), timeMs))
                .filter(application -> application.version() >= version)
                .min(Comparator.comparingLong(ArchivedApplication::version))
                .orElseThrow(() -> new IOException("the archive lacks the application of version=" + version));
    }

    List<String> getIsolatedPartitions() {
        return heads.getFirst().catalog().isolatedPartitions();
    }

    Set<String> listPausedFunctions(long timeMs) {
        return heads.stream()
                .flatMap(head -> head.catalog().pauses().stream())
                .filter(pause -> pause.startMs() <= timeMs && timeMs <= pause.endMs())
                .map(StreamCatalog.Pause::functionName)
                .collect(Collectors.toSet());
    }

    /** Returns the times at which the shard was spare, and had borrowed no row from any slice. */
    private List<Interval> listOmissibleIntervals(int shardId) {
        List<Interval> intervals = mergeIntervals(listSpareIntervals(shardId));
        for (Head head : heads) {
            for (StreamCatalog.LoanPeriod period : head.catalog().loanPeriods()) {
                if (period.borrowerShardId() == shardId) {
                    intervals = intersectIntervals(intervals, listTimesOutside(period));
                }
            }
        }
        return intervals;
    }

    private static List<Interval> listTimesOutside(StreamCatalog.LoanPeriod period) {
        Interval earlier = new Interval(Long.MIN_VALUE + 1, period.startMs());
        return mergeIntervals(
                period.isOpen()
                        ? List.of(earlier)
                        : List.of(earlier, new Interval(period.endMs() + 1, Long.MAX_VALUE)));
    }

    private List<Interval> listSpareIntervals(int shardId) {
        return heads.stream()
                .flatMap(head -> head.catalog().sparePeriods().stream())
                .filter(period -> period.shardId() == shardId)
                .map(period -> new Interval(period.startMs(), period.endMs()))
                .toList();
    }

    private List<Interval> listAbandonedIntervals(int shardId) {
        return Stream.concat(
                        heads.stream()
                                .flatMap(head -> head.catalog().endedAbandonments().stream())
                                .filter(abandonment -> abandonment.shardId() == shardId)
                                .map(abandonment -> new Interval(abandonment.startMs(), abandonment.endMs())),
                        Stream.ofNullable(abandonedMsByShardId.get((long) shardId))
                                .map(startMs -> new Interval(startMs, Long.MAX_VALUE)))
                .toList();
    }

    /** Returns times whose cuts certainly have another application. The deploy times of an earlier numbering are lost. */
    private List<Interval> listTimesWithout(ArchivedApplication application, StreamCatalog catalog) {
        long startMs = application.numberingStartMs();
        long endMs = catalog.applications().stream()
                .skip(catalog.applications().indexOf(application))
                .mapToLong(ArchivedApplication::numberingStartMs)
                .filter(numberingStartMs -> numberingStartMs != application.numberingStartMs())
                .findFirst()
                .orElse(Long.MAX_VALUE);
        if (endMs == Long.MAX_VALUE) {
            long previousVersion = streamValidApplications(catalog, Long.MAX_VALUE)
                    .mapToLong(ArchivedApplication::version)
                    .filter(version -> version < application.version())
                    .max()
                    .orElse(Long.MIN_VALUE);
            // A version whose deploy has no time was first seen in the base of some chain.
            long lastChainStartMs = heads.stream()
                    .flatMap(head -> head.catalog().chains().stream())
                    .mapToLong(chain -> chain.bases().getFirst().timeMs())
                    .reduce(Long.MIN_VALUE, Math::max);
            long firstDeployMs = Long.MAX_VALUE;
            for (Map.Entry<Long, Long> deploy :
                    mergeMoments(StreamCatalog::deploys).entrySet()) {
                if (deploy.getKey() > application.version()) {
                    endMs = Math.min(
                            endMs,
                            deploy.getValue() == StreamCatalog.UNKNOWN_TIME ? lastChainStartMs : deploy.getValue());
                } else if (deploy.getKey() > previousVersion) {
                    firstDeployMs = Math.min(firstDeployMs, deploy.getValue());
                }
            }
            if (previousVersion != Long.MIN_VALUE && firstDeployMs != Long.MAX_VALUE) {
                startMs = Math.max(startMs, firstDeployMs);
            }
        }
        return mergeIntervals(List.of(
                new Interval(Long.MIN_VALUE + 1, startMs),
                new Interval(endMs == Long.MAX_VALUE ? endMs : endMs + 1, Long.MAX_VALUE)));
    }

    private static Stream<ArchivedApplication> streamValidApplications(StreamCatalog catalog, long timeMs) {
        long numberingStartMs = catalog.applications().stream()
                .mapToLong(ArchivedApplication::numberingStartMs)
                .filter(startMs -> startMs < timeMs)
                .reduce(Long.MIN_VALUE, (_, last) -> last);
        return catalog.applications().stream()
                .filter(application -> application.numberingStartMs() == numberingStartMs);
    }

    private Map<Long, Long> mergeMoments(Function<StreamCatalog, List<Moment>> selector) {
        return CatalogEditor.mergeMoments(heads.stream().flatMap(head -> selector.apply(head.catalog()).stream()));
    }

    private static List<Interval> mergeIntervals(List<Interval> intervals) {
        List<Interval> merged = new ArrayList<>();
        intervals.stream()
                .filter(interval -> interval.startMs() <= interval.endMs())
                .sorted(Comparator.comparingLong(Interval::startMs))
                .forEach(interval -> {
                    Interval previous = !merged.isEmpty() && merged.getLast().endMs() >= interval.startMs() - 1
                            ? merged.removeLast()
                            : interval;
                    merged.add(new Interval(previous.startMs(), Math.max(previous.endMs(), interval.endMs())));
                });
        return merged;
    }

    /** Both lists must be sorted and disjoint. */
    private static List<Interval> intersectIntervals(List<Interval> intervals, List<Interval> others) {
        return intervals.stream()
                .flatMap(interval -> others.stream()
                        .map(other -> new Interval(
                                Math.max(interval.startMs(), other.startMs()),
                                Math.min(interval.endMs(), other.endMs()))))
                .filter(interval -> interval.startMs() <= interval.endMs())
                .toList();
    }
}
