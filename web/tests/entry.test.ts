// Letting a browser in, without showing any secret to the other users of the machine.

import { execFileSync, spawn } from "node:child_process";
import { chmodSync, existsSync, readFileSync, statSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { pathToFileURL } from "node:url";
import { expect } from "@playwright/test";
import { TIDELINE } from "./support/laptop";
import { press, test } from "./support/office";

test("the browser is started with only the path of a private page, which lets it in once", async ({
  office,
  browser,
}) => {
  test.skip(process.platform !== "linux", "it stands in for xdg-open");
  const [opener, seen] = [join(office.folder, "xdg-open"), join(office.folder, "arguments")];
  writeFileSync(opener, `#!/bin/sh\nprintf %s "$*" > ${seen}.new; mv ${seen}.new ${seen}\n`);
  chmodSync(opener, 0o755);
  // Only at a terminal does `up` start a browser, and `script` gives it one.
  const up = `exec ${TIDELINE} --home ${office.folder}/ann up --listen 127.0.0.1:0 --api 127.0.0.1:0 --manual --no-discovery`;
  const env = { ...process.env, PATH: `${office.folder}:${process.env.PATH}` };
  const terminal = spawn("script", ["-qec", up, "/dev/null"], {
    env,
    stdio: ["pipe", "ignore", "inherit"],
  });
  try {
    await expect.poll(() => existsSync(seen)).toBe(true);
    const path = readFileSync(seen, "utf8");
    expect(path).toBe(join(office.folder, "ann", "editor.html"));
    for (const it of [path, dirname(path)]) expect(statSync(it).mode & 0o077).toBe(0);

    const [owner, latecomer] = [await browser.newPage(), await browser.newPage()];
    const history: string[] = [];
    owner.on("framenavigated", (frame) => history.push(frame.url()));
    await owner.goto(pathToFileURL(path).href, { waitUntil: "commit" });
    await expect(owner.getByLabel("name")).toBeVisible();
    const token = await owner.evaluate(() => localStorage.getItem("token")!);
    expect([...history, readFileSync(path, "utf8")].join()).not.toContain(token);

    await latecomer.goto(history.find((address) => address.includes("#code="))!);
    await expect(latecomer.getByRole("heading", { name: "Let this browser in" })).toBeVisible();
    await Promise.all([owner.close(), latecomer.close()]);
  } finally {
    terminal.stdin.end("\x03");
    await new Promise((ended) => terminal.on("exit", ended));
  }
});

test("a browser that cannot read that page is let in by typing a code", async ({
  office,
  page,
}) => {
  const [ann] = await office.found("Text.");
  const entry = JSON.parse(String(execFileSync(TIDELINE, ["--home", ann.home, "--json", "open"])));
  await page.goto(entry.editor);
  await page.getByLabel("Code").fill("0".repeat(entry.code.length));
  await press(page, "Enter");
  await expect(page.getByRole("alert")).toContainText("That code is wrong");
  await page.getByLabel("Code").fill(entry.code);
  await press(page, "Enter");
  await expect(page.locator(".cards a")).toContainText("The harbour sale");
});
