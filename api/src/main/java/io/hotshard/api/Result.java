package io.hotshard.api;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The result of a function: a value, or a business rejection. */
public final class Result<V extends Record> {
    private static final Result<Empty> EMPTY = new Result<>(new Empty(), null, true);

    private final @Nullable V value;
    private final @Nullable Enum<?> rejection;
    private final boolean commitsWrites;

    private Result(@Nullable V value, @Nullable Enum<?> rejection, boolean commitsWrites) {
        this.value = value;
        this.rejection = rejection;
        this.commitsWrites = commitsWrites;
    }

    public static <V extends Record> Result<V> ok(V value) {
        return new Result<>(Objects.requireNonNull(value, "value"), null, true);
    }

    public static Result<Empty> ok() {
        return EMPTY;
    }

    /** Returns a rejection that discards the function's writes. */
    public static <V extends Record> Result<V> reject(Enum<?> rejection) {
        return new Result<>(null, Objects.requireNonNull(rejection, "rejection"), false);
    }

    /** Returns a rejection that commits the function's writes. The client gets the same as from {@link #reject}. */
    public static <V extends Record> Result<V> rejectAndCommit(Enum<?> rejection) {
        return new Result<>(null, Objects.requireNonNull(rejection, "rejection"), true);
    }

    /** Returns whether the writes of a function that returns this take effect. It is no part of a reply, or of equals. */
    public boolean commitsWrites() {
        return commitsWrites;
    }

    public boolean isOk() {
        return rejection == null;
    }

    /** Returns the value, or throws IllegalStateException for a rejection. */
    public V getValue() {
        if (value == null) {
            throw new IllegalStateException("result with status=" + rejection + " has no value");
        }
        return value;
    }

    public @Nullable Enum<?> getRejection() {
        return rejection;
    }

    /** Returns this rejection as the result of a caller with another value type. */
    @SuppressWarnings("unchecked")
    public <W extends Record> Result<W> propagateRejection() {
        if (rejection == null) {
            throw new IllegalStateException("result with status=OK has no rejection");
        }
        return (Result<W>) this;
    }

    /** Returns "OK" or the {@link #formatStatus status} of the rejection. */
    public String getStatus() {
        return rejection == null ? "OK" : formatStatus(rejection);
    }

    /** Returns the name of rejection. One that is named OK would read as success, so its status is "REJECTED:OK". */
    public static String formatStatus(Enum<?> rejection) {
        return formatStatus(rejection.name());
    }

    public static String formatStatus(String rejectionName) {
        return rejectionName.equals("OK") ? "REJECTED:OK" : rejectionName;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Result<?> result
                && rejection == result.rejection
                && Objects.equals(value, result.value);
    }

    @Override
    public int hashCode() {
        return Objects.hash(value, getStatus());
    }

    @Override
    public String toString() {
        return value == null ? getStatus() : "OK " + value;
    }
}
