package io.hotshard.engine.batch;

import io.hotshard.api.schema.SchemaLineage;
import io.hotshard.storage.rows.RowStore;
import java.util.Objects;

/** A leader's record of the schemas that can have written its shard's rows. See journal/design/schema-lineage.md. */
public final class ShardLineage {
    private SchemaLineage value;
    private SchemaLineage catalogLineage = SchemaLineage.EMPTY;
    private boolean isCatalogAdmitted;
    private boolean hasChanges;

    ShardLineage(RowStore rows) {
        value = readValue(rows);
    }

    public static SchemaLineage readValue(RowStore rows) {
        return Objects.requireNonNullElse(
                MetadataRows.readRecord(rows, MetadataRows.LINEAGE_KEY, SchemaLineage.class), SchemaLineage.EMPTY);
    }

    /** Returns the same object until the value changes. */
    public SchemaLineage getValue() {
        return value;
    }

    /** Logs the schemas of other with the open batch. It must precede the first row that they have written. */
    public void mergeLineage(SchemaLineage other) {
        SchemaLineage merged = value.mergeWith(other);
        if (!merged.equals(value)) {
            value = merged;
            hasChanges = true;
            isCatalogAdmitted = value.admitsCatalog(catalogLineage);
        }
    }

    /** Returns false, and changes nothing, if no deploy has compared the schemas of peerLineage with this shard's. */
    public boolean tryMergePeerLineage(SchemaLineage peerLineage) {
        boolean isComparable = peerLineage.includesSchemasOf(value) || value.includesSchemasOf(peerLineage);
        if (isComparable) {
            mergeLineage(peerLineage);
        }
        return isComparable;
    }

    void setCatalogLineage(SchemaLineage lineage) {
        catalogLineage = lineage;
        isCatalogAdmitted = value.admitsCatalog(lineage);
    }

    boolean isCatalogAdmitted() {
        return isCatalogAdmitted;
    }

    boolean hasChanges() {
        return hasChanges;
    }

    void writeChanges(EffectWriter effects) {
        if (hasChanges) {
            hasChanges = false;
            MetadataRows.writeRecord(effects, MetadataRows.LINEAGE_KEY, SchemaLineage.class, value);
        }
    }
}
