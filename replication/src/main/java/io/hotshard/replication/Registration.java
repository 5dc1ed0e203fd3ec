package io.hotshard.replication;

/**
 * The logged identity of one node's replica.
 *
 * @param directoryId drawn by the leader. The process stores it once it knows that this registration is committed, so
 *     presenting it proves that commit.
 * @param previousDirectoryId also accepted, because the process can crash before it has stored directoryId. A later
 *     entry confirms the registration by setting this to directoryId.
 */
record Registration(int nodeId, long incarnation, long directoryId, long previousDirectoryId) {
    boolean isConfirmed() {
        return previousDirectoryId == directoryId;
    }

    Registration toConfirmed() {
        return new Registration(nodeId, incarnation, directoryId, directoryId);
    }

    Trust evaluateTrust(Identity identity) {
        boolean hasAssignedId = identity.directoryId() == directoryId;
        if (identity.incarnation() == incarnation && (hasAssignedId || isConfirmed())) {
            return Trust.VERIFIED;
        }
        if (identity.verified() || identity.directoryId() == Identity.NO_DIRECTORY_ID) {
            return Trust.EXCLUDED;
        }
        return hasAssignedId || identity.directoryId() == previousDirectoryId ? Trust.UNVERIFIED : Trust.EXCLUDED;
    }
}
