package io.hotshard.api.schema;

import io.hotshard.api.schema.Schema.Field;
import io.hotshard.api.schema.Schema.FunctionSchema;
import io.hotshard.api.schema.Schema.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The differences between two schemas. Fields and enum constants are stored by index, so they can only be appended. */
public final class SchemaComparison {
    /** Changes that would misread stored rows, results or scheduled calls, or the arguments of old clients. */
    private final List<String> conflicts = new ArrayList<>();
    /** What the new schema lacks. Its data stays stored, but clients that use it would fail. */
    private final List<String> removals = new ArrayList<>();

    private final List<String> newRequiredArguments = new ArrayList<>();

    private SchemaComparison(Schema oldSchema, Schema newSchema) {
        oldSchema.tables().forEach(table -> compareTable(table, newSchema));
        oldSchema.functions().forEach(function -> compareFunction(function, newSchema));
    }

    /** Returns why candidate cannot replace active. history holds every schema that has run, active included. */
    public static List<String> findProblems(
            List<Schema> history, Schema active, Schema candidate, boolean allowRemovals) {
        boolean rollback = history.contains(candidate) || history.contains(candidate.removeHomes());
        List<String> problems = new ArrayList<>();
        for (Schema oldSchema : history) {
            SchemaComparison comparison = new SchemaComparison(oldSchema, candidate);
            problems.addAll(comparison.conflicts);
            if (!rollback) {
                problems.addAll(comparison.newRequiredArguments);
            }
        }
        candidate
                .functions()
                .forEach(function -> findHomeChange(history, function).ifPresent(problems::add));
        if (problems.isEmpty() && !rollback && !allowRemovals) {
            new SchemaComparison(active, candidate)
                    .removals.forEach(subject -> problems.add(subject + " is removed; confirm with --allow-removals"));
        }
        return problems.stream().distinct().toList();
    }

    /** Returns the tables, functions, fields and constants that schema has and otherSchema lacks. They must be compatible. */
    public static List<String> listDifferences(Schema schema, Schema otherSchema) {
        return new SchemaComparison(schema, otherSchema).removals;
    }

    /** Stored results and home records are found by the rule under which they were stored, so it never changes. */
    private static Optional<String> findHomeChange(List<Schema> history, FunctionSchema function) {
        HomeRule home = FunctionSignature.findEffectiveHome(history, function.name());
        String newHome = function.home();
        if (home == null
                || newHome == null
                || newHome.equals(home.toString())
                || (home.equals(HomeRule.COMPUTED) && function.revised())) {
            return Optional.empty();
        }
        boolean involvesComputedHome = home.equals(HomeRule.COMPUTED) || newHome.equals(HomeRule.COMPUTED.toString());
        return Optional.of(
                "the home partition of function " + function.name() + " changes from " + home + " to " + newHome
                        + "; keep it, or give the function a new name"
                        + (involvesComputedHome
                                ? " (a home is computed unless homeIn only returns a constant, or a required argument that no constructor assigns)"
                                : ""));
    }

    private void compareTable(TableSchema oldTable, Schema newSchema) {
        String subject = "table " + oldTable.name();
        Optional<TableSchema> match = newSchema.tables().stream()
                .filter(table -> table.id() == oldTable.id() || table.name().equals(oldTable.name()))
                .findFirst();
        if (match.isEmpty()) {
            removals.add(subject);
            return;
        }
        TableSchema newTable = match.get();
        if (requireEqual("the name of table id=" + oldTable.id(), oldTable.name(), newTable.name())) {
            requireEqual("the id of " + subject, oldTable.id(), newTable.id());
            requireEqual("the partition kind of " + subject, oldTable.partitionKind(), newTable.partitionKind());
            requireEqual("lendable of " + subject, oldTable.lendable(), newTable.lendable());
            requireEqual("the key of " + subject, oldTable.keys(), newTable.keys());
            compareRecords(subject + " field ", oldTable.fields(), newTable.fields());
        }
    }

    private void compareFunction(FunctionSchema oldFunction, Schema newSchema) {
        String subject = "function " + oldFunction.name();
        Optional<FunctionSchema> match = newSchema.functions().stream()
                .filter(function ->
                        function.name().hashCode() == oldFunction.name().hashCode())
                .findFirst();
        if (match.isEmpty()) {
            removals.add(subject);
            return;
        }
        FunctionSchema newFunction = match.get();
        if (newFunction.internal() && !oldFunction.internal()) {
            removals.add("client access to " + subject);
        }
        requireEqual("the name with the ID of " + subject, oldFunction.name(), newFunction.name());
        requireEqual("the home partition kind of " + subject, oldFunction.homeKind(), newFunction.homeKind());
        requireEqual("readOnly of " + subject, oldFunction.readOnly(), newFunction.readOnly());
        // The previous revision still declares the arguments that a revised function has lost.
        List<Field> oldArguments = newFunction.revised()
                ? oldFunction.arguments().stream()
                        .limit(newFunction.arguments().size())
                        .toList()
                : oldFunction.arguments();
        compareRecords(subject + " argument ", oldArguments, newFunction.arguments());
        compareRecords(subject + " result field ", oldFunction.value(), newFunction.value());
        compareConstants(subject + " rejection ", oldFunction.rejections(), newFunction.rejections());
        findNewRequiredArguments(subject + " argument ", oldFunction.arguments(), newFunction.arguments());
    }

    private void findNewRequiredArguments(String prefix, List<Field> oldFields, List<Field> newFields) {
        for (int index = 0; index < newFields.size(); index++) {
            Field field = newFields.get(index);
            if (index < oldFields.size()) {
                findNewRequiredArguments(
                        prefix + field.name() + ".", oldFields.get(index).fields(), field.fields());
            } else if (!field.canBeAbsent()) {
                newRequiredArguments.add(prefix + field.name()
                        + " is new but not @Nullable, so the calls of old clients and scheduled calls would fail");
            }
        }
    }

    /** Compares two top-level records. The columns of one must be a prefix of the other's; see {@link ColumnLayout}. */
    private void compareRecords(String prefix, List<Field> oldFields, List<Field> newFields) {
        int conflictCount = conflicts.size();
        int oldRevision = Field.findMaxRevision(oldFields);
        String advice = "give each new field @Since(" + (oldRevision + 1) + ") or a greater revision";
        compareFields(prefix, oldFields, newFields, advice);
        if (oldRevision == 0 && Field.findMaxRevision(newFields) == 0) {
            return;
        }
        List<ColumnLayout.Column> oldColumns = ColumnLayout.listColumns(ValueSchema.parseFields(oldFields));
        List<ColumnLayout.Column> newColumns = ColumnLayout.listColumns(ValueSchema.parseFields(newFields));
        for (int index = 0;
                conflicts.size() == conflictCount && index < Math.min(oldColumns.size(), newColumns.size());
                index++) {
            if (!oldColumns.get(index).path().equals(newColumns.get(index).path())) {
                conflicts.add(prefix + String.join(".", oldColumns.get(index).path()) + " would be read as "
                        + String.join(".", newColumns.get(index).path()) + "; keep it, and " + advice);
            }
        }
    }

    private void compareFields(String prefix, List<Field> oldFields, List<Field> newFields, String advice) {
        for (int index = 0; index < Math.min(oldFields.size(), newFields.size()); index++) {
            Field oldField = oldFields.get(index);
            Field newField = newFields.get(index);
            String subject = prefix + oldField.name();
            if (!oldField.name().equals(newField.name())) {
                conflicts.add(subject + " would be read as " + newField.name() + "; keep it, and append new fields");
                return;
            }
            if (requireEqual("the type of " + subject, oldField.type(), newField.type())) {
                List<String> oldNames = listInlineNames(oldField);
                List<String> newNames = listInlineNames(newField);
                if (oldNames.equals(newNames)) {
                    compareFields(subject + ".", oldField.fields(), newField.fields(), advice);
                    compareConstants(subject + " constant ", oldField.constants(), newField.constants());
                } else {
                    conflicts.add("the nested record of " + subject + " changes from " + oldNames + " to " + newNames
                            + "; keep its fields, and " + advice);
                }
            }
        }
        skipCommonPrefix(oldFields, newFields).forEach(field -> removals.add(prefix + field.name()));
    }

    private void compareConstants(String prefix, List<String> oldConstants, List<String> newConstants) {
        for (int index = 0; index < Math.min(oldConstants.size(), newConstants.size()); index++) {
            if (!oldConstants.get(index).equals(newConstants.get(index))) {
                conflicts.add(prefix + oldConstants.get(index) + " would be read as " + newConstants.get(index)
                        + "; keep it, and append new constants");
                return;
            }
        }
        skipCommonPrefix(oldConstants, newConstants).forEach(name -> removals.add(prefix + name));
    }

    private boolean requireEqual(String subject, Object oldValue, Object newValue) {
        boolean equal = oldValue.equals(newValue);
        if (!equal) {
            conflicts.add(subject + " changes from " + oldValue + " to " + newValue);
        }
        return equal;
    }

    private static List<String> listInlineNames(Field recordField) {
        return recordField.fields().stream()
                .filter(field -> field.parseRevision() == 0)
                .map(Field::name)
                .toList();
    }

    private static <T> Stream<T> skipCommonPrefix(List<T> elements, List<T> otherElements) {
        return elements.stream().skip(otherElements.size());
    }
}
