package io.hotshard.api.schema;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.Empty;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.PartitionSelector;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class AnonymousSelectorTest {
    record Order(long itemId) {}

    @Test
    @ExpectedToFail("Only lambdas and method references are inspected")
    void declaresTheHomeOfAnAnonymousClassThatReturnsAnArgument() {
        TransactionFunction<Order, Empty> function = TransactionFunction.define("run", Order.class, Empty.class)
                .homeIn(PartitionKind.define("item"), new PartitionSelector<Order>() {
                    @Override
                    public long applyAsLong(Order order) {
                        return order.itemId();
                    }
                })
                .writes((context, order) -> Result.ok());

        assertEquals(new HomeRule.Argument(List.of("itemId")), HomeInference.inferHome(function));
    }
}
