package io.hotshard.engine.call;

import io.hotshard.protocol.Fingerprints;
import io.hotshard.protocol.SipFingerprints;
import io.hotshard.protocol.legacy.LegacyFingerprints;

/** The fingerprints of arguments that their constructor has changed. */
public record ConstructedArguments(long fingerprint, long weakFingerprint, long legacyFingerprint) {
    public static ConstructedArguments computeFingerprints(int functionId, byte[] arguments) {
        return new ConstructedArguments(
                SipFingerprints.computeFingerprint(functionId, arguments, 0, arguments.length),
                Fingerprints.computeFingerprint(functionId, arguments, 0, arguments.length),
                LegacyFingerprints.computeFingerprint(functionId, arguments));
    }
}
