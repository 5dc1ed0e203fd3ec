package io.hotshard.bench.check;

import io.hotshard.api.Call;
import io.hotshard.api.Result;
import java.util.List;
import java.util.Optional;

/** Generates the requests of several concurrent workers. Implementations are thread-safe. */
interface RequestSource {
    record Request(long groupId, Call<?, ?> call) {}

    int getWorkerCount();

    Request generateRequest();

    /** Lets later requests refer to what request created. */
    default void observeResult(Request request, Result<?> result) {}

    /** Returns a read of rows that the current requests write. */
    Optional<Request> findContendedRead();

    /** Returns how many concurrent copies of that read the checker can order efficiently. */
    int getReadBurstSize();

    /** Returns reads that together cover every row that a request may have written. */
    List<Request> generateFinalReads();

    /** Returns whether the checker stays efficient if many outcomes are unknown until the end of the run. */
    boolean allowsDeferredRetries();
}
