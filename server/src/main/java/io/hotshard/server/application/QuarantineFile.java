package io.hotshard.server.application;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.hotshard.api.codec.UnsupportedFormatException;
import io.hotshard.server.config.ConfigFiles;
import java.io.CharConversionException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's durable copy of the quarantines that last until a deploy. Its peers replace a lost or damaged one. */
record QuarantineFile(Path path) {
    static final ObjectMapper MAPPER =
            new ObjectMapper().enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);

    private static final Logger LOGGER = LoggerFactory.getLogger(QuarantineFile.class);
    private static final int FORMAT_VERSION = 1;

    record Content(int formatVersion, List<Quarantine> quarantines) {}

    List<Quarantine> readQuarantines() throws IOException {
        if (!Files.exists(path)) {
            return List.of();
        }
        byte[] json = Files.readAllBytes(path);
        try {
            JsonNode version = MAPPER.readTree(json).path("formatVersion");
            UnsupportedFormatException.checkVersion(
                    path.toString(), version.asInt(FORMAT_VERSION), FORMAT_VERSION, FORMAT_VERSION);
            return MAPPER.readValue(json, Content.class).quarantines();
        } catch (JacksonException | CharConversionException e) {
            LOGGER.warn("Ignoring the damaged file {}: {}", path, e.toString());
            return List.of();
        }
    }

    void writeQuarantines(List<Quarantine> quarantines) throws IOException {
        ConfigFiles.writeJson(path, new Content(FORMAT_VERSION, quarantines));
    }
}
