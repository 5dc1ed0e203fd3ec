package sample;

import io.hotshard.api.*;
import java.util.*;

/** No code changes an array. FAULT selects a defect of the function "signUp", which has a computed home. */
public final class DeviceApplication implements Application {
    static final String FAULT = "NONE";
    static final PartitionKind DEVICE = PartitionKind.define("device");
    static final PartitionKind USER = PartitionKind.define("user");

    public record Device(@PartitionId byte[] address, long count) {}
    public record User(@PartitionId String name, long count) {}
    public record Count(long count) {}
    public record SignUp(String name) {}

    public record Ping(byte[] address) {
        public Ping {
            Objects.requireNonNull(address);
        }
    }

    static final Table<Device> DEVICES = Table.define(1, "devices", DEVICE, Device.class);
    static final Table<User> USERS = Table.define(2, "users", USER, User.class);

    static String normalizeName(SignUp request) {
        String name = request.name();
        if (FAULT.equals("LOOP")) {
            while (name.contains("  ")) {
                name = name.replace("  ", "  ");
            }
        } else if (FAULT.equals("SCANNER")) {
            new Scanner(name).findInLine("(.*a){25}x");
        }
        return name.toLowerCase(Locale.ROOT);
    }

    public static final TransactionFunction<Ping, Count> PING = TransactionFunction.define("ping", Ping.class, Count.class)
            .homeInKey(DEVICE, Ping::address)
            .writes((context, request) -> {
                context.put(DEVICES, new Device(request.address(), 1));
                return Result.ok(new Count(1));
            });

    public static final TransactionFunction<SignUp, Count> SIGN_UP = TransactionFunction.define("signUp", SignUp.class, Count.class)
            .homeInKey(USER, DeviceApplication::normalizeName)
            .writes((context, request) -> {
                context.put(USERS, new User(normalizeName(request), 1));
                return Result.ok(new Count(1));
            });

    @Override
    public List<Table<?>> getTables() {
        return List.of(DEVICES, USERS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(PING, SIGN_UP);
    }
}
