package io.hotshard.ticketing;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.hotshard.api.InvalidArgumentException;
import org.junit.jupiter.api.Test;

/** The manual gives the limit of a section's name in characters. */
final class SectionNameTest {
    @Test
    void acceptsLongestNameWithSupplementaryCharacter() {
        String name = "a".repeat(TicketingLimits.MAX_SECTION_NAME_LENGTH - 1) + Character.toString(0x1F3AB);

        assertDoesNotThrow(() -> new SectionSpec(name, 1, 1, 100));
        assertThrows(InvalidArgumentException.class, () -> new SectionSpec(name + "a", 1, 1, 100));
    }
}
