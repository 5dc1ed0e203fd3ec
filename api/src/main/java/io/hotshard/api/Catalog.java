package io.hotshard.api;

import io.hotshard.api.legacy.LegacyResults;
import io.hotshard.api.schema.FunctionSignature;
import io.hotshard.api.schema.Schema;
import io.hotshard.api.schema.Schema.FunctionSchema;
import io.hotshard.api.schema.SchemaLineage;
import io.hotshard.api.schema.ValueSchema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An application's declarations, checked for conflicts and indexed. Immutable. */
public final class Catalog {

    private final @Nullable Table<?>[] tablesById = new Table<?>[Table.MAX_ID + 1];
    private final Map<String, Table<?>> tablesByName = new HashMap<>();
    /** Open addressing by function ID, so that a lookup allocates nothing. */
    private final @Nullable FunctionSignature[] signatureSlots;

    private final Declarations declarations;
    private final long version;
    private final FunctionMonitor monitor;
    private final LegacyResults legacyResults;
    private final String applicationId;
    private final SchemaLineage lineage;
    private final List<Schema> history;
    private final FunctionPause pause;
    private final Map<Integer, Boolean> withdrawalsByTableId = new ConcurrentHashMap<>();

    /** Everything for which application code runs. */
    private record Declarations(
            List<Table<?>> tables,
            List<TransactionFunction<?, ?>> functions,
            @Nullable Catalog previousRevision,
            Schema schema) {
        static Declarations collectFrom(Application application, long version, FunctionMonitor monitor) {
            List<Table<?>> tables = List.copyOf(application.getTables());
            List<TransactionFunction<?, ?>> functions = List.copyOf(application.getFunctions());
            Catalog previousRevision = application instanceof RevisedApplication revised
                    ? new Catalog(revised.getPreviousRevision(), version, monitor)
                    : null;
            return new Declarations(
                    tables,
                    functions,
                    previousRevision,
                    Schema.describeDeclarations(tables, functions, previousRevision));
        }
    }

    public Catalog(Application application) {
        this(application, 0, FunctionMonitor.NONE);
    }

    /** version grows with every deploy, a rollback included. */
    public Catalog(Application application, long version, FunctionMonitor monitor) {
        this(
                Declarations.collectFrom(application, version, monitor),
                version,
                monitor,
                List.of(),
                LegacyResults.NONE,
                "",
                SchemaLineage.EMPTY,
                FunctionPause.NONE);
    }

    private Catalog(
            Declarations declarations,
            long version,
            FunctionMonitor monitor,
            List<Schema> history,
            LegacyResults legacyResults,
            String applicationId,
            SchemaLineage lineage,
            FunctionPause pause) {
        this.history = history;
        this.pause = pause;
        this.declarations = declarations;
        this.version = version;
        this.monitor = monitor;
        this.legacyResults = legacyResults;
        this.applicationId = applicationId;
        this.lineage = lineage;
        for (Table<?> table : declarations.tables()) {
            if (tablesById[table.getId()] != null || tablesByName.put(table.getName(), table) != null) {
                throw new IllegalArgumentException(
                        "table " + table + " with id=" + table.getId() + " repeats another table's name or id");
            }
            tablesById[table.getId()] = table;
        }
        Map<Integer, TransactionFunction<?, ?>> functionsById = new HashMap<>();
        for (TransactionFunction<?, ?> function : declarations.functions()) {
            TransactionFunction<?, ?> other = functionsById.put(function.getId(), function);
            if (other != null) {
                throw new IllegalArgumentException(
                        "functions " + function + " and " + other + " have the same ID; rename one");
            }
        }
        // A previous revision's selector describes earlier releases, and routes no call.
        Stream<Schema> revisions = Stream.ofNullable(declarations.previousRevision())
                .map(revision -> revision.getSchema().removeHomes());
        Map<Integer, List<FunctionSchema>> schemasById = Stream.of(
                        Stream.of(declarations.schema()), history.stream(), revisions)
                .flatMap(schemas -> schemas)
                .flatMap(schema -> schema.functions().stream())
                .collect(Collectors.groupingBy(
                        function -> function.name().hashCode(), HashMap::new, Collectors.toList()));
        for (TransactionFunction<?, ?> function : SystemFunctions.FUNCTIONS) {
            // An application that has declared the same ID keeps its function.
            if (!schemasById.containsKey(function.getId())) {
                functionsById.put(function.getId(), function);
                schemasById.put(
                        function.getId(),
                        SystemFunctions.SCHEMA.functions().stream()
                                .filter(schema -> schema.name().equals(function.getName()))
                                .toList());
            }
        }
        signatureSlots = new FunctionSignature[Integer.highestOneBit(schemasById.size() + 1) * 8];
        for (Map.Entry<Integer, List<FunctionSchema>> entry : schemasById.entrySet()) {
            signatureSlots[findSlot(entry.getKey())] =
                    FunctionSignature.mergeDeclarations(functionsById.get(entry.getKey()), entry.getValue());
        }
    }

    /** Returns this version for a cluster that has run the schemas of history, with which it must be compatible. */
    public Catalog withHistory(List<Schema> history, LegacyResults newLegacyResults) {
        return new Catalog(declarations, version, monitor, history, newLegacyResults, applicationId, lineage, pause);
    }

    /** Like {@link #withHistory}, for a release of the directory. newLineage names the schemas of history. */
    public Catalog withRelease(
            String newApplicationId, SchemaLineage newLineage, List<Schema> history, LegacyResults newLegacyResults) {
        return new Catalog(
                declarations, version, monitor, history, newLegacyResults, newApplicationId, newLineage, pause);
    }

    /** Returns this release, in which exactly the functions of newPause execute no call. */
    public Catalog withPause(FunctionPause newPause) {
        return newPause.equals(pause)
                ? this
                : new Catalog(declarations, version, monitor, history, legacyResults, applicationId, lineage, newPause);
    }

    public FunctionPause getPause() {
        return pause;
    }

    public boolean isPaused(TransactionFunction<?, ?> function) {
        Set<String> names = pause.functionNames();
        return !names.isEmpty() && names.contains(function.getName());
    }

    /** Returns whether the rows of table can have an enum constant that only an earlier deploy has declared. */
    public boolean hasWithdrawnConstants(Table<?> table) {
        return withdrawalsByTableId.computeIfAbsent(
                table.getId(),
                tableId -> !ValueSchema.describeRow(table, history)
                        .equals(ValueSchema.describeRecord(table.getRowType())));
    }

    /** Returns the schemas that the cluster has run. */
    public List<Schema> getHistory() {
        return history;
    }

    /** A directory that has lost a deploy can name another release without a higher version. A pause keeps the version too. */
    public boolean supersedesCatalog(Catalog current) {
        return version > current.version
                || (version >= 0
                        && !(applicationId.equals(current.applicationId)
                                && lineage.equals(current.lineage)
                                && pause.equals(current.pause)));
    }

    public SchemaLineage getLineage() {
        return lineage;
    }

    public Schema getSchema() {
        return declarations.schema();
    }

    /** Returns null unless the application is a {@link RevisedApplication}. */
    public @Nullable Catalog findPreviousRevision() {
        return declarations.previousRevision();
    }

    public LegacyResults getLegacyResults() {
        return legacyResults;
    }

    public long getVersion() {
        return version;
    }

    public FunctionMonitor getMonitor() {
        return monitor;
    }

    public List<Table<?>> getTables() {
        return declarations.tables();
    }

    public List<TransactionFunction<?, ?>> getFunctions() {
        return declarations.functions();
    }

    public @Nullable Table<?> findTable(int tableId) {
        return tableId >= 0 && tableId < tablesById.length ? tablesById[tableId] : null;
    }

    public @Nullable Table<?> findTable(String name) {
        return tablesByName.get(name);
    }

    /** Also lists the tables that only the history declares, and can list several versions of one. */
    public Stream<Schema.TableSchema> listTableSchemas() {
        return Stream.concat(Stream.of(getSchema()), getHistory().stream())
                .flatMap(version -> version.tables().stream());
    }

    public @Nullable TransactionFunction<?, ?> findFunction(int functionId) {
        FunctionSignature signature = findSignature(functionId);
        return signature == null ? null : signature.function();
    }

    public @Nullable TransactionFunction<?, ?> findFunction(String name) {
        TransactionFunction<?, ?> function = findFunction(name.hashCode());
        return function != null && function.getName().equals(name) ? function : null;
    }

    /** Also finds the functions that only the history declares. */
    public @Nullable FunctionSignature findSignature(int functionId) {
        return signatureSlots[findSlot(functionId)];
    }

    public @Nullable FunctionSignature findSignature(String name) {
        FunctionSignature signature = findSignature(name.hashCode());
        return signature != null && signature.name().equals(name) ? signature : null;
    }

    private int findSlot(int functionId) {
        int mask = signatureSlots.length - 1;
        for (int slot = functionId & mask; ; slot = (slot + 1) & mask) {
            FunctionSignature signature = signatureSlots[slot];
            if (signature == null || signature.id() == functionId) {
                return slot;
            }
        }
    }
}
