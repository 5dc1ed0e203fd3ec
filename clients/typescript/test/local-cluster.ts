import { execFile } from "node:child_process";
import { randomInt } from "node:crypto";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import type { ClusterConfig } from "../src/index.js";

export const REPOSITORY_ROOT = join(import.meta.dirname, "../../..");
export const LAUNCHER = join(REPOSITORY_ROOT, "bin/hotshard");
export const runProgram = promisify(execFile);

const NODE_COUNT = 3;
const WAIT_TIMEOUT_MS = 60_000;

interface LocalClusterFile extends ClusterConfig {
  readonly nodes: readonly { readonly httpUrl: string; readonly pidFile: string }[];
}

/** Three server processes of `hotshard local start`. */
export class LocalCluster {
  private constructor(
    readonly directory: string,
    readonly config: LocalClusterFile,
  ) {}

  static async startCluster(): Promise<LocalCluster> {
    const directory = await createTemporaryDirectory();
    const basePort = String(await findFreePorts(2 * NODE_COUNT));
    const options = ["--directory", directory, "--base-port", basePort, "--set", "warmUpMs=0"];
    await runProgram(LAUNCHER, ["local", "start", ...options]);
    const config = JSON.parse(await readFile(join(directory, "cluster.json"), "utf8")) as LocalClusterFile;
    return new LocalCluster(directory, config);
  }

  getFilePath(): string {
    return join(this.directory, "cluster.json");
  }

  getNode(nodeId: number): LocalClusterFile["nodes"][number] {
    return this.config.nodes[nodeId] as LocalClusterFile["nodes"][number];
  }

  async findLeaderNodeId(partition: string): Promise<number> {
    const { stdout } = await runProgram(LAUNCHER, ["locate", partition, "--json", "--cluster", this.getFilePath()]);
    return (JSON.parse(stdout) as { leaderNodeId: number }).leaderNodeId;
  }

  async killNode(nodeId: number): Promise<void> {
    process.kill(Number.parseInt(await readFile(this.getNode(nodeId).pidFile, "utf8")), "SIGKILL");
  }

  /** Starts the nodes that are not running. */
  async restartNodes(): Promise<void> {
    await runProgram(LAUNCHER, ["local", "start", "--directory", this.directory]);
  }

  async stopCluster(): Promise<void> {
    await runProgram(LAUNCHER, ["local", "stop", "--directory", this.directory]);
    await rm(this.directory, { recursive: true });
  }
}

export function createTemporaryDirectory(): Promise<string> {
  return mkdtemp(join(tmpdir(), "hotshard-"));
}

/** Returns the first of portCount free loopback ports, below the ephemeral range. */
export async function findFreePorts(portCount: number): Promise<number> {
  for (;;) {
    const basePort = randomInt(10_000, 20_000);
    if (!(await reservePorts(basePort, portCount))) {
      continue;
    }
    const servers = Array.from({ length: portCount }, (_, index) =>
      createServer().listen(basePort + index, "127.0.0.1"),
    );
    const bindings = await Promise.allSettled(servers.map((server) => once(server, "listening")));
    await Promise.all(servers.map((server) => new Promise((resolve) => server.close(resolve))));
    if (bindings.every((binding) => binding.status === "fulfilled")) {
      return basePort;
    }
  }
}

/** Binds UDP sockets to the port numbers, which excludes the searches of concurrent tests until this process exits. */
async function reservePorts(basePort: number, portCount: number): Promise<boolean> {
  const sockets = Array.from({ length: portCount }, (_, index) =>
    createSocket("udp4")
      .bind(basePort + index, "127.0.0.1")
      .unref(),
  );
  const bindings = await Promise.allSettled(sockets.map((socket) => once(socket, "listening")));
  return bindings.every((binding) => binding.status === "fulfilled");
}

export async function waitUntil(description: string, condition: () => boolean | Promise<boolean>): Promise<void> {
  const deadlineMs = performance.now() + WAIT_TIMEOUT_MS;
  while (!(await condition())) {
    if (performance.now() > deadlineMs) {
      throw new Error(`timeout after ${WAIT_TIMEOUT_MS} ms while waiting until ${description}`);
    }
    await sleep(5);
  }
}
