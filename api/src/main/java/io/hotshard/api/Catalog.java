package io.hotshard.api;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An application's declarations, checked for conflicts and indexed. Immutable. */
public final class Catalog {
    private final List<Table<?>> tables;
    private final List<TransactionFunction<?, ?>> functions;
    private final @Nullable Table<?>[] tablesById = new Table<?>[Table.MAX_ID + 1];
    private final Map<String, Table<?>> tablesByName = new HashMap<>();
    /** Open addressing by function ID, so that a lookup allocates nothing. */
    private final @Nullable TransactionFunction<?, ?>[] functionSlots;

    private final long version;
    private final FunctionMonitor monitor;
    private final VersionComparator comparator;

    public Catalog(Application application) {
        this(application, 0, FunctionMonitor.NONE);
    }

    public Catalog(Application application, long version, FunctionMonitor monitor) {
        this(application, version, monitor, VersionComparator.NONE);
    }

    /** version grows with every deploy, a rollback included. */
    public Catalog(Application application, long version, FunctionMonitor monitor, VersionComparator comparator) {
        this.comparator = comparator;
        this.version = version;
        this.monitor = monitor;
        tables = List.copyOf(application.getTables());
        functions = List.copyOf(application.getFunctions());
        for (Table<?> table : tables) {
            if (tablesById[table.getId()] != null || tablesByName.put(table.getName(), table) != null) {
                throw new IllegalArgumentException(
                        "table " + table + " with id=" + table.getId() + " repeats another table's name or id");
            }
            tablesById[table.getId()] = table;
        }
        functionSlots = new TransactionFunction<?, ?>[Integer.highestOneBit(functions.size() + 1) * 8];
        for (TransactionFunction<?, ?> function : functions) {
            int slot = findFunctionSlot(function.getId());
            if (functionSlots[slot] != null) {
                throw new IllegalArgumentException(
                        "functions " + function + " and " + functionSlots[slot] + " have the same ID; rename one");
            }
            functionSlots[slot] = function;
        }
    }

    public long getVersion() {
        return version;
    }

    public FunctionMonitor getMonitor() {
        return monitor;
    }

    public VersionComparator getComparator() {
        return comparator;
    }

    public List<Table<?>> getTables() {
        return tables;
    }

    public List<TransactionFunction<?, ?>> getFunctions() {
        return functions;
    }

    public @Nullable Table<?> findTable(int tableId) {
        return tableId >= 0 && tableId < tablesById.length ? tablesById[tableId] : null;
    }

    public @Nullable Table<?> findTable(String name) {
        return tablesByName.get(name);
    }

    public @Nullable TransactionFunction<?, ?> findFunction(int functionId) {
        return functionSlots[findFunctionSlot(functionId)];
    }

    public @Nullable TransactionFunction<?, ?> findFunction(String name) {
        TransactionFunction<?, ?> function = findFunction(name.hashCode());
        return function != null && function.getName().equals(name) ? function : null;
    }

    private int findFunctionSlot(int functionId) {
        int mask = functionSlots.length - 1;
        for (int slot = functionId & mask; ; slot = (slot + 1) & mask) {
            TransactionFunction<?, ?> function = functionSlots[slot];
            if (function == null || function.getId() == functionId) {
                return slot;
            }
        }
    }
}
