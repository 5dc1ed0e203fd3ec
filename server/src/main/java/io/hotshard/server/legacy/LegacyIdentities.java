package io.hotshard.server.legacy;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.FunctionMonitor.Phase;
import io.hotshard.api.FunctionRefusedException;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.api.schema.FunctionSignature;
import io.hotshard.api.schema.ValueSchema;
import io.hotshard.engine.transaction.FunctionRunner;
import io.hotshard.engine.transaction.TransientFailures;
import io.hotshard.protocol.Fingerprints;
import io.hotshard.protocol.SipFingerprints;
import io.hotshard.protocol.legacy.LegacyFingerprints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Collects the partitions and fingerprints under which legacy versions can have stored the result of one call. */
final class LegacyIdentities {
    final Set<Long> partitionHashes = new LinkedHashSet<>();
    final Set<Long> fingerprints = new LinkedHashSet<>();
    final int functionId;
    /** Whether the result can be of any release. */
    final boolean hasArrayHome;

    /** Why the partitions or fingerprints of some version are missing, or null. */
    @Nullable
    HotshardException versionFailure;

    private final byte[] arguments;

    LegacyIdentities(int functionId, byte[] arguments, boolean hasArrayHome) {
        this.functionId = functionId;
        this.arguments = arguments;
        this.hasArrayHome = hasArrayHome;
        addFingerprint(arguments);
    }

    void runRecordingFailure(Runnable addition) {
        try {
            addition.run();
        } catch (HotshardException e) {
            versionFailure = e;
        }
    }

    /** Runs the code of version and of its previous revision. Throws HotshardException if that cannot tell now. */
    void addVersion(Catalog version) {
        TransactionFunction<?, ?> function = version.findFunction(functionId);
        if (function == null) {
            return;
        }
        Catalog revision = version.findPreviousRevision();
        TransactionFunction<?, ?> previousFunction = revision == null ? null : revision.findFunction(functionId);
        if (previousFunction == null) {
            FunctionSignature signature = Objects.requireNonNull(version.findSignature(functionId));
            if (signature.hasArrayHome()) {
                addArrayIdentities(version.getMonitor(), function, signature);
            } else {
                addIdentity(version.getMonitor(), function, arguments);
            }
            return;
        }
        for (byte[] variant : listVariants(previousFunction, function)) {
            addIdentity(version.getMonitor(), function, variant);
            addIdentity(version.getMonitor(), previousFunction, variant);
        }
    }

    /** The declared home is that of every version that has not changed the array, also of one that is not retained. */
    private void addArrayIdentities(
            FunctionMonitor monitor, TransactionFunction<?, ?> function, FunctionSignature signature) {
        try {
            partitionHashes.add(signature.hashDeclaredHome(new ByteReader(arguments)));
            if (signature.mayChangeArrayHome() || signature.mayChangeArguments()) {
                addIdentity(monitor, function, arguments);
            }
        } catch (MalformedDataException _) {
            // No version executes arguments that end before the home.
        } catch (HotshardException e) {
            // Unless the constructor can change the home, the lookup lacks only a fingerprint.
            if (signature.mayChangeArrayHome()) {
                throw e;
            }
        }
    }

    /** If successor has lost the last argument of function, an optional enum, a retry stands for each of its values. */
    private List<byte[]> listVariants(TransactionFunction<?, ?> function, TransactionFunction<?, ?> successor) {
        List<ValueSchema> components =
                ValueSchema.describeRecord(function.getArgumentType()).children();
        ValueSchema keptArguments = ValueSchema.describeRecord(successor.getArgumentType());
        List<byte[]> variants = new ArrayList<>(List.of(arguments));
        if (components.size() != keptArguments.children().size() + 1) {
            return variants;
        }
        ByteReader reader = new ByteReader(arguments);
        try {
            keptArguments.skipValue(reader);
        } catch (MalformedDataException _) {
            return variants;
        }
        variants.add(Arrays.copyOf(arguments, reader.getPosition()));
        for (int ordinal = 0; ordinal < components.getLast().constants().size(); ordinal++) {
            ByteWriter variant = new ByteWriter();
            variant.writeBytes(arguments, 0, reader.getPosition());
            variant.writeBoolean(true);
            variant.writeVarLong(ordinal);
            variants.add(variant.toByteArray());
        }
        return variants;
    }

    /** A released front end ran the constructor before it encoded the arguments. */
    private <A extends Record> void addIdentity(
            FunctionMonitor monitor, TransactionFunction<A, ?> function, byte[] encoded) {
        try {
            monitor.beginExecution(function, Phase.ARGUMENTS);
            A constructed = function.getArgumentCodec().decode(new ByteReader(encoded));
            partitionHashes.add(function.hashHomePartition(constructed));
            ByteWriter writer = new ByteWriter();
            function.getArgumentCodec().encode(constructed, writer);
            addFingerprint(writer.toByteArray());
        } catch (Throwable failure) {
            // Any other failure is a refusal of the arguments, so this version has not executed the request.
            if (failure instanceof FunctionRefusedException || TransientFailures.isTransient(monitor, failure)) {
                throw new HotshardException(
                        ErrorCode.UNAVAILABLE, Outcome.UNKNOWN, FunctionRunner.describeThrowable(failure));
            }
        } finally {
            monitor.endExecution();
        }
    }

    private void addFingerprint(byte[] encoded) {
        fingerprints.add(LegacyFingerprints.computeFingerprint(functionId, encoded));
        if (hasArrayHome) {
            fingerprints.add(Fingerprints.computeFingerprint(functionId, encoded, 0, encoded.length));
            fingerprints.add(SipFingerprints.computeFingerprint(functionId, encoded, 0, encoded.length));
        }
    }
}
