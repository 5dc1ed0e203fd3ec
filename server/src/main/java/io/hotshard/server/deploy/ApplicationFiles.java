package io.hotshard.server.deploy;

import io.hotshard.api.InvalidArgumentException;
import io.hotshard.server.config.ConfigFiles;
import io.hotshard.server.config.PrivateFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A node's durable copies of blob parts and of the deployment. Other nodes can replace any of them. */
record ApplicationFiles(Path directory) {
    static ApplicationFiles openDirectory(Path directory) throws IOException {
        PrivateFiles.createDirectories(directory);
        return new ApplicationFiles(directory);
    }

    /** Returns null if the part is absent or damaged. */
    byte @Nullable [] findPart(String digest) throws IOException {
        if (!isDigest(digest)) {
            throw new InvalidArgumentException("a part's digest consists of 64 hexadecimal digits");
        }
        byte[] part = readIfPresent(directory.resolve(digest));
        return part != null && Blob.computeDigest(part).equals(digest) ? part : null;
    }

    void writePart(byte[] part) throws IOException {
        ConfigFiles.writeBytes(directory.resolve(Blob.computeDigest(part)), part);
    }

    /** Returns the initial deployment if the file is absent or damaged. */
    Deployment readDeployment() throws IOException {
        byte[] digest = readIfPresent(getDeploymentFile());
        String text = digest == null ? "" : new String(digest, StandardCharsets.US_ASCII);
        byte[] json = isDigest(text) ? findPart(text) : null;
        return json == null ? Deployment.INITIAL : Deployment.decodeJson(json);
    }

    /** Stores deployment as a part, so that its digest protects it. */
    void writeDeployment(Deployment deployment) throws IOException {
        byte[] json = deployment.encodeJson();
        writePart(json);
        ConfigFiles.writeText(getDeploymentFile(), Blob.computeDigest(json));
    }

    private Path getDeploymentFile() {
        return directory.resolve("deployment");
    }

    private static boolean isDigest(String text) {
        return text.matches("[0-9a-f]{64}");
    }

    private static byte @Nullable [] readIfPresent(Path file) throws IOException {
        return Files.exists(file) ? Files.readAllBytes(file) : null;
    }
}
