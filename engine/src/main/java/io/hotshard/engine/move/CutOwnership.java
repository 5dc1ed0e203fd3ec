package io.hotshard.engine.move;

import io.hotshard.engine.move.MoveTable.Claims;
import io.hotshard.protocol.RangeMap;
import io.hotshard.storage.rows.RowStore;
import java.util.List;

/**
 * Finds the shard that has each range's rows at a consistent cut: the one with the claim of the highest generation. After
 * a handoff that is the destination, activated or not, because the handoff depends on its commit of the last chunk.
 */
public final class CutOwnership {
    private final ClaimMap claims = new ClaimMap();

    /** Adds the claims in a shard's system rows, of which there are none before its first move. */
    public void addStoredClaims(RowStore systemRows) {
        Claims stored = MoveTable.readRecord(systemRows, Claims.class, 0);
        if (stored != null) {
            addClaims(stored.claims());
        }
    }

    public void addClaims(List<Claim> shardClaims) {
        for (Claim claim : shardClaims) {
            for (Claim known : claims.getClaims(claim.range())) {
                if (claim.generation() > known.generation()) {
                    claims.putClaim(claim.intersectWith(known.range()));
                }
            }
        }
    }

    public RangeMap createRangeMap() {
        return claims.createRangeMap();
    }
}
