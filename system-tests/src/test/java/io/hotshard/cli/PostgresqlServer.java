package io.hotshard.cli;

import static io.hotshard.cli.CommandProcesses.waitUntil;

import io.hotshard.cli.CommandProcesses.Child;
import io.hotshard.server.config.LoopbackPorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Starts a real PostgreSQL, which ends with the test's other processes. */
final class PostgresqlServer {
    private PostgresqlServer() {}

    /** Returns the JDBC URL. PostgreSQL refuses to run as root. */
    static String startServer(CommandProcesses processes, Path databaseDirectory) throws Exception {
        Path[] debianDirectories = IntStream.range(13, 30)
                .mapToObj(version -> Path.of("/usr/lib/postgresql/" + version + "/bin"))
                .toArray(Path[]::new);
        Path initdb = CommandProcesses.findProgram("initdb", debianDirectories);
        List<String> prefix = List.of();
        if (System.getProperty("user.name").equals("root")) {
            Files.setOwner(
                    databaseDirectory,
                    databaseDirectory
                            .getFileSystem()
                            .getUserPrincipalLookupService()
                            .lookupPrincipalByName("postgres"));
            prefix = List.of("setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups");
        }
        String data = databaseDirectory.toString();
        int port = LoopbackPorts.findFreeBasePort(1);
        Stream<String> creation =
                Stream.of(initdb.toString(), "--no-sync", "--auth=trust", "--encoding=UTF8", "--username=tester", data);
        processes
                .startProgram(Stream.concat(prefix.stream(), creation).toList())
                .awaitExit(0);
        Stream<String> start = Stream.of(
                initdb.resolveSibling("postgres").toString(),
                "-F",
                "-D",
                data,
                "-k",
                data,
                "-h",
                "127.0.0.1",
                "-p",
                String.valueOf(port));
        Child server =
                processes.startProgram(Stream.concat(prefix.stream(), start).toList());
        waitUntil("PostgreSQL has started", () -> server.readErrors().contains("ready to accept connections"));
        return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=tester";
    }
}
