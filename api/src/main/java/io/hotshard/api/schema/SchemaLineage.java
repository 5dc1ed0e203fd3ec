package io.hotshard.api.schema;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Names the schemas against which a version of the application was checked, or those that can have written a shard's rows.
 * Of two lineages, one includes the other unless the directory has lost a deploy.
 *
 * @param firstVersion the version of the last restore, which discards the preceding schemas, or 0
 * @param lastVersion the newest version that has contributed
 * @param originalKeyTableIds the tables of those schemas whose rows start with original keys. An owner needs them for the
 *     returned rows of a table that its own version lacks.
 */
public record SchemaLineage(
        long firstVersion, long lastVersion, List<Long> schemaDigests, List<Integer> originalKeyTableIds) {
    /** That of a new shard, of one that an earlier release has written, and of a catalog that no deploy has checked. */
    public static final SchemaLineage EMPTY = new SchemaLineage(0, 0, List.of(), List.of());

    public static List<Integer> listOriginalKeyTableIds(List<Schema> schemas) {
        return schemas.stream()
                .flatMap(schema -> schema.tables().stream())
                .filter(Schema.TableSchema::hasOriginalKeys)
                .map(Schema.TableSchema::id)
                .distinct()
                .toList();
    }

    /** Returns whether every version of the cluster includes this lineage. */
    public boolean hasOnlyInitialSchema() {
        return firstVersion == 0 && schemaDigests.size() <= 1;
    }

    public boolean includesSchemasOf(SchemaLineage other) {
        return firstVersion == other.firstVersion
                ? schemaDigests.containsAll(other.schemaDigests)
                : firstVersion > other.firstVersion;
    }

    /** Returns whether a deploy has compared the application of catalogLineage with all schemas of this shard's lineage. */
    public boolean admitsCatalog(SchemaLineage catalogLineage) {
        return catalogLineage.includesSchemasOf(this)
                || (includesSchemasOf(catalogLineage) && catalogLineage.lastVersion < lastVersion);
    }

    public SchemaLineage mergeWith(SchemaLineage other) {
        long maxFirstVersion = Math.max(firstVersion, other.firstVersion);
        List<SchemaLineage> parts = Stream.of(this, other)
                .filter(lineage -> lineage.firstVersion == maxFirstVersion)
                .toList();
        return new SchemaLineage(
                maxFirstVersion,
                Math.max(lastVersion, other.lastVersion),
                mergeLists(parts, SchemaLineage::schemaDigests),
                mergeLists(parts, SchemaLineage::originalKeyTableIds));
    }

    private static <T> List<T> mergeLists(List<SchemaLineage> lineages, Function<SchemaLineage, List<T>> accessor) {
        return lineages.stream().map(accessor).flatMap(List::stream).distinct().toList();
    }
}
