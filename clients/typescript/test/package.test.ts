import assert from "node:assert/strict";
import { mkdir, rm, symlink, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { createTemporaryDirectory, REPOSITORY_ROOT, runProgram } from "./local-cluster.js";

const PROGRAM = `
import { HotshardClient, HotshardError, type Ticketing } from "@hotshard/client";
const client = new HotshardClient<Ticketing>({ token: "token", nodes: [{ httpUrl: "http://127.0.0.1:1" }] });
client.close();
await client.call("getWallet", { fanId: 1n }).catch((error) => console.log(error instanceof HotshardError && error.code));
`;

test("the packed archive compiles and runs in another project", async (context) => {
  const cwd = await createTemporaryDirectory();
  context.after(() => rm(cwd, { recursive: true }));
  const packageDirectory = join(cwd, "node_modules/@hotshard/client");
  const packOptions = ["--silent", "--workspace", "clients/typescript", "--pack-destination", cwd];
  const archive = (await runProgram("npm", ["pack", ...packOptions], { cwd: REPOSITORY_ROOT })).stdout.trim();
  await mkdir(packageDirectory, { recursive: true });
  await runProgram("tar", ["-xzf", archive, "-C", packageDirectory, "--strip-components=1"], { cwd });
  for (const dependency of ["lossless-json", "uuid"]) {
    await symlink(join(REPOSITORY_ROOT, "node_modules", dependency), join(cwd, "node_modules", dependency));
  }
  await writeFile(join(cwd, "main.mts"), PROGRAM);

  await runProgram(join(REPOSITORY_ROOT, "node_modules/.bin/tsc"), ["--strict", "--module", "nodenext", "main.mts"], {
    cwd,
  });
  assert.equal((await runProgram(process.execPath, ["main.mjs"], { cwd })).stdout, "CANCELLED\n");
  const generator = join(packageDirectory, "dist/generate-types.js");
  assert.match((await runProgram(process.execPath, [generator, "--help"])).stdout, /^Usage/);
});
