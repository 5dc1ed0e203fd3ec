package io.hotshard.engine.loan;

import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.hotshard.engine.loan.IntervalLoanModel.Defect;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class IntervalLoanModelTest {
    private static final int MAX_LOAN_COUNT = 3;

    @Test
    void isSerializableWithAllRules() {
        assertNull(new IntervalLoanModel(Defect.NONE, MAX_LOAN_COUNT)
                .searchStates()
                .violation());
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
    void findsViolationWithoutRule(Defect defect) {
        assertNotNull(
                new IntervalLoanModel(defect, MAX_LOAN_COUNT).searchStates().violation());
    }
}
