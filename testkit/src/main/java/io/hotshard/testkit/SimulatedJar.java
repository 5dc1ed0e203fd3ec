package io.hotshard.testkit;

import io.hotshard.api.schema.Schema;
import io.hotshard.cluster.deployment.ApplicationDescriptor;
import io.hotshard.cluster.deployment.Blob;
import io.hotshard.cluster.deployment.Documents;
import io.hotshard.cluster.deployment.Release;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * A version of the simulated application. All versions execute the workload's functions, and declare one table.
 *
 * @param fieldTypes one character for the type of each field of that table
 * @param build tells versions with equal schemas apart
 */
record SimulatedJar(String fieldTypes, int build) {
    static final SimulatedJar INITIAL = new SimulatedJar("", 0);

    static SimulatedJar drawJar(RandomGenerator random) {
        StringBuilder fieldTypes = new StringBuilder();
        for (int remaining = random.nextInt(3); remaining > 0; remaining--) {
            fieldTypes.append(random.nextBoolean() ? 'a' : 'b');
        }
        return new SimulatedJar(fieldTypes.toString(), random.nextInt(2));
    }

    static SimulatedJar readJar(Release release, Blob.PartReader reader) throws IOException {
        return Documents.readBlob(Objects.requireNonNull(release.jar()), SimulatedJar.class, reader);
    }

    /** Independent of the comparison that a deploy makes. */
    boolean isCompatibleWith(SimulatedJar other) {
        return fieldTypes.startsWith(other.fieldTypes) || other.fieldTypes.startsWith(fieldTypes);
    }

    ApplicationDescriptor describeApplication(Blob.PartWriter writer) throws IOException {
        List<Schema.Field> fields = IntStream.range(0, fieldTypes.length())
                .mapToObj(index ->
                        new Schema.Field("field" + index, fieldTypes.substring(index, index + 1), List.of(), List.of()))
                .toList();
        Schema schema =
                new Schema(List.of(new Schema.TableSchema(1, "table", "kind", false, List.of(), fields)), List.of());
        return ApplicationDescriptor.describeApplication(Documents.writeBlob(this, writer), schema);
    }
}
