package io.hotshard.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import io.hotshard.server.config.LoopbackPorts;
import io.hotshard.ticketing.DepositRequest;
import io.hotshard.ticketing.Functions;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs a broker, a worker and a node in processes of their own. */
final class KafkaConnectTest {
    private static final int FAN_COUNT = 6;

    @TempDir
    private Path directory;

    private final List<Process> processes = new ArrayList<>();
    private final Map<Long, List<Long>> balancesByFanId = new TreeMap<>();
    private long depositCount;

    @AfterEach
    void stopProcesses() throws Exception {
        // onExit of an ended process waits for whichever process now has its ID.
        processes.stream()
                .filter(Process::isAlive)
                .forEach(process -> process.destroyForcibly().onExit().join());
        if (Files.exists(directory.resolve("cluster/cluster.json"))) {
            runHotshard("local", "stop", "--directory=" + directory.resolve("cluster"));
        }
    }

    @Test
    void deliversEachChangeOnceThroughAKilledWorkerAndARestartedNode() throws Exception {
        int port = LoopbackPorts.findFreeBasePort(3);
        String broker = "127.0.0.1:" + (port + 2);
        URI connectors = URI.create("http://127.0.0.1:" + (port + 4) + "/connectors");
        startBroker(broker, "127.0.0.1:" + (port + 3));
        Process worker = startWorker(broker, connectors);
        String[] startCluster = {
            "local",
            "start",
            "--directory=" + directory.resolve("cluster"),
            "--nodes=1",
            "--shards=2",
            "--base-port=" + port,
            "--set=warmUpMs=0"
        };
        runHotshard(startCluster);
        Path clusterFile = directory.resolve("cluster/cluster.json");
        Map<String, Object> consumerSettings = Map.of(
                "bootstrap.servers", broker, "isolation.level", "read_committed", "auto.offset.reset", "earliest");
        try (HotshardClient client = HotshardClient.connect(ClusterFile.readFile(clusterFile));
                var consumer =
                        new KafkaConsumer<>(consumerSettings, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(new TopicPartition("shop.wallets", 0)));
            depositFunds(client, 1);
            createConnector(connectors, clusterFile);
            waitForAllDeposits(consumer);

            depositFunds(client, 20);
            worker.destroyForcibly().onExit().join();
            depositFunds(client, 5);
            startWorker(broker, connectors);
            waitForAllDeposits(consumer);

            depositFunds(client, 20);
            runHotshard("local", "stop", startCluster[2]);
            runHotshard(startCluster);
            depositFunds(client, 1);
            waitForAllDeposits(consumer);
        }
    }

    /** Each deposit of a fan has its own commit, so the feed merges none. */
    private void depositFunds(HotshardClient client, int roundCount) {
        for (int round = 0; round < roundCount; round++, depositCount++) {
            for (long fanId = 0; fanId < FAN_COUNT; fanId++) {
                client.call(Functions.DEPOSIT_FUNDS, new DepositRequest(fanId, 1))
                        .getValue();
            }
        }
    }

    private void waitForAllDeposits(KafkaConsumer<String, String> consumer) throws Exception {
        ObjectMapper mapper = new ObjectMapper();
        waitUntil("each fan has balanceCents=" + depositCount, () -> {
            for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(100))) {
                balancesByFanId
                        .computeIfAbsent(
                                mapper.readTree(record.key()).required("fanId").asLong(), _ -> new ArrayList<>())
                        .add(mapper.readTree(record.value())
                                .required("balanceCents")
                                .asLong());
            }
            return balancesByFanId.values().stream()
                            .filter(balances -> balances.contains(depositCount))
                            .count()
                    == FAN_COUNT;
        });
        List<Long> expectedBalances =
                LongStream.rangeClosed(1, depositCount).boxed().toList();
        balancesByFanId.values().forEach(balances -> assertEquals(expectedBalances, balances));
    }

    private void startBroker(String broker, String controller) throws Exception {
        Path settings = Files.writeString(
                directory.resolve("broker.properties"), """
                process.roles=broker,controller
                node.id=1
                controller.quorum.voters=1@%2$s
                controller.listener.names=CONTROLLER
                listeners=PLAINTEXT://%1$s,CONTROLLER://%2$s
                log.dirs=%3$s
                log.index.size.max.bytes=65536
                log.cleaner.dedupe.buffer.size=2097152
                offsets.topic.replication.factor=1
                offsets.topic.num.partitions=1
                transaction.state.log.replication.factor=1
                transaction.state.log.min.isr=1
                transaction.state.log.num.partitions=1
                group.initial.rebalance.delay.ms=0
                """.formatted(broker, controller, directory.resolve("kafka")));
        assertEquals(
                0,
                startJava(
                                "kafka.tools.StorageTool",
                                "format",
                                "--cluster-id=" + Uuid.randomUuid(),
                                "--config=" + settings)
                        .waitFor(),
                this::readLogEnd);
        startJava("kafka.Kafka", settings.toString());
    }

    private Process startWorker(String broker, URI connectors) throws IOException {
        String topics = Stream.of("config", "offset", "status")
                .map(name -> "%1$s.storage.topic=%1$s\n%1$s.storage.replication.factor=1\n".formatted(name))
                .collect(Collectors.joining());
        Path settings = Files.writeString(
                directory.resolve("worker.properties"), topics + """
                bootstrap.servers=%s
                listeners=http://%s
                group.id=workers
                offset.storage.partitions=1
                status.storage.partitions=1
                session.timeout.ms=6000
                heartbeat.interval.ms=500
                scheduled.rebalance.max.delay.ms=0
                plugin.discovery=service_load
                exactly.once.source.support=enabled
                key.converter=org.apache.kafka.connect.storage.StringConverter
                value.converter=org.apache.kafka.connect.storage.StringConverter
                """.formatted(broker, connectors.getAuthority()));
        return startJava("org.apache.kafka.connect.cli.ConnectDistributed", settings.toString());
    }

    private void createConnector(URI connectors, Path clusterFile) throws Exception {
        Map<String, String> settings = Map.of(
                "connector.class", HotshardSourceConnector.class.getName(),
                "hotshard.cluster.file", clusterFile.toString(),
                "hotshard.tables", "wallets",
                "hotshard.slice.count", "2",
                "tasks.max", "2",
                "topic.prefix", "shop",
                "exactly.once.support", "required",
                "transaction.boundary", "connector");
        HttpRequest request = HttpRequest.newBuilder(URI.create(connectors + "/shop/config"))
                .header("Content-Type", "application/json")
                .PUT(HttpRequest.BodyPublishers.ofString(new ObjectMapper().writeValueAsString(settings)))
                .build();
        try (HttpClient http = HttpClient.newHttpClient()) {
            waitUntil("the worker accepts the connector", () -> {
                try {
                    HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
                    assertTrue(response.statusCode() != 400, response.body());
                    return response.statusCode() / 100 == 2;
                } catch (IOException _) {
                    return false;
                }
            });
        }
    }

    private void runHotshard(String... arguments) throws Exception {
        assertEquals(
                0,
                startProcess(Stream.concat(Stream.of("../bin/hotshard"), Stream.of(arguments)))
                        .waitFor(),
                this::readLogEnd);
    }

    /** Kafka's processes get only the connector's own classes from this repository. */
    private Process startJava(String... arguments) throws IOException {
        String classPath = Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .filter(entry -> entry.endsWith("kafka/target/classes") || !entry.contains("/target/"))
                .collect(Collectors.joining(File.pathSeparator));
        Stream<String> java = Stream.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-Xmx512m",
                "--class-path=" + classPath);
        return startProcess(Stream.concat(java, Stream.of(arguments)));
    }

    private Process startProcess(Stream<String> commandLine) throws IOException {
        processes.add(new ProcessBuilder(commandLine.toList())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        directory.resolve("processes.log").toFile()))
                .start());
        return processes.getLast();
    }

    private void waitUntil(String description, Callable<Boolean> condition) throws Exception {
        long deadlineNs = System.nanoTime() + TimeUnit.MINUTES.toNanos(3);
        while (!condition.call()) {
            assertTrue(
                    System.nanoTime() < deadlineNs,
                    () -> "timeout while waiting until " + description + "\n" + readLogEnd());
            Thread.sleep(100);
        }
    }

    private String readLogEnd() {
        try {
            String log = Files.readString(directory.resolve("processes.log"));
            return log.substring(Math.max(0, log.length() - 8000));
        } catch (IOException e) {
            return e.toString();
        }
    }
}
