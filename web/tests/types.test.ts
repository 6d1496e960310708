import { spawnSync } from "node:child_process";
import { expect, test } from "@playwright/test";

test("the generated types match the API's description", () => {
  const { status, stderr } = spawnSync("npm", ["run", "types", "--", "--check"], {
    cwd: new URL("..", import.meta.url),
    encoding: "utf8",
  });
  expect(status, `Run \`make types\`.\n${stderr}`).toBe(0);
});
