package io.hotshard.server.deploy;

import io.hotshard.api.Application;
import io.hotshard.api.Catalog;
import io.hotshard.api.RevisedApplication;
import io.hotshard.api.schema.Schema;
import io.hotshard.server.application.LoadedApplication;
import io.hotshard.server.deploy.VersionHistory.Version;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A loaded application with the jar that it came from. */
public final class ApplicationCode {
    final LoadedApplication application;

    /** Null for the bundled application. */
    final byte @Nullable [] jar;

    private ApplicationCode(LoadedApplication application, byte @Nullable [] jar) {
        this.application = application;
        this.jar = jar;
    }

    /** Loads version 0 from jarFile, or the bundled application if jarFile is null. */
    public static ApplicationCode loadFile(@Nullable Path jarFile) throws IOException {
        return jarFile == null
                ? new ApplicationCode(LoadedApplication.loadFile(null), null)
                : loadJar(LoadedApplication.readJar(jarFile));
    }

    static ApplicationCode loadJar(byte[] jar) throws IOException {
        return new ApplicationCode(LoadedApplication.loadJar(jar, 0), jar);
    }

    /** Returns how often releases have revised the bundled application, or 0 for a jar. */
    int countRevisions() {
        int revisionCount = 0;
        Application current = application.application();
        while (jar == null && current instanceof RevisedApplication revised) {
            current = revised.getPreviousRevision();
            revisionCount++;
        }
        return revisionCount;
    }

    /** Stores this code as a version. One trailing line break in the schema for each revision tells revisions apart. */
    Version writeVersion(int revision, Blob.PartWriter writer) throws IOException {
        String schemaJson = Deployment.MAPPER
                        .writeValueAsString(describeSchema().removeHomes())
                        .replace(",\"home\":null,\"revised\":false", "")
                + "\n".repeat(revision);
        return new Version(
                jar == null ? null : Blob.writeContent(jar, writer),
                Blob.writeContent(schemaJson.getBytes(StandardCharsets.UTF_8), writer));
    }

    /** Loads version's jar as releaseVersion. For one that another release bundled, this release's declaration of its revision stands in. */
    static LoadedApplication loadVersion(Version version, long releaseVersion, Blob.PartReader parts)
            throws IOException {
        if (version.jar() != null) {
            return LoadedApplication.loadJar(version.jar().readContent(parts), releaseVersion);
        }
        String schemaJson =
                new String(Objects.requireNonNull(version.schema()).readContent(parts), StandardCharsets.UTF_8);
        int revision = schemaJson.length() - schemaJson.stripTrailing().length();
        ApplicationCode bundled = loadFile(null);
        Application application = bundled.application.application();
        for (int count = bundled.countRevisions(); count > revision; count--) {
            application = ((RevisedApplication) application).getPreviousRevision();
        }
        return new LoadedApplication(application, new Catalog(application));
    }

    Schema describeSchema() {
        return Schema.describeCatalog(application.catalog());
    }
}
