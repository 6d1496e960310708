// Letting a browser in, without showing any secret to the other users of the machine.

import { execFileSync, spawn } from "node:child_process";
import { createHmac } from "node:crypto";
import { once } from "node:events";
import { chmodSync, existsSync, readFileSync, statSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { dirname, join } from "node:path";
import { pathToFileURL } from "node:url";
import { expect } from "@playwright/test";
import { TIDELINE } from "./support/laptop";
import { press, test, truth, visit } from "./support/office";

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
    const passing = owner.waitForResponse("**/api/enter");
    await owner.goto(pathToFileURL(path).href, { waitUntil: "commit" });
    await expect(owner.getByLabel("name")).toBeVisible();
    const token = /"token":"(\w+)"/.exec(await (await passing).text())![1];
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

test("what a page sends to whoever has its port is of no use afterwards", async ({ office }) => {
  const [ann] = await office.found("Text.");
  const page = await office.open(ann);
  const [{ challenge }, { secret }] = [await ann.ask("reentry"), await ann.ask("pass")];
  await ann.kill();

  // He refuses the token as a restarted peer would, and so is sent a proof as well.
  const [tokens, proofs] = [new Set<string>(), new Set<string>()];
  const squatter = createServer(async (request, response) => {
    const token = /Bearer (\w+)/.exec(request.headers.authorization ?? "")?.[1];
    if (token) tokens.add(token);
    for await (const body of request) proofs.add(JSON.parse(body).proof);
    const asksForChallenge = request.url === "/api/reentry" && request.method === "GET";
    response.writeHead(asksForChallenge ? 200 : 401, { "content-type": "application/json" });
    response.end(JSON.stringify({ challenge, kind: "unauthenticated", cause: "no", hint: "" }));
  }).listen(Number(new URL(ann.origin).port), "127.0.0.1");
  await expect.poll(() => proofs.size).toBeGreaterThan(0);
  squatter.close().closeAllConnections();
  await once(squatter, "close");
  await ann.up();

  expect([...tokens, ...proofs]).not.toContain(secret);
  for (const token of tokens) {
    const headers = { authorization: `Bearer ${token}`, connection: "close" };
    expect((await fetch(`${ann.origin}/api/identity`, { headers })).status).toBe(401);
  }
  const proofAt = async (host: string) =>
    createHmac("sha256", Buffer.from(secret, "hex"))
      .update(`${host} ${(await ann.ask("reentry")).challenge}`)
      .digest("hex");
  for (const proof of [...proofs, await proofAt("127.0.0.1:1")])
    await expect(ann.ask("reentry", { proof })).rejects.toThrow("not known here");
  await ann.ask("reentry", { proof: await proofAt(new URL(ann.origin).host) });
  await page.keyboard.type(" More.");
  await expect.poll(() => office.text(ann)).toBe("Text. More.");
  await expect(truth(page)).toHaveText(/^Saved/);
});

test("whoever has the port is sent no typing, and cannot say that it is saved", async ({
  office,
}) => {
  const [ann] = await office.found("Text.");
  const page = await office.open(ann);
  await ann.kill();
  await page.keyboard.type(" Private.");

  // He accepts the token and makes up a proof, and the page tries him again and again.
  let [tries, sockets] = [0, 0];
  const squatter = createServer((request, response) => {
    tries += Number(request.url === "/api/identity");
    const isAnswered = /^\/api\/(identity|proof)/.test(request.url!);
    response.writeHead(isAnswered ? 200 : 500, { "content-type": "application/json" });
    response.end(JSON.stringify({ proof: "00".repeat(32), kind: "failed", cause: "no", hint: "" }));
  }).listen(Number(new URL(ann.origin).port), "127.0.0.1");
  squatter.on("upgrade", (_, socket) => (sockets++, socket.destroy()));
  await expect.poll(() => tries).toBeGreaterThan(6);
  squatter.close().closeAllConnections();
  await once(squatter, "close");
  expect(sockets).toBe(0);
  await expect(truth(page)).not.toHaveText(/^Saved/);

  await ann.up();
  await expect.poll(() => office.text(ann)).toBe("Text. Private.");
});

test("whoever has the port is not sent what is filled in on a form", async ({ office }) => {
  const ann = await office.laptop("Ann");
  const page = await office.browse(ann);
  await ann.kill();
  const posted: string[] = [];
  await page.route("**/api/**", (route) => {
    posted.push(route.request().postData() ?? "");
    return route.fulfill({ json: {} });
  });
  await page.getByLabel("name").fill("Private");
  await page.keyboard.press("Enter");
  await expect(page.getByRole("alert")).toContainText("has not proved that it is your Tideline");
  expect(posted.join()).not.toContain("Private");
});

test("whoever has the port is not sent the words of a search", async ({ office }) => {
  const [ann] = await office.found("Text.");
  const page = await office.open(ann);
  await visit(page, "Search");
  await ann.kill();
  const asked: string[] = [];
  await page.route("**/api/**", (route) => {
    const url = route.request().url();
    asked.push(url);
    return url.includes("/api/proof") ? route.fulfill({ json: {} }) : route.abort();
  });
  await page.getByLabel("Search the dossier").fill("private");
  await expect.poll(() => asked.join()).toMatch(/\/api\/proof|private/);
  expect(asked.join()).not.toContain("private");
});
