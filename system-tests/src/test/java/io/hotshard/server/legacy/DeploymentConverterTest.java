package io.hotshard.server.legacy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.schema.Schema;
import io.hotshard.cluster.controller.Plan;
import io.hotshard.cluster.deployment.ApplicationDescriptor;
import io.hotshard.cluster.deployment.ApplicationHistory;
import io.hotshard.cluster.deployment.Blob;
import io.hotshard.cluster.deployment.Deployment;
import io.hotshard.cluster.deployment.Documents;
import io.hotshard.cluster.deployment.IncompatibleApplicationException;
import io.hotshard.cluster.deployment.Release;
import io.hotshard.cluster.deployment.Release.Origin;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.protocol.legacy.LegacyVersion;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.config.ClusterConfig;
import io.hotshard.server.config.LoopbackPorts;
import io.hotshard.server.config.Transport;
import io.hotshard.server.deploy.ApplicationCode;
import io.hotshard.server.legacy.LegacyDeployment.LegacyRelease;
import io.hotshard.server.legacy.LegacyNodeReport.Evidence;
import io.hotshard.server.legacy.VersionHistory.Version;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three nodes of an earlier release report what they have run. */
final class DeploymentConverterTest {
    private static final CounterJar COMPUTED_HOME_JAR = CounterJar.BASE.insertCode(
            "functions",
            ", TransactionFunction.define(\"added\", Selection.class, Empty.class)"
                    + ".homeIn(KIND, selection -> selection.id() + 1).writes((context, selection) -> Result.ok())");
    private static final long NOW_MS = 1_000_000;
    private static final long RETENTION_MS = 1000;

    private final Map<String, byte[]> partsByDigest = new HashMap<>();
    private final Map<Integer, LegacyNodeReport> reportsByNodeId = new TreeMap<>();

    private ClusterState state = ClusterConfig.createCluster(
                    LoopbackPorts.createAddresses(7400, 3), 3, 3, Transport.LOOPBACK)
            .createInitialState();

    @TempDir
    private Path directory;

    @Test
    void selectsJarThatHasTheFunctionsOfAllNodes() throws Exception {
        Version first = storeVersion(CounterJar.BASE);
        Version second = storeVersion(CounterJar.BASE.addFunction("added", ""));
        reportHistory(List.of(first, second), first, first, second);

        Deployment deployment = convertSetting();

        assertEquals(second.jar(), deployment.engines().jar());
        assertEquals(List.of(createOpenVersion(first), createOpenVersion(second)), readLegacyVersions(deployment));
        assertTrue(deployment
                .engines()
                .readHistory(this::readPart)
                .configuredIds()
                .contains(ApplicationDescriptor.identifyJar(first.jar())));
    }

    @Test
    void keepsRollback() throws Exception {
        Version first = storeVersion(CounterJar.BASE);
        reportHistory(List.of(storeVersion(CounterJar.BASE.addFunction("added", "")), first), first, first, first);

        assertEquals(first.jar(), convertSetting().engines().jar());
    }

    /** Only a function with a home in the history can be cancelled. */
    @Test
    void recordsHomeOfOnlyTheRemovedFunction() throws Exception {
        CounterJar removedJar = CounterJar.BASE.addFunction("added", "");
        Version first = storeVersion(CounterJar.BASE);
        reportHistory(List.of(storeVersion(removedJar), first), first, first, first);

        Release release = convertSetting().engines();

        ApplicationHistory history = release.readHistory(this::readPart);
        Schema running = history.schemas().get(release.schemaIndex());
        assertEquals(
                List.of("added"),
                history.schemas().stream()
                        .filter(schema -> !schema.equals(running))
                        .flatMap(schema -> schema.functions().stream())
                        .filter(function -> function.home() != null)
                        .map(Schema.FunctionSchema::name)
                        .toList());
        Schema removed = ApplicationCode.loadFile(removedJar.buildJar(directory))
                .describeApplication(this::writePart)
                .schema();
        assertEquals("", history.describeProblems(running, removed, false));
    }

    @Test
    void recordsHomeOfFunctionThatWasMadeInternal() throws Exception {
        Version internal = storeVersion(COMPUTED_HOME_JAR.replaceCode("id() + 1)", "id() + 1).makeInternal()"));
        reportHistory(List.of(storeVersion(COMPUTED_HOME_JAR), internal), internal, internal, internal);

        ApplicationHistory history = convertSetting().engines().readHistory(this::readPart);

        assertTrue(history.schemas().stream()
                .flatMap(schema -> schema.functions().stream())
                .anyMatch(function -> function.name().equals("added") && function.home() != null));
    }

    /** The two jars have the same stored schema, so the history does not tell which of them ran last. */
    @Test
    void recordsNoHomeOnWhichTheRetainedJarsDisagree() throws Exception {
        Version first = storeVersion(CounterJar.BASE);
        Version declared = storeVersion(CounterJar.BASE.addFunction("added", ""));
        reportHistory(List.of(declared, storeVersion(COMPUTED_HOME_JAR), first), first, first, first);

        assertAcceptsComputedHome(convertSetting().engines());
    }

    @Test
    void recordsNoHomeIfARetainedJarIsMissing() throws Exception {
        Version first = storeVersion(CounterJar.BASE);
        Version declared = storeVersion(CounterJar.BASE.addFunction("added", ""));
        Version computed = storeVersion(COMPUTED_HOME_JAR);
        computed.jar().partDigests().forEach(partsByDigest::remove);
        reportHistory(List.of(declared, computed, first), first, first, first);

        assertAcceptsComputedHome(convertSetting().engines());
    }

    @Test
    void omitsIncompatibleJarFromHistory() throws Exception {
        Version first = storeVersion(CounterJar.BASE.appendField("long", "price", "0"));
        Version second = storeVersion(CounterJar.BASE.appendField("String", "owner", "\"\""));
        reportHistory(List.of(first, second), first, second, second);

        Release release = convertSetting().engines();

        assertEquals(second.jar(), release.jar());
        assertEquals(
                List.of(release.applicationId()),
                release.readHistory(this::readPart).configuredIds());
    }

    @Test
    void waitsForMajorityOfVoters() throws Exception {
        Version version = storeVersion(CounterJar.BASE);
        reportHistory(List.of(version), version);

        assertEquals(
                "the upgrade waits for nodes [1, 2] to report their application",
                assertThrows(IOException.class, this::convertSetting).getMessage());
    }

    @Test
    void trustsNoMajorityOfEmptiedNodes() throws Exception {
        Version first = storeVersion(CounterJar.BASE.appendField("long", "price", "0"));
        Version second = storeVersion(CounterJar.BASE.appendField("String", "owner", "\"\""));
        reportsByNodeId.put(1, new LegacyNodeReport(Evidence.NONE, second, List.of(), List.of()));
        reportsByNodeId.put(2, reportsByNodeId.get(1));

        assertThrows(IOException.class, this::convertSetting);

        reportHistory(List.of(first), first);
        assertEquals(first.jar(), convertSetting().engines().jar());
    }

    @Test
    void retainsVersionOfFirstReleaseThatOnlyTheLastNodeHasStored() throws Exception {
        Version configured = storeVersion(CounterJar.BASE);
        Version deployed =
                new Version(storeVersion(CounterJar.BASE.addFunction("old", "")).jar(), null);
        reportsByNodeId.put(0, new LegacyNodeReport(Evidence.DATA, configured, List.of(), List.of()));
        reportsByNodeId.put(1, reportsByNodeId.get(0));

        assertEquals(
                "the upgrade waits for nodes [2] to report their application",
                assertThrows(IOException.class, this::convertSetting).getMessage());

        reportsByNodeId.put(
                2,
                new LegacyNodeReport(
                        Evidence.DATA,
                        configured,
                        List.of(new VersionHistory.Entry(deployed, 0, Long.MAX_VALUE)),
                        List.of()));
        assertTrue(readLegacyVersions(convertSetting()).contains(createOpenVersion(deployed)));
    }

    @Test
    void prefersJarOfNodeWithDataOfFirstRelease() throws Exception {
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            CounterJar jar = nodeId == 2 ? CounterJar.BASE : CounterJar.BASE.addFunction("added", "");
            ApplicationDescriptor configured =
                    ApplicationCode.loadFile(jar.buildJar(directory)).describeApplication(this::writePart);
            reportsByNodeId.put(
                    nodeId,
                    new LegacyApplicationFiles(directory, _ -> null, partsByDigest::get)
                            .readReport(configured, nodeId == 2, this::writePart));
        }
        Version expected = reportsByNodeId.get(2).configured();

        Deployment deployment = convertSetting();

        assertEquals(expected.jar(), deployment.engines().jar());
        assertEquals(List.of(createOpenVersion(expected)), readLegacyVersions(deployment));
    }

    @Test
    void omitsOnlyExpiredJarThatNoNodeHas() throws Exception {
        Version running = storeVersion(CounterJar.BASE);
        Version expired = storeVersion(CounterJar.BASE.addFunction("old", ""));
        Version lost = new Version(new Blob(List.of("lost")), running.schema());
        List<VersionHistory.Entry> history = List.of(
                new VersionHistory.Entry(running, NOW_MS, NOW_MS + RETENTION_MS),
                new VersionHistory.Entry(expired, 0, RETENTION_MS),
                new VersionHistory.Entry(lost, 0, RETENTION_MS));
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            reportsByNodeId.put(nodeId, new LegacyNodeReport(Evidence.HISTORY, running, history, List.of()));
        }

        assertEquals(
                List.of(
                        createOpenVersion(running),
                        new LegacyVersion(expired.jar().partDigests(), RETENTION_MS, false)),
                readLegacyVersions(convertSetting()));
    }

    @Test
    void keepsDeployedVersionAndReopensVersionsThatOneNodeReports() throws Exception {
        Version deployed = storeVersion(CounterJar.BASE);
        Version closed = new Version(new Blob(List.of("closed")), null);
        Version reopened = new Version(new Blob(List.of("reopened")), deployed.schema());
        Version unlisted = new Version(new Blob(List.of("unlisted")), null);
        LegacyRelease running = new LegacyRelease(4, deployed.jar(), 0);
        Schema schema = Documents.readBlob(deployed.schema(), Schema.class, this::readPart);
        RetainedVersions retained = new RetainedVersions(
                List.of(
                        new RetainedVersions.Entry(closed, 500, true, 400L),
                        new RetainedVersions.Entry(reopened, 500, true, 400L)),
                -1);
        Plan plan = new Plan(state);
        plan.putSetting(
                Deployment.SETTING_NAME,
                Documents.encodeJson(new LegacyDeployment(
                        2,
                        1,
                        Documents.writeBlob(new LegacyDeployment.SchemaHistory(List.of(schema)), this::writePart),
                        new LegacyRelease(5, new Blob(List.of("staged")), 0),
                        running,
                        running,
                        Documents.writeBlob(retained, this::writePart))));
        state = plan.getState();
        reportsByNodeId.put(0, new LegacyNodeReport(Evidence.NONE, deployed, List.of(), List.of(reopened)));
        reportsByNodeId.put(
                1,
                new LegacyNodeReport(
                        Evidence.NONE, deployed, List.of(new VersionHistory.Entry(unlisted, 0, 0)), List.of()));

        Deployment deployment = convertSetting();

        assertEquals(2, deployment.revision());
        assertEquals(
                List.of(4L),
                deployment.listReleases().stream().map(Release::version).toList());
        assertEquals(Origin.COMMAND, deployment.engines().origin());
        assertEquals(
                List.of(
                        createOpenVersion(deployed),
                        createOpenVersion(reopened),
                        createOpenVersion(unlisted),
                        new LegacyVersion(List.of("closed"), 500, true)),
                readLegacyVersions(deployment));
    }

    /** configuredVersions is indexed by node ID. */
    private void assertAcceptsComputedHome(Release release) throws IOException {
        ApplicationHistory history = release.readHistory(this::readPart);
        Schema candidate = COMPUTED_HOME_JAR.loadCatalog(directory).getSchema();
        assertEquals("", history.describeProblems(history.schemas().get(release.schemaIndex()), candidate, false));
    }

    private void reportHistory(List<Version> versions, Version... configuredVersions) {
        List<VersionHistory.Entry> history = versions.stream()
                .map(version -> new VersionHistory.Entry(version, NOW_MS, NOW_MS + RETENTION_MS))
                .toList();
        for (int nodeId = 0; nodeId < configuredVersions.length; nodeId++) {
            reportsByNodeId.put(
                    nodeId, new LegacyNodeReport(Evidence.HISTORY, configuredVersions[nodeId], history, List.of()));
        }
    }

    private Deployment convertSetting() throws IOException, IncompatibleApplicationException {
        return new DeploymentConverter(this::readPart, this::writePart).convertSetting(state, reportsByNodeId);
    }

    private List<LegacyVersion> readLegacyVersions(Deployment deployment) throws IOException {
        return LegacyVersions.readVersions(deployment, this::readPart);
    }

    private static LegacyVersion createOpenVersion(Version version) {
        return new LegacyVersion(version.jar().partDigests(), Long.MAX_VALUE, false);
    }

    private Version storeVersion(CounterJar jar) throws IOException {
        ApplicationDescriptor application =
                ApplicationCode.loadFile(jar.buildJar(directory)).describeApplication(this::writePart);
        return new Version(
                application.jar(), Documents.writeBlob(application.schema().removeHomes(), this::writePart));
    }

    private byte[] readPart(String digest) throws IOException {
        byte[] part = partsByDigest.get(digest);
        if (part == null) {
            throw new IOException("no node has part " + digest);
        }
        return part;
    }

    private void writePart(byte[] part) {
        partsByDigest.put(Blob.computeDigest(part), part);
    }
}
