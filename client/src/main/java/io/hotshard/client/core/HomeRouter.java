package io.hotshard.client.core;

import io.hotshard.api.RequestId;
import io.hotshard.protocol.HomeRedirect;
import io.hotshard.protocol.HomeRedirect.Target;
import java.util.HashSet;
import java.util.Set;

/** Follows {@link HomeRedirect}s. It learns which functions have a computed home, so that their calls skip the first. */
final class HomeRouter {
    private final Set<Integer> computedFunctionIds = new HashSet<>();

    void routeNewCall(FunctionCall<?> pending) {
        RequestId requestId = pending.getRequestId();
        if (!computedFunctionIds.isEmpty()
                && requestId != null
                && computedFunctionIds.contains(pending.call.functionId)) {
            long partitionHash = HomeRedirect.hashRecordPartition(
                    pending.call.functionId, requestId.highBits(), requestId.lowBits());
            pending.call = pending.call.followRedirect(new HomeRedirect(Target.RECORD_PARTITION, partitionHash));
        }
    }

    void followRedirect(FunctionCall<?> pending, HomeRedirect redirect) {
        if (redirect.target() == Target.HOME) {
            computedFunctionIds.remove(pending.call.functionId);
        } else if (redirect.target() == Target.RECORD_PARTITION) {
            computedFunctionIds.add(pending.call.functionId);
        }
        pending.call = pending.call.followRedirect(redirect);
    }
}
