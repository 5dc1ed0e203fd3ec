package io.hotshard.server.access;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.protocol.RateLimitedLog;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.StdErr;
import org.junitpioneer.jupiter.StdIo;

final class MutedAuditLogTest {
    @Test
    @StdIo
    void omitsRequestsOfWarmUp(StdErr output) throws InterruptedException {
        AuditLog log = new AuditLog();
        Token token = Token.createUnlisted("admin", Scope.ADMIN);

        log.logRequest(token, "a real export");
        Thread.ofPlatform()
                .start(() -> {
                    RateLimitedLog.muteThreadTree();
                    log.logRequest(token, "a scratch export");
                })
                .join();

        assertTrue(output.capturedString().contains("a real export"), output.capturedString());
        assertFalse(output.capturedString().contains("a scratch export"), output.capturedString());
    }
}
