package io.hotshard.engine.batch;

import io.hotshard.engine.key.KeyView;

/** One effect of a batch, except for the array that holds its value. Reusable. */
public class Effect extends KeyView {
    public static final int NONE = 0;
    public static final int PUT = 1;
    public static final int DELETE = 2;
    /** A result's two keys are the halves of its request ID. */
    static final int RESULT = 3;

    /** One of the constants above, which are part of the {@link BatchFormat}. */
    public int type;

    /** The value's range in its array. */
    public int offset;

    public int length;

    @Override
    public final Effect setKey(long newPartitionHash, int newTableId, long newFirstKey, long newSecondKey) {
        super.setKey(newPartitionHash, newTableId, newFirstKey, newSecondKey);
        return this;
    }

    final Effect setValue(int newType, int newOffset, int newLength) {
        type = newType;
        offset = newOffset;
        length = newLength;
        return this;
    }
}
