package io.hotshard.cli.local;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.hotshard.server.config.ConfigurationException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CpuListsTest {
    @Test
    void dividesCpusAmongNodes() {
        assertEquals(List.of("0,1", "2,3", "8,10,11"), CpuLists.divideCpuList("0-3,8,10-11", 3));
        assertEquals(List.of("4", "4", "5"), CpuLists.divideCpuList("4-5", 3));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ",", "3-1", "-1", "0-3 --pid", "a"})
    void refusesMalformedList(String cpuList) {
        assertThrows(ConfigurationException.class, () -> CpuLists.divideCpuList(cpuList, 3));
    }
}
