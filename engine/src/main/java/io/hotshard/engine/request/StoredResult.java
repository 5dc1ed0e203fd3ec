package io.hotshard.engine.request;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.call.ClientCall;
import io.hotshard.protocol.Fingerprints;
import io.hotshard.protocol.HomeRedirect;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.protocol.legacy.LegacyFingerprints;
import java.util.OptionalInt;
import java.util.OptionalLong;

/**
 * Writes and reads the header of a request's stored result. The reader is reusable.
 *
 * <pre>
 * epoch:1 fingerprint:8 [CONSTRUCTED_TAG:1 fingerprint:8] [SIP_HASH_TAG:1]
 * [HOME_RECORD_TAG:1 functionId:4 | DECLARED_HOME_TAG:1 partitionHash:8] [FORWARDED_TAG:1 firstHomeHash:8 keySalt:8] reply
 * </pre>
 *
 * The first fingerprint is of the arguments as they were sent, and the second of those that the constructor made of them.
 * They are SipHashes if the result has that tag, as it does from cluster version 3.
 * functionId is present if a home record points to the result. From cluster version 3, partitionHash replaces it if the record is in a declared home,
 * and that record names its own partition. The last tag is present if further records lead to the result.
 * No reply starts with a tag. Layouts 1 to 3 wrote no tags,
 * and {@link LegacyFingerprints}.
 */
final class StoredResult {
    private static final int CONSTRUCTED_TAG = 0x40;
    private static final int HOME_RECORD_TAG = 0x41;
    private static final int DECLARED_HOME_TAG = 0x42;
    private static final int SIP_HASH_TAG = 0x43;
    private static final int FORWARDED_TAG = 0x44;
    private static final int NARROW_HEADER_BYTES = 1 + Integer.BYTES;
    private static final int UNTAGGED_HEADER_BYTES = 1 + Long.BYTES;

    private final ByteReader reader = new ByteReader();
    private long fingerprintMask;
    private boolean hasTags;
    private boolean hasSipHashes;
    private long sentFingerprint;
    private long constructedFingerprint;
    private OptionalInt homeRecordFunctionId = OptionalInt.empty();
    private OptionalLong declaredHomeHash = OptionalLong.empty();
    private OptionalLong firstHomeHash = OptionalLong.empty();
    private long keySalt;

    /** alwaysTags distinguishes the result from a legacy one, even if both fingerprints are equal. */
    static void writeFingerprints(
            ByteWriter result, byte epoch, long sentFingerprint, long constructedFingerprint, boolean alwaysTags) {
        result.writeByte(epoch);
        result.writeLong(sentFingerprint);
        if (alwaysTags || constructedFingerprint != sentFingerprint) {
            result.writeByte(CONSTRUCTED_TAG);
            result.writeLong(constructedFingerprint);
        }
    }

    static void writeSipHashes(ByteWriter result, byte epoch, long sentFingerprint, long constructedFingerprint) {
        writeFingerprints(result, epoch, sentFingerprint, constructedFingerprint, false);
        result.writeByte(SIP_HASH_TAG);
    }

    static void writeHomeRecordTag(ByteWriter result, int functionId) {
        result.writeByte(HOME_RECORD_TAG);
        result.writeInt(functionId);
    }

    static void writeDeclaredHomeTag(ByteWriter result, long partitionHash) {
        result.writeByte(DECLARED_HOME_TAG);
        result.writeLong(partitionHash);
    }

    static void writeForwardedTag(ByteWriter result, long firstHomeHash, long keySalt) {
        result.writeByte(FORWARDED_TAG);
        result.writeLong(firstHomeHash);
        result.writeLong(keySalt);
    }

    void readHeader(byte[] result, int offset, int length) {
        reader.wrap(result, offset + 1, length - 1);
        boolean isWide = ((long) result[offset + NARROW_HEADER_BYTES] << Integer.SIZE & Fingerprints.WIDE_FLAG) != 0;
        fingerprintMask = isWide ? -1 : Integer.toUnsignedLong(-1);
        sentFingerprint = isWide ? reader.readLong() : reader.readInt();
        constructedFingerprint = tryReadTag(CONSTRUCTED_TAG) ? reader.readLong() : sentFingerprint;
        hasSipHashes = tryReadTag(SIP_HASH_TAG);
        homeRecordFunctionId = tryReadTag(HOME_RECORD_TAG) ? OptionalInt.of(reader.readInt()) : OptionalInt.empty();
        declaredHomeHash = tryReadTag(DECLARED_HOME_TAG) ? OptionalLong.of(reader.readLong()) : OptionalLong.empty();
        firstHomeHash = tryReadTag(FORWARDED_TAG) ? OptionalLong.of(reader.readLong()) : OptionalLong.empty();
        keySalt = firstHomeHash.isPresent() ? reader.readLong() : 0;
        hasTags = reader.getPosition() - offset > UNTAGGED_HEADER_BYTES;
    }

    int getReplyOffset() {
        return reader.getPosition();
    }

    boolean hasFingerprint(long fingerprint) {
        return ((fingerprint ^ sentFingerprint) & fingerprintMask) == 0
                || ((fingerprint ^ constructedFingerprint) & fingerprintMask) == 0;
    }

    /** A result without tags does not say which kind of fingerprint it has. The legacy kind is slower, and so is computed last. */
    boolean matchesArguments(ClientCall call) {
        if (hasSipHashes) {
            return hasFingerprint(call.fingerprint) || hasFingerprint(call.getConstructedFingerprint());
        }
        if (hasFingerprint(call.computeWeakFingerprint())
                || (call.constructedArguments != null && hasFingerprint(call.constructedArguments.weakFingerprint()))) {
            return true;
        }
        return mayBeLegacy()
                && (hasFingerprint(LegacyFingerprints.computeFingerprint(call.getFunctionId(), call.copyArguments()))
                        || (call.constructedArguments != null
                                && hasFingerprint(call.constructedArguments.legacyFingerprint())));
    }

    boolean hasSipHashes() {
        return hasSipHashes;
    }

    boolean mayBeLegacy() {
        return !hasTags;
    }

    /** Returns the hash of the partition whose home record points to this result, if one does. */
    OptionalLong findRecordPartition(long requestIdHigh, long requestIdLow) {
        return homeRecordFunctionId.isEmpty()
                ? declaredHomeHash
                : OptionalLong.of(
                        HomeRedirect.hashRecordPartition(homeRecordFunctionId.getAsInt(), requestIdHigh, requestIdLow));
    }

    long getKeySalt() {
        return keySalt;
    }

    /** Returns the partition that the record in a declared home names, if further records lead from there to this result. */
    OptionalLong findFirstArrayHome() {
        return declaredHomeHash.isPresent() ? firstHomeHash : OptionalLong.empty();
    }

    /** Returns whether this result of partitionHash is the record in a declared home. */
    boolean isFirstArrayRecord(long partitionHash) {
        return declaredHomeHash.equals(OptionalLong.of(partitionHash)) && firstHomeHash.isEmpty() && isHomeRecord();
    }

    boolean isHomeRecord() {
        return reader.getArray()[getReplyOffset()] == ReplyFrame.HOME_REDIRECT;
    }

    boolean isSaltedRecord() {
        return isHomeRecord() && decodeHomeRecord().keySalt() != 0;
    }

    /** Requires {@link #isHomeRecord}. */
    HomeRedirect decodeHomeRecord() {
        return HomeRedirect.decode(
                new ByteReader(reader.getArray(), getReplyOffset() + 1, reader.getRemainingBytes() - 1));
    }

    /** Starts another result of the same request. */
    void copyFingerprints(ByteWriter result) {
        writeFingerprints(result, (byte) 0, sentFingerprint, constructedFingerprint, false);
        if (hasSipHashes) {
            result.writeByte(SIP_HASH_TAG);
        }
    }

    private boolean tryReadTag(int tag) {
        boolean isPresent = reader.getArray()[reader.getPosition()] == tag;
        if (isPresent) {
            reader.skipBytes(1);
        }
        return isPresent;
    }
}
