package io.hotshard.api.schema;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Empty;
import io.hotshard.api.KeySelector;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.PartitionSelector;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The inferred rules decide where results are stored, so no expected value here may change. */
final class HomeInferenceTest {
    interface Owned {
        long ownerId();
    }

    record Account(String name, int number) {}

    record Order(
            @Nullable Long couponId,
            List<@Nullable List<Account>> groups,
            long[] bitmap,
            int[] seats,
            double weight,
            Account account,
            Long boxedId,
            long ownerId)
            implements Owned {
        Order {
            if (ownerId == 0) {
                throw new IllegalArgumentException("ownerId=0");
            }
        }

        long getAccountNumber() {
            return account.number();
        }
    }

    record Keys(@Nullable UUID optionalId, UUID fanId, String email, byte[] token, String strippedName, Long number) {
        Keys {
            strippedName = strippedName.strip();
        }
    }

    record Normalized(long id, int count, long keptId) {
        Normalized {
            id = Math.abs(id);
            count++;
        }
    }

    record Explicit(long firstId, long secondId, long conditionalId, long keptId) {
        Explicit(long firstId, long secondId, long conditionalId, long keptId) {
            this.firstId = secondId;
            this.secondId = firstId;
            this.conditionalId = conditionalId < 0 ? 0 : conditionalId;
            this.keptId = keptId;
        }
    }

    record Overridden(long id) {
        @Override
        public long id() {
            return id + 1;
        }
    }

    private static final Order ORDER = new Order(
            300L,
            Arrays.asList(null, List.of(new Account("é", 1))),
            new long[] {-1},
            new int[] {500, -2},
            1.5,
            new Account("main", -70_000),
            Long.MIN_VALUE,
            1L << 40);

    @Test
    void readsDeclaredHomeFromEncodedArguments() {
        assertDeclared("argument ownerId", Order::ownerId);
        assertDeclared("argument ownerId", Owned::ownerId);
        assertDeclared("argument ownerId", order -> order.ownerId);
        assertDeclared("argument boxedId", Order::boxedId);
        assertDeclared("argument boxedId", order -> order.boxedId());
        assertDeclared("argument account.number", Order::getAccountNumber);
        assertDeclared("argument account.number", order -> {
            Account account = order.account();
            return account.number();
        });
        assertDeclared("constant 1", order -> 1);
        assertDeclared("constant -5000000000", order -> -5_000_000_000L);
    }

    @Test
    void treatsArithmeticBranchesAndCapturedValuesAsComputed() {
        long capturedId = ORDER.ownerId();
        assertComputed(Order.class, order -> order.ownerId() % 7);
        assertComputed(Order.class, order -> (int) order.ownerId());
        assertComputed(Order.class, order -> order.boxedId().intValue());
        assertComputed(Order.class, order -> Math.negateExact(order.ownerId()));
        assertComputed(Order.class, order -> order.weight() > 0 ? order.ownerId() : 0);
        assertComputed(Order.class, order -> order.account().name().hashCode());
        assertComputed(Order.class, order -> order.account().hashCode());
        assertComputed(Order.class, order -> order.seats()[0]);
        assertComputed(Order.class, Order::couponId);
        assertComputed(Order.class, order -> capturedId);
    }

    @Test
    void treatsMethodThatAnEnumConstantOverridesAsComputed() {
        enum Region {
            EAST,
            WEST {
                @Override
                long getPartitionId() {
                    return 2;
                }
            };

            long getPartitionId() {
                return 1;
            }
        }
        record Shipment(Region region) {}

        assertComputed(Shipment.class, shipment -> shipment.region().getPartitionId());
    }

    @Test
    void treatsExceptionHandlerAsComputed() {
        assertComputed(Order.class, order -> {
            try {
                requirePositive(order.ownerId());
                return order.ownerId();
            } catch (IllegalArgumentException e) {
                return order.boxedId();
            }
        });
    }

    private static void requirePositive(long id) {
        if (id <= 0) {
            throw new IllegalArgumentException("id=" + id + " is not positive");
        }
    }

    @Test
    void treatsPrivateInterfaceMethodWithTheNameOfAComponentAsComputed() {
        interface Numbered {
            private long number() {
                return 1;
            }
        }
        record Signup(long number) implements Numbered {}

        assertComputed(Signup.class, signup -> ((Numbered) signup).number());
    }

    @Test
    void treatsComponentThatTheRecordChangesAsComputed() {
        assertComputed(Normalized.class, Normalized::id);
        assertComputed(Normalized.class, Normalized::count);
        assertComputed(Explicit.class, Explicit::firstId);
        assertComputed(Explicit.class, Explicit::conditionalId);
        assertComputed(Overridden.class, Overridden::id);
        assertEquals("argument keptId", inferHome(Normalized.class, Normalized::keptId));
        assertEquals("argument keptId", inferHome(Explicit.class, Explicit::keptId));
    }

    @Test
    void findsConstructorsThatCanChangeValues() {
        assertFalse(ConstructorAnalysis.mayChangeValues(Account.class));
        assertTrue(ConstructorAnalysis.mayChangeValues(Normalized.class));
        assertFalse(ConstructorAnalysis.mayChangeValues(Order.class));
    }

    @Test
    @SuppressWarnings("UnusedMethod") // The constructors are only analyzed.
    void findsConstructorsThatCanChangeArrays() {
        record Checked(long id, int[] seats) {
            Checked {
                checkSeats(id, seats);
            }

            static void checkSeats(long id, int[] seats) {
                for (int seat : seats) {
                    assertTrue(seat > id);
                }
                Arrays.sort(seats.clone());
            }
        }
        record Sorted(int[] seats) {
            Sorted {
                int[] alias = seats;
                Arrays.sort(alias);
            }
        }
        record Incremented(int[] seats) {
            Incremented {
                seats[0] = seats[0] + 1;
            }
        }
        record SortedField(int[] seats) {
            SortedField(int[] seats) {
                this.seats = seats;
                Arrays.sort(this.seats);
            }
        }
        record SortedNested(Checked checked) {
            SortedNested {
                Arrays.sort(checked.seats());
            }
        }
        record Groups(List<Sorted> groups) {}

        assertFalse(ConstructorAnalysis.mayChangeValues(Checked.class));
        for (Class<?> type :
                List.of(Sorted.class, Incremented.class, SortedField.class, SortedNested.class, Groups.class)) {
            assertTrue(ConstructorAnalysis.mayChangeValues(type), type.getSimpleName());
        }
    }

    @Test
    void declaresAHomeThatIsAnUnchangedStringUuidOrArray() {
        Keys keys = new Keys(null, UUID.randomUUID(), "é@example.com", new byte[] {-1}, "Name", 7L);
        Map<String, KeySelector<Keys>> selectorsByHome = Map.of(
                "argument fanId", Keys::fanId,
                "argument email", arguments -> arguments.email(),
                "argument token", Keys::token,
                "argument number", Keys::number,
                "constant key invoices", arguments -> "invoices");

        selectorsByHome.forEach(
                (expectedHome, selector) -> assertDeclared(expectedHome, defineKeyFunction(selector), keys));
        for (KeySelector<Keys> selector : List.<KeySelector<Keys>>of(
                Keys::optionalId,
                Keys::strippedName,
                arguments -> arguments.email().strip(),
                arguments -> "constant".strip(),
                arguments -> {
                    String unused = "constant";
                    return arguments.email();
                })) {
            assertEquals(HomeRule.COMPUTED, HomeInference.inferHome(defineKeyFunction(selector)));
        }
        assertThrows(
                IllegalArgumentException.class,
                () -> HomeInference.inferHome(defineKeyFunction(arguments -> arguments)));
    }

    private static TransactionFunction<Keys, Empty> defineKeyFunction(KeySelector<Keys> selector) {
        return TransactionFunction.define("function", Keys.class, Empty.class)
                .homeInKey(PartitionKind.define("kind"), selector)
                .writes((context, arguments) -> Result.ok());
    }

    private static void assertDeclared(String expectedHome, PartitionSelector<Order> selector) {
        assertDeclared(expectedHome, defineFunction(Order.class, selector), ORDER);
    }

    private static <A extends Record> void assertDeclared(
            String expectedHome, TransactionFunction<A, Empty> function, A value) {
        FunctionSignature signature = FunctionSignature.mergeDeclarations(
                function,
                Schema.describeDeclarations(List.of(), List.of(function), null).functions());
        ByteWriter arguments = new ByteWriter();
        function.getArgumentCodec().encode(value, arguments);

        assertEquals(expectedHome, signature.home().toString());
        assertEquals(
                function.hashHomePartition(value), signature.hashDeclaredHome(new ByteReader(arguments.toByteArray())));
    }

    private static <A extends Record> void assertComputed(Class<A> argumentType, PartitionSelector<A> selector) {
        assertEquals("computed", inferHome(argumentType, selector));
    }

    private static <A extends Record> String inferHome(Class<A> argumentType, PartitionSelector<A> selector) {
        return HomeInference.inferHome(defineFunction(argumentType, selector)).toString();
    }

    private static <A extends Record> TransactionFunction<A, Empty> defineFunction(
            Class<A> argumentType, PartitionSelector<A> selector) {
        return TransactionFunction.define("run", argumentType, Empty.class)
                .homeIn(PartitionKind.define("owner"), selector)
                .writes((context, arguments) -> Result.ok());
    }
}
