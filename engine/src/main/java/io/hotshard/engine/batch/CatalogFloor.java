package io.hotshard.engine.batch;

import io.hotshard.api.Catalog;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.storage.rows.RowStore;

/** The lowest version of the application, and the lowest revision of the paused functions, that a shard may execute. */
public record CatalogFloor(long version, long pauseRevision) {
    public static final CatalogFloor INITIAL = new CatalogFloor(0, 0);

    public static CatalogFloor readFloor(RowStore rows, ByteWriter scratch) {
        return new CatalogFloor(
                ShardMetadata.readCatalogVersion(rows, scratch),
                PauseRow.readRow(rows).revision());
    }

    public boolean admitsCatalog(Catalog catalog) {
        return catalog.getVersion() >= version && catalog.getPause().revision() >= pauseRevision;
    }
}
