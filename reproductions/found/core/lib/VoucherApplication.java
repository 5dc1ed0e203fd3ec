package sample;

import io.hotshard.api.*;
import java.util.List;
import java.util.Locale;

public final class VoucherApplication implements Application {
    public record Voucher(@PartitionId long accountId, @Key String code, long useCount) {
        public Voucher {
            /*CONSTRUCTOR*/
        }
    }

    public record Request(long homeId, long accountId, String code) {}
    public record PageRequest(long accountId, int limit) {}
    public record Page(List<Voucher> vouchers) {}

    static final PartitionKind ACCOUNT = PartitionKind.define("account");
    static final Table<Voucher> VOUCHERS = Table.defineLendable(1, "vouchers", ACCOUNT, Voucher.class);

    static final TransactionFunction<Request, Empty> ISSUE_VOUCHER = TransactionFunction.define("issueVoucher", Request.class, Empty.class)
            .homeIn(ACCOUNT, Request::homeId)
            .writes((context, request) -> {
                context.put(VOUCHERS, new Voucher(request.accountId(), request.code(), 0));
                return Result.ok(new Empty());
            });
    static final TransactionFunction<Request, Empty> DELETE_VOUCHER = TransactionFunction.define("deleteVoucher", Request.class, Empty.class)
            .homeIn(ACCOUNT, Request::homeId)
            .writes((context, request) -> {
                context.delete(VOUCHERS, request.accountId(), request.code());
                return Result.ok(new Empty());
            });
    static final TransactionFunction<PageRequest, Page> LIST_VOUCHERS = TransactionFunction.define("listVouchers", PageRequest.class, Page.class)
            .homeIn(ACCOUNT, PageRequest::accountId)
            .reads((context, request) -> Result.ok(new Page(context.scan(VOUCHERS, request.accountId(), (Object) null, request.limit()))));

    @Override
    public List<Table<?>> getTables() {
        return List.of(VOUCHERS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(ISSUE_VOUCHER, DELETE_VOUCHER, LIST_VOUCHERS);
    }
}
