package io.hotshard.server.feed;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Catalog;
import io.hotshard.api.InvalidArgumentException;
import io.hotshard.ticketing.TicketingApplication;
import org.junit.jupiter.api.Test;

class JsonChangeFeedTest {
    @Test
    void abbreviatesUnknownTableName() {
        Catalog catalog = new Catalog(new TicketingApplication());

        String message = assertThrows(
                        InvalidArgumentException.class,
                        () -> JsonChangeFeed.requireTableId(catalog, "x".repeat(1_000_000), false))
                .getMessage();
        assertTrue(message.length() < 2000, "the message has " + message.length() + " characters");
    }
}
