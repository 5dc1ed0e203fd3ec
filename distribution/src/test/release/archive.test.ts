import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { readdir, readFile, rm } from "node:fs/promises";
import { dirname, join } from "node:path";
import { after, before, describe, test } from "node:test";
import { runProgram } from "../../../../clients/typescript/test/local-cluster.js";
import { findProgram, installRelease } from "./release-cluster.js";

describe("the release archive", () => {
  let directory: string;
  let paths: string[];

  before(async () => {
    directory = await installRelease();
    paths = await readdir(directory, { recursive: true });
  });

  after(() => rm(directory, { recursive: true }));

  test("has the target of every link", async () => {
    const targets: string[] = [];
    for (const path of paths.filter((name) => name.endsWith(".md"))) {
      const links = (await readFile(join(directory, path), "utf8")).matchAll(/\]\((?!https?:)([^)#]+)/g);
      targets.push(...[...links].map((link) => join(dirname(path), link[1] ?? "")));
    }
    assert.ok(targets.includes("CHANGELOG.md"));
    assert.deepEqual(
      targets.filter((target) => !existsSync(join(directory, target))),
      [],
    );
  });

  test("has the artifacts that applications use, with sources and Javadoc", () => {
    for (const name of ["api", "client", "testkit", "ticketing"]) {
      const suffixes = paths.flatMap(
        (path) => new RegExp(`^maven/.*/hotshard-${name}-[^a-z]+(?<![-.])(.*)`).exec(path)?.[1] ?? [],
      );
      assert.deepEqual(suffixes.sort(), ["-javadoc.jar", "-sources.jar", ".jar", ".pom"], name);
    }
  });

  test("has a unit that never stops restarting a failed node", async () => {
    const unit = await readFile(join(directory, "systemd/hotshard.service"), "utf8");
    assert.match(unit, /^\[Unit\]\n[^[]*^StartLimitIntervalSec=0$/m);
  });

  test("has alert rules that fire for faults only", { skip: !findProgram("promtool") }, async () => {
    await runProgram("promtool", ["check", "rules", join(directory, "prometheus/alerts.yml")]);
    const { stdout } = await runProgram("promtool", ["test", "rules", join(import.meta.dirname, "alerts.test.yml")]);
    assert.match(stdout, /SUCCESS/);
  });
});
