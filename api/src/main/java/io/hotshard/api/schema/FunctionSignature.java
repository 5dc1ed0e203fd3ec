package io.hotshard.api.schema;

import io.hotshard.api.PartitionKind;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ValueType;
import io.hotshard.api.schema.Schema.FunctionSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a node needs to encode and route the calls of one function, in all its versions, without application code.
 *
 * @param function null if the running version lacks it
 * @param isHomeKnown false if only schemas without homes declare the function. home is then COMPUTED, and a deploy can change it.
 * @param hasArrayHome whether home is a byte[] argument, which a constructor or the selector can change in place
 * @param mayChangeArrayHome whether the running version of a write can do so
 * @param mayChangeArguments whether the running constructor can change the encoding of the arguments
 * @param versions the distinct declarations that clients could call, the running one first
 */
public record FunctionSignature(
        int id,
        String name,
        @Nullable TransactionFunction<?, ?> function,
        boolean readOnly,
        PartitionKind homeKind,
        HomeRule home,
        boolean isHomeKnown,
        boolean hasArrayHome,
        boolean mayChangeArrayHome,
        boolean mayChangeArguments,
        List<Version> versions) {
    public record Version(ValueSchema arguments, ValueSchema value, List<String> rejections) {}

    /** declarations are all those of one function, starting with that of function. */
    public static FunctionSignature mergeDeclarations(
            @Nullable TransactionFunction<?, ?> function, List<FunctionSchema> declarations) {
        FunctionSchema first = declarations.get(0);
        List<FunctionSchema> callable = new ArrayList<>(declarations);
        callable.removeIf(FunctionSchema::internal);
        HomeRule home = findEffectiveHome(callable);
        List<Version> versions = callable.stream()
                .map(declaration -> new Version(
                        ValueSchema.parseFields(declaration.arguments()),
                        ValueSchema.parseFields(declaration.value()),
                        declaration.rejections()))
                .distinct()
                .toList();
        boolean hasArrayHome = home instanceof HomeRule.Argument argument && isByteArray(versions, argument.path());
        return new FunctionSignature(
                first.name().hashCode(),
                first.name(),
                function,
                first.readOnly(),
                PartitionKind.define(first.homeKind()),
                Objects.requireNonNullElse(home, HomeRule.COMPUTED),
                home != null,
                hasArrayHome,
                hasArrayHome && function != null && !first.readOnly() && HomeInference.mayChangeArrayHome(function),
                function != null
                        && !first.readOnly()
                        && ConstructorAnalysis.mayChangeValues(function.getArgumentType()),
                versions);
    }

    private static boolean isByteArray(List<Version> versions, List<String> path) {
        ValueSchema value = findArgumentsWith(versions, path.get(0));
        for (String componentName : path) {
            value = value.children().get(value.findComponentIndex(componentName));
        }
        return value.kind() == ValueType.Kind.BYTE_ARRAY;
    }

    /**
     * Returns the rule by which a cluster that has run declarations routes calls, or null if they name none. A home that
     * was once computed stays so, because its home records can still exist.
     */
    static @Nullable HomeRule findEffectiveHome(List<FunctionSchema> declarations) {
        List<HomeRule> homes = declarations.stream()
                .map(FunctionSchema::home)
                .filter(Objects::nonNull)
                .map(HomeRule::parseText)
                .toList();
        return homes.isEmpty() ? null : homes.contains(HomeRule.COMPUTED) ? HomeRule.COMPUTED : homes.get(0);
    }

    static @Nullable HomeRule findEffectiveHome(List<Schema> history, String functionName) {
        return findEffectiveHome(history.stream()
                .flatMap(schema -> schema.functions().stream())
                .filter(declaration -> declaration.name().equals(functionName))
                .toList());
    }

    public boolean hasComputedHome() {
        return home instanceof HomeRule.Computed;
    }

    /** Returns the hash of the home partition, which must not be computed. Throws MalformedDataException. */
    public long hashDeclaredHome(ByteReader encodedArguments) {
        if (home instanceof HomeRule.Constant constant) {
            return homeKind.hashPartition(constant.partitionId());
        }
        if (home instanceof HomeRule.KeyConstant constant) {
            return homeKind.hashPartition(PartitionKind.computePartitionId(constant.key()));
        }
        List<String> path = ((HomeRule.Argument) home).path();
        ValueSchema parent = findArgumentsWith(versions, path.get(0));
        ByteReader arguments = parent.openInline(encodedArguments, ColumnLayout.Usage.ARGUMENTS);
        for (int depth = 0; depth < path.size(); depth++) {
            int componentIndex = parent.findComponentIndex(path.get(depth));
            for (int index = 0; index < componentIndex; index++) {
                parent.children().get(index).skipValue(arguments);
            }
            parent = parent.children().get(componentIndex);
        }
        return homeKind.hashPartition(
                switch (parent.kind()) {
                    case STRING -> PartitionKind.computePartitionId(arguments.readString());
                    case UUID -> PartitionKind.computePartitionId(arguments.readUuid());
                    case BYTE_ARRAY -> PartitionKind.computePartitionId(arguments.readSizedBytes());
                    default -> arguments.readSignedVarLong();
                });
    }

    /** A version whose schema has no home can lack the component. */
    private static ValueSchema findArgumentsWith(List<Version> versions, String componentName) {
        int index = 0;
        while (versions.get(index).arguments().findComponentIndex(componentName) < 0) {
            index++;
        }
        return versions.get(index).arguments();
    }
}
