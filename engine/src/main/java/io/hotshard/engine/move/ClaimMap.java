package io.hotshard.engine.move;

import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.ShardRange;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Holds one claim for every partition hash. */
final class ClaimMap {
    private final NavigableMap<Long, Claim> claimsByFirstHash = new TreeMap<>();

    ClaimMap() {
        storeClaim(new Claim(RangeMap.UNASSIGNED.findRange(0), Claim.NO_GENERATION));
    }

    List<Claim> getClaims() {
        return List.copyOf(claimsByFirstHash.values());
    }

    /** Returns the parts of the claims that lie within range. */
    List<Claim> getClaims(ShardRange range) {
        long firstHash = findClaim(range.firstHash()).range().firstHash();
        return claimsByFirstHash.subMap(firstHash, true, range.lastHash(), true).values().stream()
                .map(claim -> claim.intersectWith(range))
                .toList();
    }

    /** Replaces the claims to the hashes of claim.range. */
    void putClaim(Claim claim) {
        ShardRange range = claim.range();
        Claim first = findClaim(range.firstHash());
        Claim last = findClaim(range.lastHash());
        claimsByFirstHash
                .subMap(range.firstHash(), true, range.lastHash(), true)
                .clear();
        if (first.range().firstHash() < range.firstHash()) {
            storeClaim(first.withHashes(first.range().firstHash(), range.firstHash() - 1));
        }
        if (last.range().lastHash() > range.lastHash()) {
            storeClaim(last.withHashes(range.lastHash() + 1, last.range().lastHash()));
        }
        storeClaim(claim);
    }

    RangeMap createRangeMap() {
        return new RangeMap(
                claimsByFirstHash.values().stream().map(Claim::range).toList());
    }

    private Claim findClaim(long partitionHash) {
        return Objects.requireNonNull(claimsByFirstHash.floorEntry(partitionHash))
                .getValue();
    }

    private void storeClaim(Claim claim) {
        claimsByFirstHash.put(claim.range().firstHash(), claim);
    }
}
