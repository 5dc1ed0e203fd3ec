package promisecheck;

import static promisecheck.PredictionApplication.*;

import io.hotshard.api.*;
import io.hotshard.client.*;
import io.hotshard.client.core.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.*;

/** Checks that each version of a wallet is replaced once, that no read is stale, and that scans see whole transactions. */
public final class PredictionChecker {
    static final int HOME_COUNT = 3;
    static final Map<String, LongAdder> COUNTS = new ConcurrentSkipListMap<>();
    static final Map<Long, Set<Long>> REPLACED_VERSIONS = new ConcurrentHashMap<>();
    static final Map<Long, Long> ACKNOWLEDGED_VERSIONS = new ConcurrentHashMap<>();
    static final Map<String, String> OPTIONS = new HashMap<>();
    static volatile boolean isStopping;
    static volatile boolean hasViolation;
    static HotshardClient client;
    static int siteCount;

    static long addCount(String name) {
        LongAdder count = COUNTS.computeIfAbsent(name, _ -> new LongAdder());
        count.increment();
        return count.sum();
    }

    static void checkCondition(boolean isCorrect, String kind, Object... details) {
        if (!isCorrect) {
            hasViolation = true;
            if (addCount("VIOLATION." + kind) <= 3) {
                System.out.println("VIOLATION " + kind + ": " + Arrays.deepToString(details));
            }
        }
    }

    static <A extends Record, V extends Record> V resolveCall(TransactionFunction<A, V> function, A arguments) {
        RequestId requestId = RequestId.create(System.currentTimeMillis(), ThreadLocalRandom.current());
        while (true) {
            try {
                V value = client.call(function, arguments, requestId, Duration.ofSeconds(5)).getValue();
                addCount(function.getName());
                return value;
            } catch (CallException error) {
                if (addCount("error." + function.getName() + "." + error.getErrorCode()) <= 2) {
                    System.out.println(error.getErrorCode() + " " + error.getMessage());
                }
                if (error.isFinal()) {
                    throw error;
                }
                LockSupport.parkNanos(20_000_000);
            }
        }
    }

    static long getAcknowledgedVersion(long siteId, long walletId) {
        return ACKNOWLEDGED_VERSIONS.getOrDefault(siteId * 10_000 + walletId, 0L);
    }

    static void recordVersion(long siteId, long walletId, long version, long minVersion) {
        if (version >= 0) {
            checkCondition(version >= minVersion, "staleRead", siteId, walletId, version, minVersion);
            Set<Long> versions = REPLACED_VERSIONS.computeIfAbsent(siteId * 10_000 + walletId, _ -> ConcurrentHashMap.newKeySet());
            checkCondition(versions.add(version), "lostUpdate", siteId, walletId, version);
            ACKNOWLEDGED_VERSIONS.merge(siteId * 10_000 + walletId, version + 1, Math::max);
        }
    }

    static void sendTransfer() {
        Random random = ThreadLocalRandom.current();
        long firstSiteId = 1 + random.nextInt(siteCount);
        long secondSiteId = random.nextInt(200) == 0 ? firstSiteId : 1 + random.nextInt(siteCount);
        long firstWalletId = 1000 + random.nextInt(WALLET_COUNT);
        long secondWalletId = 1000 + (firstWalletId - 1000 + (random.nextInt(50) == 0 || firstSiteId == secondSiteId ? random.nextInt(2) : 1)) % WALLET_COUNT;
        long firstMinVersion = getAcknowledgedVersion(firstSiteId, firstWalletId);
        long secondMinVersion = getAcknowledgedVersion(secondSiteId, secondWalletId);
        Versions versions = resolveCall(TRANSFER, new Transfer(1 + random.nextInt(HOME_COUNT), firstSiteId, firstWalletId, secondSiteId, secondWalletId,
                random.nextInt(100) == 0 ? 1 + random.nextInt(2) : 0));
        recordVersion(firstSiteId, firstWalletId, versions.firstVersion(), firstMinVersion);
        recordVersion(secondSiteId, secondWalletId, versions.secondVersion(), secondMinVersion);
        checkCondition(versions.timeDecreaseMs() <= 0, "timeDecreased", versions);
    }

    static void auditSite(long siteId, boolean isFinal) {
        long[] minVersions = LongStream.range(0, WALLET_COUNT).map(index -> getAcknowledgedVersion(siteId, 1000 + index)).toArray();
        Audit audit = resolveCall(AUDIT, new Site(siteId));
        checkCondition(!audit.isComplete() || audit.entryCount() == LongStream.of(audit.versions()).sum(), "partialTransaction", siteId, audit, audit.versions());
        for (int index = 0; index < WALLET_COUNT; index++) {
            checkCondition(audit.versions()[index] >= minVersions[index], "staleScan", siteId, audit.versions(), minVersions);
            int replacedCount = REPLACED_VERSIONS.getOrDefault(siteId * 10_000 + 1000 + index, Set.of()).size();
            checkCondition(!isFinal || audit.versions()[index] == replacedCount, "finalVersion", siteId, audit.versions(), replacedCount);
        }
    }

    public static void main(String[] arguments) throws Exception {
        Arrays.stream(arguments).skip(1).forEach(pair -> OPTIONS.put(pair.split("=")[0], pair.split("=")[1]));
        siteCount = Integer.parseInt(OPTIONS.getOrDefault("siteCount", "300"));
        Files.write(Path.of(arguments[0], "sites.txt"), IntStream.range(1, 7).mapToObj(index -> "site:" + index).toList());
        client = HotshardClient.connect(ClusterFile.readFile(Path.of(arguments[0], "client.json")));
        CompletableFuture<?>[] loops = IntStream.range(0, Integer.parseInt(OPTIONS.getOrDefault("loopCount", "100")))
                .mapToObj(index -> CompletableFuture.runAsync(() -> {
                    while (!isStopping) {
                        if (index % 25 == 0) {
                            auditSite(1 + ThreadLocalRandom.current().nextInt(siteCount), false);
                        } else {
                            sendTransfer();
                        }
                    }
                }, Thread::startVirtualThread))
                .toArray(CompletableFuture[]::new);
        System.in.readAllBytes();
        isStopping = true;
        try {
            CompletableFuture.allOf(loops).get(60, TimeUnit.SECONDS);
            LongStream.rangeClosed(1, siteCount).forEach(siteId -> auditSite(siteId, true));
        } catch (ExecutionException | TimeoutException error) {
            checkCondition(false, "unfinished", error);
        }
        System.out.println(COUNTS);
        System.exit(hasViolation ? 1 : 0);
    }
}
