package sample;

import io.hotshard.api.*;
import java.util.List;

/** Each execution stores its tag in its home partition. VARIANT selects the computed home and the byte[] home. */
public final class TallyApplication implements Application {
    static final int VARIANT = 0;
    static final int BUILD = 0;
    static final PartitionKind USER = PartitionKind.define("user");
    static final PartitionKind SUBNET = PartitionKind.define("subnet");

    public record UserTally(@PartitionId String name, @Key long transactionId, long tag) {}
    public record SubnetTally(@PartitionId byte[] address, @Key long transactionId, long tag) {}
    public record Receipt(long transactionId, int build) {}
    public record TagRequest(long tag) {}

    public record AddressRequest(byte[] address, long tag) {
        public AddressRequest {
            if (VARIANT != 1) {
                address[3] = (byte) VARIANT;
            }
        }
    }

    static final Table<UserTally> USERS = Table.define(1, "users", USER, UserTally.class);
    static final Table<SubnetTally> SUBNETS = Table.define(2, "subnets", SUBNET, SubnetTally.class);

    static String computeName(TagRequest request) {
        return request.tag() % 1000 + "#" + VARIANT;
    }

    static Result<Receipt> putUser(TransactionContext context, String name, long tag) {
        context.put(USERS, new UserTally(name, context.getTransactionId(), tag));
        return Result.ok(new Receipt(context.getTransactionId(), BUILD));
    }

    public static final TransactionFunction<TagRequest, Receipt> COMPUTED = TransactionFunction.define("computed", TagRequest.class, Receipt.class)
            .homeInKey(USER, TallyApplication::computeName)
            .writes((context, request) -> putUser(context, computeName(request), request.tag()));

    public static final TransactionFunction<TagRequest, Receipt> CONSTANT = TransactionFunction.define("constant", TagRequest.class, Receipt.class)
            .homeInKey(USER, request -> "invoices")
            .writes((context, request) -> putUser(context, "invoices", request.tag()));

    public static final TransactionFunction<AddressRequest, Receipt> ARRAY = TransactionFunction.define("array", AddressRequest.class, Receipt.class)
            .homeInKey(SUBNET, AddressRequest::address)
            .writes((context, request) -> {
                context.put(SUBNETS, new SubnetTally(request.address(), context.getTransactionId(), request.tag()));
                return Result.ok(new Receipt(context.getTransactionId(), BUILD));
            });

    public static final TransactionFunction<TagRequest, Receipt> LATER_CONSTANT = TransactionFunction.define("laterConstant", TagRequest.class, Receipt.class)
            .homeInKey(USER, request -> "refunds")
            .writes((context, request) -> putUser(context, "refunds", request.tag()));

    @Override
    public List<Table<?>> getTables() {
        return List.of(USERS, SUBNETS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return BUILD < 2 ? List.of(COMPUTED, CONSTANT, ARRAY) : List.of(COMPUTED, CONSTANT, ARRAY, LATER_CONSTANT);
    }
}
