package io.hotshard.engine.call;

import io.hotshard.protocol.HomeRedirect;

/** What the partition at which a client's call has arrived is to its request. See {@link HomeRedirect}. */
public enum HomeRole {
    /** The request visits no other partition. */
    HOME,
    /** The request's result here is its home record, or a refusal that makes one unnecessary. */
    RECORD_PARTITION,
    /**
     * The partition of a byte[] argument as it was sent. If application code changes that array in place, the request's
     * result here is a home record. A cancellation follows it, since a call with the changed bytes does not come here.
     */
    DECLARED_ARRAY_HOME,
    /**
     * A home record names this partition. If the running version computes another home, the result here is a further record,
     * provided that the client can follow it and that this version is the later one. Otherwise the call executes here.
     */
    RECORDED_HOME,
    /** The same, if the home record is in a DECLARED_ARRAY_HOME. */
    CHANGED_ARRAY_HOME;

    public boolean followsHomeRecord() {
        return this == RECORDED_HOME || this == CHANGED_ARRAY_HOME;
    }
}
