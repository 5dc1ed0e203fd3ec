import java.nio.file.Files;
import java.nio.file.Path;

/** Run by scripts/write-release-fixtures. The files of this directory compile against the release, not this tree. */
public final class FixtureWriter {
    public static void main(String[] arguments) throws Exception {
        String launcher = arguments[0];
        int basePort = Integer.parseInt(arguments[1]);
        Path workDirectory = Path.of(arguments[2]);
        Path outputDirectory = Files.createDirectories(Path.of(arguments[3]));

        try (ReleaseCluster cluster = new ReleaseCluster(launcher, basePort, workDirectory.resolve("ticketing"))) {
            new TicketingFixture(cluster).writeArchive(outputDirectory.resolve("ticketing.zip"));
        }

        String source = Files.readString(Path.of("system-tests/src/test/release-fixture/Ledger.java"));
        Path initialJar = DeployedFixture.buildJar(
                "Ledger", source.replaceAll(".*// deployed\n", ""), workDirectory.resolve("initial-jar"));
        Path deployedJar = DeployedFixture.buildJar("Ledger", source, workDirectory.resolve("deployed-jar"));
        try (ReleaseCluster cluster = new ReleaseCluster(
                launcher, basePort, workDirectory.resolve("deployed"), "--application=" + initialJar)) {
            new DeployedFixture(cluster, deployedJar).writeArchive(outputDirectory.resolve("deployed.zip"));
        }

        if (!ReleaseCluster.IS_FIRST_RELEASE) {
            try (ReleaseCluster cluster = new ReleaseCluster(launcher, basePort, workDirectory.resolve("init"))) {
                new WrongTimeFixture(cluster).writeInitArchive(outputDirectory.resolve("wrong-time-from-init.zip"));
            }
            try (ReleaseCluster cluster = new ReleaseCluster(launcher, basePort, workDirectory.resolve("move"))) {
                new WrongTimeFixture(cluster).writeMoveArchive(outputDirectory.resolve("wrong-time-from-move.zip"));
            }
        }
    }
}
