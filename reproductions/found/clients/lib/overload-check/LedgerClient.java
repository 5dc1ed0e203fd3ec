import app.LedgerApplication;
import app.LedgerApplication.*;
import io.hotshard.api.*;
import io.hotshard.client.*;
import io.hotshard.client.core.*;
import java.io.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/** Arguments: the cluster file, the duration in seconds, the first operation ID and the calls per second. Prints one line per event. */
public final class LedgerClient {
    static final int ACCOUNT_COUNT = 8;
    static final PrintWriter OUTPUT = new PrintWriter(new BufferedOutputStream(System.out, 1 << 16));
    static final AtomicLongArray SEEN_SEQUENCES = new AtomicLongArray(ACCOUNT_COUNT);
    static final AtomicInteger PENDING_COUNT = new AtomicInteger();
    static final Random RANDOM = new Random();

    static void checkAnswer(String source, int accountId, long operationId, long minSequence, Answer answer) {
        if (answer.accountId() != accountId || answer.operationId() != operationId || answer.sequence() < minSequence) {
            OUTPUT.println("VIOLATION " + source + " accountId=" + accountId + " minSequence=" + minSequence + " sequence=" + answer.sequence());
        }
        SEEN_SEQUENCES.accumulateAndGet(accountId, answer.sequence(), Math::max);
    }

    static <T> void trackCall(CompletableFuture<T> future, Duration timeout, long operationId, boolean isCancellation, java.util.function.Consumer<T> onResult, Runnable onUnknown) {
        long startNs = System.nanoTime();
        PENDING_COUNT.incrementAndGet();
        future.whenComplete((result, failure) -> {
            if (System.nanoTime() - startNs > timeout.toNanos() + 2_000_000_000L) {
                OUTPUT.println("LATE java");
            }
            if (failure instanceof CallException error) {
                String kind = error.isFinal() || (isCancellation && error.getOutcome() == Outcome.NOT_APPLIED) ? "FINAL" : error.getOutcome().name();
                OUTPUT.println((operationId == 0 ? "READ_ERROR" : kind) + " " + operationId + " " + error.getErrorCode());
                if (kind.equals("UNKNOWN")) {
                    onUnknown.run();
                }
            } else if (failure != null) {
                OUTPUT.println("VIOLATION " + failure);
            } else {
                onResult.accept(result);
            }
            PENDING_COUNT.decrementAndGet();
        });
    }

    static void startOperation(HotshardClient client, long operationId) {
        int accountId = RANDOM.nextBoolean() ? 0 : RANDOM.nextInt(ACCOUNT_COUNT);
        long minSequence = SEEN_SEQUENCES.get(accountId);
        Duration timeout = Duration.ofMillis(List.of(20, 200, 1000, 4000, 10000).get(RANDOM.nextInt(5)));
        int resultBytes = RANDOM.nextInt(300) == 0 ? 100_000 : 0;
        if (RANDOM.nextInt(3) == 0) {
            var function = RANDOM.nextBoolean() ? LedgerApplication.READ : LedgerApplication.READ_COMPUTED;
            trackCall(client.callAsync(function, new Query(accountId, resultBytes), null, timeout), timeout, 0, false, result -> {
                checkAnswer("read", accountId, 0, minSequence, result.getValue());
                OUTPUT.println("READ");
            }, () -> {});
            return;
        }
        var function = RANDOM.nextInt(5) > 0 ? LedgerApplication.APPEND : LedgerApplication.APPEND_COMPUTED;
        Append request = new Append(accountId, operationId, 100_000, resultBytes, RANDOM.nextInt(100) == 0 ? "x".repeat(20_000) : "");
        RequestId requestId = RequestId.generate();
        java.util.function.Consumer<Result<Answer>> onResult = result -> {
            checkAnswer("write", accountId, operationId, minSequence + 1, result.getValue());
            OUTPUT.println("OK " + operationId + " " + result.getValue().sequence());
        };
        Runnable canceller = () -> trackCall(client.cancelRequestAsync(function, request, requestId), Duration.ofSeconds(10), operationId, true,
                result -> result.ifPresentOrElse(onResult, () -> OUTPUT.println("FINAL " + operationId + " REQUEST_CANCELLED")), () -> {});
        trackCall(client.callAsync(function, request, requestId, timeout), timeout, operationId, false, onResult, canceller);
        if (RANDOM.nextInt(20) == 0) {
            canceller.run();
        }
    }

    public static void main(String[] arguments) throws Exception {
        try (HotshardClient client = HotshardClient.connect(ClusterFile.readFile(Path.of(arguments[0])))) {
            long operationId = Long.parseLong(arguments[2]);
            Deque<Watch> watches = new ArrayDeque<>();
            for (long endNs = System.nanoTime() + Long.parseLong(arguments[1]) * 1_000_000_000L; System.nanoTime() < endNs; Thread.sleep(50)) {
                for (int index = 0; index < Integer.parseInt(arguments[3]) / 20; index++) {
                    startOperation(client, operationId++);
                }
                int accountId = RANDOM.nextInt(ACCOUNT_COUNT);
                AtomicLong minSequence = new AtomicLong(SEEN_SEQUENCES.get(accountId));
                watches.add(client.watchFunction(LedgerApplication.READ, new Query(accountId, 0), Duration.ofMillis(100), result -> {
                    checkAnswer("watch", accountId, 0, minSequence.getAndSet(result.getValue().sequence()), result.getValue());
                    OUTPUT.println("WATCH");
                }));
                if (watches.size() > 100) {
                    watches.remove().close();
                }
            }
            for (int index = 0; index < 250 && PENDING_COUNT.get() > 0; index++) {
                Thread.sleep(100);
            }
            if (PENDING_COUNT.get() > 0) {
                OUTPUT.println("VIOLATION pendingCount=" + PENDING_COUNT);
            }
        }
        OUTPUT.flush();
    }
}
