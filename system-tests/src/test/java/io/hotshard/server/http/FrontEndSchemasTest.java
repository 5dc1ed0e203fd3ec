package io.hotshard.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.server.application.CounterJar;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FrontEndSchemasTest {
    @TempDir
    private Path directory;

    @Test
    void refusesResultWithFieldOfMissedDeploy() throws IOException {
        Catalog catalog = CounterJar.BASE.loadCatalog(directory);
        FrontEndSchemas schemas = new FrontEndSchemas(catalog);
        byte[] result = {0, 2, 2, 0};
        byte[] extendedResult = {0, 2, 2, 0, 2};
        assertEquals(
                "{\"status\":\"OK\",\"id\":1,\"count\":1,\"color\":\"RED\"}",
                new String(schemas.formatResult("getCounter", result), UTF_8));

        HotshardException error =
                assertThrows(HotshardException.class, () -> schemas.formatResult("getCounter", extendedResult));

        assertEquals(ErrorCode.UNAVAILABLE, error.getErrorCode());
        assertEquals(Outcome.UNKNOWN, error.getOutcome());
    }
}
