package io.hotshard.engine.batch;

/** One decoded effect of a batch. Reusable. */
final class Effect {
    /** PUT, DELETE or RESULT of {@link BatchFormat}. A result's two keys are the halves of its request ID. */
    int type;

    long partitionHash;
    int tableId;
    long firstKey;
    long secondKey;

    /** The value's range in the batch. */
    int offset;

    int length;
}
