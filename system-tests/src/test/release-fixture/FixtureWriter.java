import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Run by scripts/write-release-fixtures, and writes the archives that do not exist. The files of this directory compile
 * against the release, not this tree.
 */
public record FixtureWriter(String launcher, int basePort, Path workDirectory, Path outputDirectory) {
    static final Path SOURCE_DIRECTORY = Path.of(System.getProperty("jdk.launcher.sourcefile")).getParent();

    private interface ArchiveWriter {
        void writeArchive(ReleaseCluster cluster, Path archive) throws Exception;
    }

    public static void main(String[] arguments) throws Exception {
        Path outputDirectory = Files.createDirectories(Path.of(arguments[3]));
        new FixtureWriter(arguments[0], Integer.parseInt(arguments[1]), Path.of(arguments[2]), outputDirectory)
                .writeArchives();
    }

    private void writeArchives() throws Exception {
        writeArchive("ticketing", (cluster, archive) -> new TicketingFixture(cluster).writeArchive(archive));

        String source = Files.readString(SOURCE_DIRECTORY.resolve("Ledger.java"));
        Path initialJar = DeployedFixture.buildJar(
                "Ledger", source.replaceAll(".*// deployed\n", ""), workDirectory.resolve("initial-jar"));
        Path deployedJar = DeployedFixture.buildJar("Ledger", source, workDirectory.resolve("deployed-jar"));
        writeArchive(
                "deployed",
                (cluster, archive) -> new DeployedFixture(cluster, deployedJar).writeArchive(archive),
                "--application=" + initialJar);

        if (ReleaseCluster.RELEASE.equals("a1e7bf5d")) {
            writeArchive(
                    "wrong-time-from-init", (cluster, archive) -> new WrongTimeFixture(cluster).writeInitArchive(archive));
            writeArchive(
                    "wrong-time-from-move", (cluster, archive) -> new WrongTimeFixture(cluster).writeMoveArchive(archive));
        } else if (ReleaseCluster.RELEASE.equals("bff32d59")) {
            writeArchive("version-1", (cluster, archive) -> {
                cluster.removeInitialVersion();
                new TicketingFixture(cluster).writeArchive(archive);
            });
            writeArchive(
                    "consumers",
                    (cluster, archive) -> new ConsumerFixture(cluster).writeArchive(archive),
                    ConsumerFixture.INIT_OPTIONS);
            writeArchive("recovered", (cluster, archive) -> new RecoveredFixture(cluster).writeArchive(archive));
        } else if (!ReleaseCluster.IS_FIRST_RELEASE) {
            writeVersionArchives();
            writeArchive("recovered", (cluster, archive) -> new RecoveredFixture(cluster).writeArchive(archive));
        }
        if (ReleaseCluster.RELEASE.equals("b781a51f")) {
            Path earlierArchive = outputDirectory.resolveSibling("a1e7bf5d/wrong-time-from-move.zip");
            writeArchive(
                    "lowered-floor",
                    (cluster, archive) -> new WrongTimeFixture(cluster).writeLoweredArchive(earlierArchive, archive));
        }
    }

    private void writeVersionArchives() throws Exception {
        String application = "--application=" + VersionsFixture.buildVersion(1, workDirectory);
        writeArchive(
                "versions",
                (cluster, archive) -> new VersionsFixture(cluster, workDirectory).writeDeployedArchive(archive),
                application);
        writeArchive(
                "replaced-jar",
                (cluster, archive) -> new VersionsFixture(cluster, workDirectory).writeReplacedArchive(archive),
                application);
        writeArchive(
                "partly-replaced-jar",
                (cluster, archive) -> new VersionsFixture(cluster, workDirectory).writePartlyReplacedArchive(archive),
                application);
        writeArchive(
                "multi-release",
                (cluster, archive) -> new VersionsFixture(cluster, workDirectory).writeMultiReleaseArchive(archive),
                application);
    }

    private void writeArchive(String name, ArchiveWriter writer, String... initOptions) throws Exception {
        Path archive = outputDirectory.resolve(name + ".zip");
        if (!Files.exists(archive)) {
            try (var cluster = new ReleaseCluster(launcher, basePort, workDirectory.resolve(name), initOptions)) {
                writer.writeArchive(cluster, archive);
            }
        }
    }
}
