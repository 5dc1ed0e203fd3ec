package io.hotshard.cluster.archive;

import io.hotshard.cluster.archive.ArchiveStatus.Interval;
import io.hotshard.cluster.archive.ArchiveStream.Head;
import io.hotshard.cluster.archive.ArchiveView.ChainView;
import io.hotshard.cluster.archive.LogObject.ShardPart;
import io.hotshard.cluster.archive.StreamCatalog.Base;
import io.hotshard.cluster.archive.StreamCatalog.Chain;
import io.hotshard.cluster.archive.StreamCatalog.ChainEnd;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Divides a slice's chains at damaged objects. Each piece ends as if the worker had stopped before such an object, and starts
 * as if all earlier bases had been pruned.
 */
final class ChainSplitter {
    private final Head head;
    private final ObjectDamage damage;
    private final Map<Long, LogObject> objectsBySequence = new HashMap<>();

    ChainSplitter(Head head, ObjectDamage damage) {
        this.head = head;
        this.damage = damage;
    }

    /** Returns the pieces, oldest first. */
    List<ChainView> splitChain(Chain chain) throws IOException {
        ChainEnd end = chain.end() != null
                ? chain.end()
                : new ChainEnd(
                        head.last().header().sequence(),
                        head.last().getPart(chain.shardId(), chain.chainId()).throughMs());
        Map<Long, List<Base>> basesByLastSequence = new TreeMap<>();
        for (Base base : chain.bases()) {
            long lastSequence = findLastIntactSequence(base, end.sequence());
            if (!damage.affectsFiles(base) && lastSequence >= base.logSequence()) {
                basesByLastSequence
                        .computeIfAbsent(lastSequence, _ -> new ArrayList<>())
                        .add(base);
            }
        }
        List<ChainView> pieces = new ArrayList<>();
        for (Map.Entry<Long, List<Base>> entry : basesByLastSequence.entrySet()) {
            long lastSequence = entry.getKey();
            if (lastSequence == end.sequence()) {
                pieces.add(createView(chain.withBases(entry.getValue()), end));
                continue;
            }
            ShardPart part = Objects.requireNonNull(objectsBySequence.get(lastSequence))
                    .getPart(chain.shardId(), chain.chainId());
            Chain piece = chain.withBases(entry.getValue().stream()
                            .filter(base -> base.index() <= part.index())
                            .toList())
                    .withTimeReversals(chain.timeReversals().stream()
                            .filter(reversal -> reversal.index() <= part.index())
                            .toList());
            if (!piece.bases().isEmpty()) {
                pieces.add(createView(piece, new ChainEnd(lastSequence, part.throughMs())));
            }
        }
        return pieces;
    }

    /** Puts the result in objectsBySequence if it is from base.logSequence on, and before endSequence. */
    private long findLastIntactSequence(Base base, long endSequence) throws IOException {
        long sequence = Math.min(endSequence, damage.findFirstSequence(base.logSequence()) - 1);
        while (sequence >= base.logSequence() && sequence < endSequence && !objectsBySequence.containsKey(sequence)) {
            try {
                objectsBySequence.put(sequence, head.stream().readHeader(sequence));
            } catch (DamagedObjectException e) {
                damage.recordFailure(e);
                sequence--;
            }
        }
        return sequence;
    }

    private ChainView createView(Chain chain, ChainEnd end) {
        long startMs = findFirstBaseTimeMs(chain) + 1;
        long endMs = TimeReversal.raiseTime(chain.timeReversals(), Long.MAX_VALUE, end.throughMs());
        return new ChainView(head.stream(), chain, end.sequence(), new Interval(startMs, endMs));
    }

    /** A later base has the least time if the first was copied while the clocks were ahead. */
    private static long findFirstBaseTimeMs(Chain chain) {
        return chain.bases().stream()
                .skip(1)
                .mapToLong(base -> TimeReversal.raiseTime(chain.timeReversals(), base.index(), base.timeMs()))
                .reduce(chain.bases().getFirst().timeMs(), Math::min);
    }
}
