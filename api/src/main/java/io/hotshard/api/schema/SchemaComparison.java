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

    /** Stored results and home records are found by the rule under which they were stored, so it never changes. */
    private static Optional<String> findHomeChange(List<Schema> history, FunctionSchema function) {
        List<FunctionSchema> declarations = history.stream()
                .flatMap(schema -> schema.functions().stream())
                .filter(declaration -> declaration.name().equals(function.name()))
                .toList();
        HomeRule home = FunctionSignature.findEffectiveHome(declarations);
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
            compareFields(subject + " field ", oldTable.fields(), newTable.fields(), true);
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
        compareFields(subject + " argument ", oldArguments, newFunction.arguments(), false);
        compareFields(subject + " result field ", oldFunction.value(), newFunction.value(), false);
        compareConstants(subject + " rejection ", oldFunction.rejections(), newFunction.rejections(), false);
        skipCommonPrefix(newFunction.arguments(), oldFunction.arguments())
                .filter(field -> !field.canBeAbsent())
                .forEach(field -> newRequiredArguments.add(subject + " argument " + field.name()
                        + " is new but not @Nullable, so the calls of old clients and scheduled calls would fail"));
    }

    /** inRow makes a missing enum constant a conflict, because a row that holds it could not be read at all. */
    private void compareFields(String prefix, List<Field> oldFields, List<Field> newFields, boolean inRow) {
        for (int index = 0; index < Math.min(oldFields.size(), newFields.size()); index++) {
            Field oldField = oldFields.get(index);
            Field newField = newFields.get(index);
            String subject = prefix + oldField.name();
            if (!oldField.name().equals(newField.name())) {
                conflicts.add(subject + " would be read as " + newField.name() + "; keep it, and append new fields");
                return;
            }
            if (requireEqual("the type of " + subject, oldField.type(), newField.type())
                    && requireEqual("the nested record of " + subject, getNames(oldField), getNames(newField))) {
                compareFields(subject + ".", oldField.fields(), newField.fields(), inRow);
                compareConstants(subject + " constant ", oldField.constants(), newField.constants(), inRow);
            }
        }
        skipCommonPrefix(oldFields, newFields).forEach(field -> removals.add(prefix + field.name()));
    }

    private void compareConstants(String prefix, List<String> oldConstants, List<String> newConstants, boolean inRow) {
        for (int index = 0; index < Math.min(oldConstants.size(), newConstants.size()); index++) {
            if (!oldConstants.get(index).equals(newConstants.get(index))) {
                conflicts.add(prefix + oldConstants.get(index) + " would be read as " + newConstants.get(index)
                        + "; keep it, and append new constants");
                return;
            }
        }
        skipCommonPrefix(oldConstants, newConstants).forEach(name -> {
            if (inRow) {
                conflicts.add(prefix + name + " is missing, but stored rows can hold it; keep it");
            } else {
                removals.add(prefix + name);
            }
        });
    }

    private boolean requireEqual(String subject, Object oldValue, Object newValue) {
        boolean equal = oldValue.equals(newValue);
        if (!equal) {
            conflicts.add(subject + " changes from " + oldValue + " to " + newValue);
        }
        return equal;
    }

    private static List<String> getNames(Field recordField) {
        return recordField.fields().stream().map(Field::name).toList();
    }

    private static <T> Stream<T> skipCommonPrefix(List<T> elements, List<T> otherElements) {
        return elements.stream().skip(otherElements.size());
    }
}
