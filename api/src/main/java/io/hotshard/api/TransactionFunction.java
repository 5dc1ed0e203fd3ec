package io.hotshard.api;

import io.hotshard.api.codec.Codec;
import io.hotshard.api.codec.Codecs;
import io.hotshard.api.codec.RecordSchema;
import io.hotshard.api.codec.ResultCodec;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Declares a function with arguments A and result value V. Servers run it, and clients call it by this declaration.
 *
 * <pre>{@code
 * TransactionFunction.define("depositFunds", Deposit.class, Balance.class)
 *         .homeIn(FAN, Deposit::fanId)
 *         .writes(Wallets::depositFunds);
 * }</pre>
 */
public final class TransactionFunction<A extends Record, V extends Record> {
    /** A function's code. It can run more than once per request, so it must have no effect outside context. */
    @FunctionalInterface
    public interface Body<A extends Record, V extends Record> {
        Result<V> execute(TransactionContext context, A arguments);
    }

    private final String name;
    private final int id;
    private final Class<A> argumentType;
    private final Class<V> valueType;
    private final List<Enum<?>> rejections;
    private final Codec<A> argumentCodec;
    private final boolean hasMutableArguments;
    private final Codec<Result<V>> resultCodec;
    private final PartitionKind homeKind;
    private final ToLongFunction<A> homeSelector;
    private final @Nullable KeySelector<A> homeKeySelector;
    private final @Nullable ToLongFunction<A> hintHasher;
    private final Priority priority;
    private final boolean internal;
    private final boolean bulk;
    private final boolean readOnly;
    private final Body<A, V> body;

    private TransactionFunction(Builder<A, V> builder, boolean readOnly, Body<A, V> body) {
        if (builder.homeKind == null || builder.homeSelector == null) {
            throw new IllegalStateException("function " + builder.name + " has no home partition; call homeIn");
        }
        for (RecordSchema.Component component :
                RecordSchema.getSchema(builder.valueType).components()) {
            if (component.getName().equals("status")) {
                throw new IllegalArgumentException(
                        component.getQualifiedName() + " would hide the status of the result in JSON; rename it");
            }
        }
        this.name = builder.name;
        this.id = name.hashCode();
        this.argumentType = builder.argumentType;
        this.valueType = builder.valueType;
        this.rejections = List.of(builder.rejections);
        this.argumentCodec = Codecs.getArgumentCodec(argumentType);
        this.hasMutableArguments = RecordSchema.getSchema(argumentType).isMutable();
        this.resultCodec = new ResultCodec<>(valueType, builder.rejections);
        this.homeKind = builder.homeKind;
        this.homeSelector = builder.homeSelector;
        this.homeKeySelector = builder.homeKeySelector;
        this.hintHasher = builder.hintHasher;
        this.priority = builder.priority;
        this.internal = builder.internal;
        this.bulk = builder.bulk;
        this.readOnly = readOnly;
        this.body = body;
    }

    public static <A extends Record, V extends Record> Builder<A, V> define(
            String name, Class<A> argumentType, Class<V> valueType) {
        return new Builder<>(Names.requireIdentifier("function", name), argumentType, valueType);
    }

    public String getName() {
        return name;
    }

    /** Returns the ID that stands for the name on the wire and in scheduled calls. */
    public int getId() {
        return id;
    }

    public Class<A> getArgumentType() {
        return argumentType;
    }

    public Class<V> getValueType() {
        return valueType;
    }

    public List<Enum<?>> getRejections() {
        return rejections;
    }

    /** Returns a codec that rejects truncated arguments and trailing bytes other than zero. */
    public Codec<A> getArgumentCodec() {
        return argumentCodec;
    }

    /** Returns whether decoded arguments can hold an array or a list. All their other parts are immutable. */
    public boolean hasMutableArguments() {
        return hasMutableArguments;
    }

    public Codec<Result<V>> getResultCodec() {
        return resultCodec;
    }

    public PartitionKind getHomeKind() {
        return homeKind;
    }

    public ToLongFunction<A> getHomeSelector() {
        return homeSelector;
    }

    /** Returns the selector that {@link Builder#homeInKey} received, or null. */
    public @Nullable KeySelector<A> getHomeKeySelector() {
        return homeKeySelector;
    }

    public long hashHomePartition(A arguments) {
        return homeKind.hashPartition(homeSelector.applyAsLong(arguments));
    }

    /** Returns the hash of the partition named by {@link Builder#alsoAccesses}, or else of the home partition. */
    public long hashHintedPartition(A arguments) {
        return hintHasher == null ? hashHomePartition(arguments) : hintHasher.applyAsLong(arguments);
    }

    public boolean hasPartitionHint() {
        return hintHasher != null;
    }

    public Priority getPriority() {
        return priority;
    }

    public boolean isInternal() {
        return internal;
    }

    public boolean isBulk() {
        return bulk;
    }

    public boolean isReadOnly() {
        return readOnly;
    }

    public Body<A, V> getBody() {
        return body;
    }

    @Override
    public String toString() {
        return name;
    }

    /** Collects a declaration; {@link #reads} or {@link #writes} completes it. */
    @SuppressWarnings("overloads") // A lambda selects the homeIn with the more specific interface.
    public static final class Builder<A extends Record, V extends Record> {
        private final String name;
        private final Class<A> argumentType;
        private final Class<V> valueType;
        private Enum<?>[] rejections = {};
        private @Nullable PartitionKind homeKind;
        private @Nullable ToLongFunction<A> homeSelector;
        private @Nullable KeySelector<A> homeKeySelector;
        private @Nullable ToLongFunction<A> hintHasher;
        private Priority priority = Priority.NORMAL;
        private boolean internal;
        private boolean bulk;

        private Builder(String name, Class<A> argumentType, Class<V> valueType) {
            this.name = name;
            this.argumentType = argumentType;
            this.valueType = valueType;
        }

        /**
         * Names the partition on whose shard the function runs. Prefer a selector that only returns a component, such as
         * {@code Deposit::fanId}: a partition ID that is computed costs each write a second commit.
         */
        public Builder<A, V> homeIn(PartitionKind kind, PartitionSelector<A> partitionIdSelector) {
            return homeIn(kind, (ToLongFunction<A>) partitionIdSelector);
        }

        /** Does the same with a selector that is held in a variable. */
        public Builder<A, V> homeIn(PartitionKind kind, ToLongFunction<A> partitionIdSelector) {
            homeKind = kind;
            homeSelector = partitionIdSelector;
            homeKeySelector = null;
            return this;
        }

        /** Does the same for a partition whose ID is a String, UUID or byte[], such as {@code SignUp::email}. */
        public Builder<A, V> homeInKey(PartitionKind kind, KeySelector<A> partitionIdSelector) {
            homeKind = kind;
            homeSelector = arguments -> PartitionKind.computePartitionId(partitionIdSelector.selectKey(arguments));
            homeKeySelector = partitionIdSelector;
            return this;
        }

        /**
         * Names another partition that the function usually accesses. It is only a hint: where that partition is on
         * the same shard, the engine loads it into the processor's cache ahead of the call.
         */
        public Builder<A, V> alsoAccesses(PartitionKind kind, ToLongFunction<A> partitionIdSelector) {
            hintHasher = arguments -> kind.hashPartition(partitionIdSelector.applyAsLong(arguments));
            return this;
        }

        /** Names the enum of rejections. Stored results refer to ordinals, so add new constants at the end. */
        public Builder<A, V> rejectWith(Class<? extends Enum<?>> rejectionType) {
            rejections = rejectionType.getEnumConstants();
            return this;
        }

        public Builder<A, V> withPriority(Priority newPriority) {
            priority = newPriority;
            return this;
        }

        /** Hides the function from clients, so that it runs only as a scheduled call. */
        public Builder<A, V> makeInternal() {
            internal = true;
            return this;
        }

        /**
         * Lets the function access, by key, any row of the partitions on its home partition's shard. It borrows
         * nothing: a row that is elsewhere ends the call with TOO_LARGE, and the caller divides the work. Since that
         * depends on placement, a call requires the admin token.
         */
        public Builder<A, V> makeBulk() {
            bulk = true;
            return this;
        }

        /** Completes a function that only reads. Its calls need no request ID and are not logged. */
        public TransactionFunction<A, V> reads(Body<A, V> body) {
            return new TransactionFunction<>(this, true, body);
        }

        public TransactionFunction<A, V> writes(Body<A, V> body) {
            return new TransactionFunction<>(this, false, body);
        }
    }
}
