import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Archives a cluster whose leaders a1e7bf5d has ended with a scheduled call that deletes 350 MB of rows.
 * ReleasedLargeDeletionTest opens it.
 */
public final class LargeDeletionFixture {
    private static final int GROUP_SIZE = 100;
    /** The first and the last group are not deleted. */
    private static final int GROUP_COUNT = 102;

    private static final String RANGE = "{'userId': 1, 'firstId': %d, 'rowCount': %d}";

    public static void main(String[] arguments) throws Exception {
        Path workDirectory = Path.of(arguments[2]);
        Path jar = DeployedFixture.buildJar(
                "Attachments",
                Files.readString(Path.of("system-tests/src/test/release-fixture/Attachments.java")),
                workDirectory.resolve("attachments-jar"));
        try (ReleaseCluster cluster = new ReleaseCluster(
                arguments[0],
                Integer.parseInt(arguments[1]),
                workDirectory.resolve("large-deletion"),
                "--application=" + jar,
                "--set=logSegmentBytes=" + (16 << 20),
                "--set=minCheckpointIntervalBytes=" + (1 << 30),
                "--set=rowMemoryBytes=" + (6L << 30))) {
            writeArchive(cluster, Path.of(arguments[3], "large-deletion.zip"));
        }
    }

    private static void writeArchive(ReleaseCluster cluster, Path archive) throws Exception {
        cluster.startNodes();
        ObjectNode expected = ReleaseCluster.MAPPER.createObjectNode();
        for (int groupIndex = 0; groupIndex < GROUP_COUNT; groupIndex++) {
            cluster.callWithRetries("storeRange", RANGE, groupIndex * GROUP_SIZE, GROUP_SIZE);
            boolean isDeleted = groupIndex > 0 && groupIndex < GROUP_COUNT - 1;
            ObjectNode read = expected.withArrayProperty(isDeleted ? "scheduledReads" : "reads").addObject();
            read.put("function", "countRange");
            read.putObject("arguments").put("userId", 1).put("firstId", groupIndex * GROUP_SIZE).put("rowCount", GROUP_SIZE);
            read.putObject("response").put("status", "OK").put("rowCount", isDeleted ? 0 : GROUP_SIZE);
        }
        cluster.callFunction("scheduleDeletion", RANGE, GROUP_SIZE, (GROUP_COUNT - 2) * GROUP_SIZE);
        cluster.waitForExits(2);
        cluster.killNodes();

        ReleaseCluster.MAPPER.writeValue(cluster.directory.resolve("expected.json").toFile(), expected);
        Path draft = cluster.directory.resolveSibling(archive.getFileName());
        Fixture.runTool("jar", "--create", "--no-manifest", "--file", draft, "-C", cluster.directory, ".");
        Files.write(archive, Files.readAllBytes(draft));
    }
}
