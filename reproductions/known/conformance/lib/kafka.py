"""A Kafka broker and a Connect worker with the plugin of CHECKOUT.

KAFKA_CLASSPATH has Kafka's jars. By default they are those that the build has put in the local Maven repository.
"""

import json
import os
import subprocess
from pathlib import Path

from cluster import is_port_open, require_condition, send_request

LIBRARY_DIRECTORY = Path(__file__).resolve().parent
BROKER = "127.0.0.1:9092"
WORKER_PORT = 8083
STRING_CONVERTER = "org.apache.kafka.connect.storage.StringConverter"
JSON_CONVERTER = "org.apache.kafka.connect.json.JsonConverter"


class Kafka:
    def __init__(self, cluster):
        self.cluster = cluster
        class_path = os.environ.get("KAFKA_CLASSPATH") or ":".join(
            str(Path.home() / ".m2/repository" / name) for name in (LIBRARY_DIRECTORY / "kafka-jars.txt").read_text().split()
        )
        self.java = [
            cluster.jdk_directory / "bin/java",
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            "-XX:-UsePerfData",
            "-Xmx768m",
            "-cp",
            class_path,
        ]

    def write_properties(self, name, properties):
        path = self.cluster.directory / name
        path.write_text("".join(f"{key}={value}\n" for key, value in properties.items()))
        return path

    def start_broker(self):
        settings = self.write_properties(
            "broker.properties",
            {
                "process.roles": "broker,controller",
                "node.id": 1,
                "controller.quorum.voters": "1@127.0.0.1:9093",
                "controller.listener.names": "CONTROLLER",
                "listeners": f"PLAINTEXT://{BROKER},CONTROLLER://127.0.0.1:9093",
                "log.dirs": self.cluster.directory / "kafka",
                "log.index.size.max.bytes": 65536,
                "log.cleaner.dedupe.buffer.size": 2097152,
                "offsets.topic.replication.factor": 1,
                "offsets.topic.num.partitions": 1,
                "transaction.state.log.replication.factor": 1,
                "transaction.state.log.min.isr": 1,
                "transaction.state.log.num.partitions": 1,
                "group.initial.rebalance.delay.ms": 0,
            },
        )
        subprocess.run(
            [*self.java, "kafka.tools.StorageTool", "format", "--cluster-id=AAAAAAAAQACAAAAAAAAAAQ", f"--config={settings}"],
            check=True,
            capture_output=True,
        )
        self.broker = self.cluster.start_process("broker", [*self.java, "kafka.Kafka", settings])
        require_condition("the broker listened", lambda: is_port_open(9092), 60)

    def start_worker(self, overrides=None):
        topics = {
            f"{name}.storage.{key}": value
            for name in ("config", "offset", "status")
            for key, value in (("topic", name), ("replication.factor", 1))
        }
        settings = self.write_properties(
            "worker.properties",
            {
                **topics,
                "bootstrap.servers": BROKER,
                "listeners": f"http://127.0.0.1:{WORKER_PORT}",
                "group.id": "workers",
                "offset.storage.partitions": 1,
                "status.storage.partitions": 1,
                "session.timeout.ms": 6000,
                "heartbeat.interval.ms": 500,
                "scheduled.rebalance.max.delay.ms": 0,
                "plugin.discovery": "service_load",
                "exactly.once.source.support": "enabled",
                "plugin.path": Path(os.environ["CHECKOUT"]) / "kafka/target/plugin",
                "key.converter": JSON_CONVERTER,
                "value.converter": JSON_CONVERTER,
                **(overrides or {}),
            },
        )
        self.worker = self.cluster.start_process("connect", [*self.java, "org.apache.kafka.connect.cli.ConnectDistributed", settings])

    def put_connector(self, overrides=None):
        """Uses the settings of kafka/README.md. An override of None removes a setting. Returns the status and the body."""
        settings = {
            "connector.class": "io.hotshard.kafka.HotshardSourceConnector",
            "hotshard.cluster.file": str(self.cluster.cluster_file),
            "hotshard.tables": "wallets",
            "hotshard.slice.count": "1",
            "tasks.max": "1",
            "topic.prefix": "shop",
            "key.converter": STRING_CONVERTER,
            "value.converter": STRING_CONVERTER,
            "producer.override.max.request.size": "33554432",
            "producer.override.compression.type": "gzip",
            "exactly.once.support": "required",
            "transaction.boundary": "connector",
            **(overrides or {}),
        }
        body = json.dumps({key: value for key, value in settings.items() if value is not None})

        def try_request():
            response = self.send_request("PUT", "/config", body)
            return response if response[0] in (200, 201, 400) else None

        return require_condition("the worker answered", try_request, 90)

    def send_request(self, method, path, body=None):
        return send_request(WORKER_PORT, method, "/connectors/shop" + path, body, {"Content-Type": "application/json"}, 30)

    def get_tasks(self):
        return json.loads(self.send_request("GET", "/status")[1]).get("tasks", [])

    def start_consumer(self, topic):
        self.cluster.start_process(topic, [*self.java, LIBRARY_DIRECTORY / "TopicPrinter.java", BROKER, topic])

    def read_records(self, topic):
        """Returns [key, value] of each record that the topic's consumer has printed."""
        return [json.loads(line[len("RECORD ") :]) for line in self.cluster.read_log(topic).split("\n")[:-1] if line.startswith("RECORD ")]
