import { readFile, stat } from "node:fs/promises";
import { resolve } from "node:path";
import { getErrorMessage } from "./errors.js";
import { isObject } from "./json.js";

const FORMAT_VERSION = 1;

/** How to reach a cluster: the part of cluster.json that this client uses. */
export interface ClusterConfig {
  readonly token: string;
  /** The cluster's certificate authority in PEM. It replaces the system's authorities. */
  readonly caCertificate?: string;
  /** Some or all of the nodes. Each forwards a call to its owner. */
  readonly nodes: readonly { readonly httpUrl: string }[];
}

/** Resolves with the URLs that a cluster file lists now, or with none. */
export type NodeSource = () => Promise<readonly string[]>;

/** A configuration whose nodes the caller has replaced has no source. */
const sourcesByNodes = new WeakMap<ClusterConfig["nodes"], NodeSource>();

/** Reads the cluster.json of `hotshard init` or `hotshard local start`, without its admin token. */
export async function readClusterFile(path: string): Promise<ClusterConfig> {
  const { cluster, identity } = await parseClusterFile(path);
  const absolutePath = resolve(path);
  // A pipe can be read only once.
  if ((await stat(path)).isFile()) {
    sourcesByNodes.set(cluster.nodes, async () => {
      const current = await parseClusterFile(absolutePath).catch(() => undefined);
      // The nodes of another cluster must not get this one's token.
      return current?.identity === identity ? current.cluster.nodes.map((node) => node.httpUrl) : [];
    });
  }
  return cluster;
}

export function findNodeSource(cluster: ClusterConfig): NodeSource | undefined {
  return sourcesByNodes.get(cluster.nodes);
}

async function parseClusterFile(path: string): Promise<{ cluster: ClusterConfig; identity: string }> {
  // Unlike readFile's own decoding, this drops a byte order mark.
  const text = new TextDecoder().decode(await readFile(path));
  try {
    const value = JSON.parse(text) as { clusterId?: unknown };
    const cluster = validateCluster(value);
    return {
      cluster,
      identity: JSON.stringify([value.clusterId ?? cluster.token, cluster.caCertificate === undefined]),
    };
  } catch (error) {
    // The parser's error quotes the input, which can be a token, so it is neither the message nor the cause.
    const detail = error instanceof SyntaxError ? "not valid JSON" : getErrorMessage(error);
    throw new TypeError(`cluster file ${path}: ${detail}`);
  }
}

export function validateCluster(value: unknown): ClusterConfig {
  const { version = FORMAT_VERSION, token, caCertificate, nodes } = isObject(value) ? value : {};
  if (version !== FORMAT_VERSION) {
    throw new TypeError(`version=${JSON.stringify(version)} is not the supported version=${FORMAT_VERSION}`);
  }
  if (typeof token !== "string" || !/^[!-~]+$/.test(token)) {
    throw new TypeError("token must be a non-empty string of printable ASCII characters");
  }
  if (caCertificate !== undefined && typeof caCertificate !== "string") {
    throw new TypeError("caCertificate must be a string");
  }
  if (!Array.isArray(nodes) || nodes.length === 0) {
    throw new TypeError("nodes must be an array of at least one node");
  }
  const protocols = caCertificate === undefined ? ["http:", "https:"] : ["https:"];
  const validNodes = nodes.map((node: unknown, index) => {
    const httpUrl = isObject(node) ? node.httpUrl : undefined;
    if (typeof httpUrl !== "string" || !URL.canParse(httpUrl) || !protocols.includes(new URL(httpUrl).protocol)) {
      throw new TypeError(`nodes[${index}].httpUrl must be a URL that starts with ${protocols.join(" or ")}`);
    }
    return { httpUrl };
  });
  return { token, caCertificate, nodes: validNodes };
}
