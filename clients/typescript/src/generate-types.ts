#!/usr/bin/env node
import { parseArgs } from "node:util";
import { HotshardClient } from "./client.js";
import { readClusterFile } from "./cluster.js";
import { getErrorMessage } from "./errors.js";
import { generateTypes, type OpenApiDocument } from "./type-generator.js";

const USAGE = `Usage: hotshard-types --cluster FILE [--name TYPE_NAME] > application.ts
Prints the types of the deployed functions. FILE defaults to the variable HOTSHARD_CLUSTER.`;

try {
  const { values } = parseArgs({
    options: {
      cluster: { type: "string" },
      name: { type: "string", default: "Application" },
      help: { type: "boolean" },
    },
  });
  const clusterFile = values.cluster ?? process.env.HOTSHARD_CLUSTER;
  if (values.help) {
    console.log(USAGE);
  } else if (clusterFile === undefined) {
    throw new TypeError(`--cluster is missing\n${USAGE}`);
  } else {
    const client = new HotshardClient(await readClusterFile(clusterFile));
    process.stdout.write(generateTypes((await client.fetchOpenApi()) as OpenApiDocument, values.name));
    client.close();
  }
} catch (error) {
  console.error(`hotshard-types: ${getErrorMessage(error)}`);
  process.exitCode = 1;
}
