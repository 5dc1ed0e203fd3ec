import java.nio.file.Files;
import java.nio.file.Path;

/** Run by scripts/write-release-fixtures. The files of this directory compile against the release, not this tree. */
public final class FixtureWriter {
    static final Path SOURCE_DIRECTORY = Path.of(System.getProperty("jdk.launcher.sourcefile")).getParent();

    public static void main(String[] arguments) throws Exception {
        String launcher = arguments[0];
        int basePort = Integer.parseInt(arguments[1]);
        Path workDirectory = Path.of(arguments[2]);
        Path outputDirectory = Files.createDirectories(Path.of(arguments[3]));

        try (ReleaseCluster cluster = new ReleaseCluster(launcher, basePort, workDirectory.resolve("ticketing"))) {
            new TicketingFixture(cluster).writeArchive(outputDirectory.resolve("ticketing.zip"));
        }

        String source = Files.readString(SOURCE_DIRECTORY.resolve("Ledger.java"));
        Path initialJar = DeployedFixture.buildJar(
                "Ledger", source.replaceAll(".*// deployed\n", ""), workDirectory.resolve("initial-jar"));
        Path deployedJar = DeployedFixture.buildJar("Ledger", source, workDirectory.resolve("deployed-jar"));
        try (ReleaseCluster cluster = new ReleaseCluster(
                launcher, basePort, workDirectory.resolve("deployed"), "--application=" + initialJar)) {
            new DeployedFixture(cluster, deployedJar).writeArchive(outputDirectory.resolve("deployed.zip"));
        }

        if (ReleaseCluster.RELEASE.equals("a1e7bf5d")) {
            try (ReleaseCluster cluster = new ReleaseCluster(launcher, basePort, workDirectory.resolve("init"))) {
                new WrongTimeFixture(cluster).writeInitArchive(outputDirectory.resolve("wrong-time-from-init.zip"));
            }
            try (ReleaseCluster cluster = new ReleaseCluster(launcher, basePort, workDirectory.resolve("move"))) {
                new WrongTimeFixture(cluster).writeMoveArchive(outputDirectory.resolve("wrong-time-from-move.zip"));
            }
        } else if (!ReleaseCluster.IS_FIRST_RELEASE) {
            String accounts = "--application=" + VersionsFixture.buildVersion(1, workDirectory);
            try (var cluster = new ReleaseCluster(launcher, basePort, workDirectory.resolve("versions"), accounts)) {
                new VersionsFixture(cluster, workDirectory).writeDeployedArchive(outputDirectory.resolve("versions.zip"));
            }
            try (var cluster = new ReleaseCluster(launcher, basePort, workDirectory.resolve("replaced"), accounts)) {
                new VersionsFixture(cluster, workDirectory)
                        .writeReplacedArchive(outputDirectory.resolve("replaced-jar.zip"));
            }
            try (var cluster = new ReleaseCluster(launcher, basePort, workDirectory.resolve("multi-release"), accounts)) {
                new VersionsFixture(cluster, workDirectory)
                        .writeMultiReleaseArchive(outputDirectory.resolve("multi-release.zip"));
            }
            try (var cluster = new ReleaseCluster(launcher, basePort, workDirectory.resolve("recovered"))) {
                new RecoveredFixture(cluster).writeArchive(outputDirectory.resolve("recovered.zip"));
            }
        }
    }
}
