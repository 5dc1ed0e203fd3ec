package io.hotshard.bench.check;

import io.hotshard.bench.executor.ApplicationJars;
import io.hotshard.testkit.history.Attempt;
import io.hotshard.testkit.history.ListKey;
import io.hotshard.testkit.history.Operation;
import io.hotshard.testkit.history.Transaction;
import io.hotshard.testkit.listappend.ListAppendApplication;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Packages {@link CheckApplication} with the classes that it needs, since a node loads neither bench nor testkit. */
final class CheckJar {
    private CheckJar() {}

    static void writeJar(Path path) throws IOException {
        Class<?>[] classes = Stream.of(
                        CheckApplication.class,
                        ListAppendApplication.class,
                        Transaction.class,
                        Operation.class,
                        ListKey.class,
                        Attempt.class)
                .flatMap(type -> Stream.of(type.getNestMembers()))
                .toArray(Class<?>[]::new);
        Files.write(path, ApplicationJars.createJar(CheckApplication.class, classes));
    }
}
