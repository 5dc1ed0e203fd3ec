import { spawn, type ChildProcess, type ChildProcessWithoutNullStreams } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { mkdir, readFile, rm, writeFile } from "node:fs/promises";
import type { IncomingMessage } from "node:http";
import https from "node:https";
import { delimiter, join } from "node:path";
import { text } from "node:stream/consumers";
import { createRequestId, type ClusterConfig } from "../../../../clients/typescript/src/index.js";
import {
  createTemporaryDirectory,
  findFreePorts,
  REPOSITORY_ROOT,
  runProgram,
  waitUntil,
} from "../../../../clients/typescript/test/local-cluster.js";

export const NODE_IDS = [0, 1, 2];
export const DESCRIPTOR_LIMIT = 512;

export interface Response {
  readonly statusCode: number | undefined;
  readonly body: string;
}

/** Unpacks the release archive into a new directory. */
export async function installRelease(): Promise<string> {
  const directory = await createTemporaryDirectory();
  await runProgram("tar", ["-xzf", join(REPOSITORY_ROOT, "distribution/target/hotshard.tar.gz"), "-C", directory]);
  return directory;
}

export function findProgram(name: string): string | undefined {
  return (process.env.PATH ?? "")
    .split(delimiter)
    .map((directory) => join(directory, name))
    .find(existsSync);
}

/**
 * Three nodes of the installed release, with TLS. As in a hardened container, each has a read-only configuration, no
 * temporary directory and few file descriptors.
 */
export class ReleaseCluster {
  /** The output of all nodes and Java clients. */
  log = "";
  readonly #processes = new Map<number, ChildProcess>();

  private constructor(
    readonly directory: string,
    readonly config: ClusterConfig,
    private readonly createArguments: (nodeId: number) => string,
  ) {}

  /** Starts no node. createArguments returns the arguments of bin/hotshard that run a node. */
  static async initializeCluster(
    initOptions: string[],
    createArguments: (nodeId: number) => string,
  ): Promise<ReleaseCluster> {
    const directory = await installRelease();
    const basePort = await findFreePorts(2 * NODE_IDS.length);
    const hosts = NODE_IDS.map((nodeId) => `localhost:${basePort + 2 * nodeId}`).join();
    const options = ["--directory", "prod", "--hosts", hosts, "--transport", "tls", "--set", "warmUpMs=0"];
    await runProgram("bin/hotshard", ["init", ...options, "--set", "eventLoopCount=2", ...initOptions], {
      cwd: directory,
    });
    const config = JSON.parse(await readFile(join(directory, "prod/client.json"), "utf8")) as ClusterConfig;
    return new ReleaseCluster(directory, config, createArguments);
  }

  static async startCluster(): Promise<ReleaseCluster> {
    const cluster = await ReleaseCluster.initializeCluster([], (nodeId) => `server --config prod/node-${nodeId}`);
    const { directory } = cluster;
    for (const nodeId of NODE_IDS) {
      await mkdir(join(directory, `prod/node-${nodeId}/data`));
      await runProgram("chmod", ["a-w", join(directory, `prod/node-${nodeId}`)]);
    }
    await cluster.startStoppedNodes().catch(async (error: unknown) => {
      await cluster.stopCluster();
      throw new Error(cluster.log, { cause: error });
    });
    return cluster;
  }

  getUrl(nodeId: number): string {
    return this.config.nodes[nodeId]?.httpUrl ?? "";
  }

  /** Rejects if the command exits with another code than 0. */
  async runCommand(...commandArguments: string[]): Promise<string> {
    const allArguments = [...commandArguments, "--cluster", "prod/cluster.json"];
    return (await runProgram("bin/hotshard", allArguments, { cwd: this.directory })).stdout;
  }

  async findLeaderNodeId(partition: string): Promise<number> {
    return (JSON.parse(await this.runCommand("locate", partition, "--json")) as { leaderNodeId: number }).leaderNodeId;
  }

  /** Runs statements in a process with the release's jars, where `client` is connected to this cluster. */
  async startJavaClient(statements: string, jvmOptions = ""): Promise<ChildProcessWithoutNullStreams> {
    const source = `
      import io.hotshard.client.*;
      import io.hotshard.ticketing.*;
      void main() throws Exception {
        try (var client = HotshardClient.connect(ClusterFile.readFile(Path.of("prod/client.json")))) { ${statements} }
      }`;
    await writeFile(join(this.directory, "Client.java"), source);
    const command = `exec "$(scripts/find-jdk)/bin/java" -cp "lib/*" ${jvmOptions} Client.java`;
    const client = spawn("bash", ["-c", command], { cwd: this.directory });
    client.stderr.on("data", (chunk: Buffer) => (this.log += chunk.toString()));
    return client;
  }

  /** Sends one request without a retry: a POST if it has a body. */
  async sendRequest(
    nodeId: number,
    path: string,
    body?: object,
    { requestId = createRequestId(), agent }: { requestId?: string; agent?: https.Agent } = {},
  ): Promise<Response> {
    const request = https.request(this.getUrl(nodeId) + path, {
      method: body === undefined ? "GET" : "POST",
      headers: { authorization: `Bearer ${this.config.token}`, "idempotency-key": requestId },
      ca: this.config.caCertificate,
      agent: agent ?? false,
    });
    const [response] = (await once(request.end(JSON.stringify(body)), "response")) as [IncomingMessage];
    return { statusCode: response.statusCode, body: await text(response) };
  }

  async waitForResponse(nodeId: number, path: string, statusCode: number, expectedText: string): Promise<void> {
    await waitUntil(`${path} of node ${nodeId} is ${statusCode} ${expectedText}`, async () => {
      const response = await this.sendRequest(nodeId, path).catch(() => undefined);
      return response?.statusCode === statusCode && response.body.includes(expectedText);
    });
  }

  /** Resolves once the cluster is healthy. */
  async startStoppedNodes(): Promise<void> {
    NODE_IDS.filter((nodeId) => !this.#processes.has(nodeId)).forEach((nodeId) => this.startNode(nodeId));
    for (const nodeId of NODE_IDS) {
      await this.waitForResponse(nodeId, "/health", 200, "HEALTHY");
    }
  }

  signalNode(nodeId: number, signal: NodeJS.Signals): void {
    this.#processes.get(nodeId)?.kill(signal);
  }

  async stopNode(nodeId: number, signal: NodeJS.Signals): Promise<void> {
    this.signalNode(nodeId, signal);
    await waitUntil(`node ${nodeId} has exited`, () => !this.#processes.has(nodeId));
  }

  async stopCluster(): Promise<void> {
    await Promise.all([...this.#processes.keys()].map((nodeId) => this.stopNode(nodeId, "SIGKILL")));
    await runProgram("chmod", ["-R", "u+w", this.directory]);
    await rm(this.directory, { recursive: true });
  }

  startNode(nodeId: number): void {
    // Root would ignore the configuration's mode.
    const restriction = process.getuid?.() === 0 ? "setpriv --bounding-set=-dac_override --inh-caps=-dac_override" : "";
    const command = `ulimit -n ${DESCRIPTOR_LIMIT}; exec ${restriction} bin/hotshard ${this.createArguments(nodeId)}`;
    const jvmOptions = "-Djava.io.tmpdir=/dev/null/tmp -XX:TieredStopAtLevel=1 -XX:-AlwaysPreTouch";
    const child = spawn("bash", ["-c", command], {
      cwd: this.directory,
      env: { ...process.env, HOTSHARD_SERVER_OPTS: jvmOptions },
    });
    child.stderr.on("data", (chunk: Buffer) => (this.log += chunk.toString()));
    child.on("exit", () => this.#processes.delete(nodeId));
    this.#processes.set(nodeId, child);
  }
}
