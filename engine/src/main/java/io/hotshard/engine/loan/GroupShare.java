package io.hotshard.engine.loan;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The rows of one call in one {@link OptimisticGroup}. A call is its own first share, so one owner needs no object. */
public class GroupShare {
    /** Null once the call has returned or claimed the rows. */
    @Nullable
    OptimisticGroup group;

    long groupRowMask;

    /** The call's share in the group of another owner. */
    @Nullable
    GroupShare nextShare;

    GroupShare() {}

    final OptimisticGroup getGroup() {
        return Objects.requireNonNull(group);
    }
}
