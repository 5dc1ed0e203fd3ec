package io.hotshard.ticketing;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** The manual gives the limit of a section's name in characters. */
final class SectionNameTest {
    @Test
    @ExpectedToFail(
            value = "the length of a name is counted in UTF-16 code units",
            withExceptions = AssertionFailedError.class)
    void acceptsLongestNameWithSupplementaryCharacter() {
        String name = "a".repeat(TicketingLimits.MAX_SECTION_NAME_LENGTH - 1) + Character.toString(0x1F3AB);

        assertDoesNotThrow(() -> new SectionSpec(name, 1, 1, 100));
    }
}
