import io.hotshard.server.deploy.Deployer;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/** Clusters that have stored results under several versions of Accounts. Each starts with version 1. */
final class VersionsFixture extends CallRecorder {
    private static final String CREDIT = "{'accountId': %d, 'amountCents': %d}";
    private static final List<String> FUNCTIONS =
            List.of("credit", "creditRouted", "creditClamped", "creditAliased", "creditRehomed");
    private static final int MAX_VERSION = 3;

    private final Path buildDirectory;

    VersionsFixture(ReleaseCluster cluster, Path buildDirectory) {
        super(cluster);
        this.buildDirectory = buildDirectory;
    }

    /** Builds each version once, since another build would have another digest. */
    static Path buildVersion(int version, Path buildDirectory) throws IOException {
        Path jarFile = buildDirectory.resolve("accounts-" + version + ".jar");
        if (!Files.exists(jarFile)) {
            Path directory = buildDirectory.resolve("accounts-" + version);
            Files.move(DeployedFixture.buildJar("Accounts", readSource(version), directory), jarFile);
        }
        return jarFile;
    }

    static Path buildMultiReleaseJar(Path buildDirectory) throws IOException {
        Path directory = Files.createTempDirectory(buildDirectory, "multi-release");
        Path source = Files.writeString(
                directory.resolve("Accounts.java"), readSource(1).replace("return 8;", "return 21;"));
        Fixture.runTool("javac", "-d", directory.resolve("META-INF/versions/21"), source);
        Path jarFile = Files.copy(buildVersion(1, buildDirectory), directory.resolve("accounts.jar"));
        Path manifest = Files.writeString(directory.resolve("manifest"), "Multi-Release: true\n");
        Fixture.runTool("jar", "--update", "--file", jarFile, "--manifest", manifest);
        // The jar tool refuses a class file of a later release than its directory's.
        try (var jar = FileSystems.newFileSystem(jarFile)) {
            Path entry = jar.getPath("META-INF/versions/21/Accounts$Versioned.class");
            Files.createDirectories(entry.getParent());
            Files.copy(directory.resolve(entry.toString()), entry);
        }
        return jarFile;
    }

    /** Versions 2 and 3 were deployed. */
    void writeDeployedArchive(Path archive) throws Exception {
        cluster.startNodes();
        recordWrites(1);
        for (int version = 2; version <= MAX_VERSION; version++) {
            deployJar(buildVersion(version, buildDirectory));
            recordWrites(version);
        }
        finishArchive(archive);
    }

    /** The cluster never had a deploy. Version 2 replaced the application.jar of all nodes. */
    void writeReplacedArchive(Path archive) throws Exception {
        cluster.startNodes();
        recordWrites(1);
        replaceJar(buildVersion(2, buildDirectory), 3);
        recordWrites(2);
        finishArchive(archive);
    }

    /** The cluster never had a deploy. Nodes 0 and 1 have a jar with an added function, and node 2 that of init. */
    void writePartlyReplacedArchive(Path archive) throws Exception {
        cluster.startNodes();
        recordWrites(1);
        String declaration = "defineCredit(\"credit\"),";
        String source = readSource(1).replace(declaration, declaration + "defineCredit(\"creditAdded\"),");
        replaceJar(DeployedFixture.buildJar("Accounts", source, buildDirectory.resolve("accounts-added")), 2);
        recordCredits("accounts-1.jar", "credit");
        finishArchive(archive);
    }

    /** The release runs the base classes of a deployed multi-release jar. */
    void writeMultiReleaseArchive(Path archive) throws Exception {
        cluster.startNodes();
        deployJar(Files.copy(buildMultiReleaseJar(buildDirectory), cluster.directory.resolve("multi-release.jar")));
        recordCall("retries", "credit", CREDIT, Accounts.FIRST_ROUTED_ID, 7);
        recordCall("reads", "getClassVersion", "{'accountId': 1}");
        finishArchive(archive);
    }

    private static String readSource(int version) throws IOException {
        String source = Files.readString(FixtureWriter.SOURCE_DIRECTORY.resolve("Accounts.java"))
                .replace("VERSION = 1;", "VERSION = " + version + ";");
        return version == MAX_VERSION ? source.replaceAll(".*// removed\n", "") : source;
    }

    /** Restarts the cluster with jarFile as the application.jar of the first nodeCount nodes. */
    private void replaceJar(Path jarFile, int nodeCount) throws IOException {
        cluster.killNodes();
        for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
            Path configuredJar = cluster.directory.resolve("node-" + nodeId + "/application.jar");
            Files.copy(jarFile, configuredJar, StandardCopyOption.REPLACE_EXISTING);
        }
        cluster.startNodes();
    }

    private void deployJar(Path jarFile) throws IOException {
        new Deployer(cluster.file, _ -> {}).deployJar(Files.readAllBytes(jarFile), true);
    }

    private void recordWrites(int version) throws IOException {
        Path jarFile = buildVersion(version, buildDirectory);
        String jarName = jarFile.getFileName().toString();
        Files.copy(jarFile, cluster.directory.resolve(jarName));
        for (String function : FUNCTIONS) {
            recordCredits(jarName, function);
        }
        if (version < MAX_VERSION) {
            recordCredits(jarName, "creditRemoved");
        }
    }

    /** The first account has the same home in all versions. No version clamps the first amount, and all the last. */
    private void recordCredits(String jarName, String function) throws IOException {
        List<Integer> amountsCents = List.of(7, 70, 150, 500, 500);
        for (int index = 0; index <= Accounts.ROUTED_COUNT; index++) {
            long accountId = Accounts.FIRST_ROUTED_ID - 1 + index;
            recordCall("retries", function, CREDIT, accountId, amountsCents.get(index))
                    .required("transactionId");
            recordJavaCall(jarName, function, CREDIT, accountId, amountsCents.get(index));
        }
    }

    private void finishArchive(Path archive) throws Exception {
        for (int offset = -1; offset < (MAX_VERSION + 1) * Accounts.ROUTED_COUNT; offset++) {
            recordCall("reads", "getAccount", "{'accountId': %d}", Accounts.FIRST_ROUTED_ID + offset);
        }
        archiveIdleCluster(archive, () -> {
            for (String function : FUNCTIONS) {
                recordCall("writes", function, CREDIT, Accounts.FIRST_ROUTED_ID, 500)
                        .remove("transactionId");
            }
        });
    }
}
