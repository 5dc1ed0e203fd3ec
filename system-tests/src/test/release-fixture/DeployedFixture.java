import io.hotshard.server.deploy.Deployer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** A cluster that was created with one version of Ledger, and runs a deployed one. */
final class DeployedFixture extends Fixture {
    private static final String BONUS = "{'fanId': %d, 'amountCents': %d, 'delayMs': %d}";
    private static final long CENTURY_MS = Duration.ofDays(36_500).toMillis();
    private static final long BONUS_CENTS = 300;
    private static final int BONUS_COUNT = 8;

    /** Enough for a checkpoint of the directory. */
    private static final int DEPLOY_COUNT = 28;

    private final Path deployedJar;

    DeployedFixture(ReleaseCluster cluster, Path deployedJar) {
        super(cluster);
        this.deployedJar = deployedJar;
    }

    static Path buildJar(String className, String source, Path directory) throws IOException {
        Path classes = directory.resolve("classes");
        Path services = Files.createDirectories(classes.resolve("META-INF/services"));
        Files.writeString(services.resolve("io.hotshard.api.Application"), className + "\n");
        runTool("javac", "-d", classes, Files.writeString(directory.resolve(className + ".java"), source));
        Path jarFile = directory.resolve("ledger.jar");
        runTool("jar", "--create", "--file", jarFile, "-C", classes, ".");
        return jarFile;
    }

    @Override
    void writeApplicationData() throws IOException {
        isolatePartition("fan:1");
        depositFunds(1, 11);
        for (int index = 0; index < DEPLOY_COUNT; index++) {
            new Deployer(cluster.file, _ -> {}).deployJar(Files.readAllBytes(deployedJar), false);
        }
        // This call fails, because the fan has no wallet.
        recordCall("retries", "scheduleBonus", BONUS, FAN_COUNT, BONUS_CENTS, 0);
        recordCall("retries", "scheduleBonus", BONUS, 0, BONUS_CENTS, CENTURY_MS);
        for (int fanId = 0; fanId < BONUS_COUNT; fanId++) {
            recordCall("retries", "scheduleBonus", BONUS, fanId, BONUS_CENTS, SCHEDULED_DELAY_MS);
            totalCents += BONUS_CENTS;
        }
    }

    @Override
    void recordApplicationCalls() throws IOException {
        if (ReleaseCluster.IS_FIRST_RELEASE) {
            inventory.requireCount("failedCalls", 1);
        }
        for (int fanId = 0; fanId < BONUS_COUNT; fanId++) {
            recordCall("scheduledReads", "getWallet", "{'fanId': %d}", fanId);
        }
        recordCall("reads", "getWallet", "{'fanId': %d}", FAN_COUNT);
        recordCall("writes", "payBonus", BONUS, 1, BONUS_CENTS, 0);
    }
}
