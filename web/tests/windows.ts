// The installer and the program for Windows, under Wine, beside a peer and a browser on Linux.
// `make test-windows` runs these, in order, on one installation.

import { execFileSync } from "node:child_process";
import { cpSync, existsSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { expect } from "@playwright/test";
import { TIDELINE } from "./support/laptop";
import { DOCUMENT, sheet, test, truth } from "./support/office";
import { lastingPort } from "./support/port";
import {
  INSTALLED,
  isListening,
  outside,
  PROFILE,
  PROGRAM,
  run,
  runQuietly,
  WindowsLaptop,
} from "./support/wine";

const PACKAGES = fileURLToPath(new URL("../../target/windows", import.meta.url));
const SHORTCUT = `${PROFILE}\\AppData\\Roaming\\Microsoft\\Windows\\Start Menu\\Programs\\Tideline.lnk`;
const AT_LOGIN = "HKCU\\Software\\Microsoft\\Windows\\CurrentVersion\\Run";
const LAUNCHER = `${INSTALLED}\\tideline-launcher.exe`;

const installer = () =>
  join(
    PACKAGES,
    readdirSync(PACKAGES).find((name) => name.endsWith(".exe"))!,
  );
const onWindows = async (home: string, ...words: string[]) =>
  JSON.parse(await run(PROGRAM, "--home", home, "--json", ...words));
const onLinux = (home: string, ...words: string[]) =>
  JSON.parse(String(execFileSync(TIDELINE, ["--home", home, "--json", ...words])));

test.describe.configure({ mode: "serial" });

test("the installer asks for no administrator, and its launcher has no terminal", async () => {
  expect(readFileSync(installer(), "latin1")).toContain(
    'requestedExecutionLevel level="asInvoker"',
  );
  expect(await runQuietly([installer(), "/S"])).toBe(0);
  expect(await run(PROGRAM, "--version")).toMatch(/^tideline \d/);
  expect(readFileSync(outside(SHORTCUT), "latin1")).toContain(LAUNCHER);
  const launcher = readFileSync(outside(LAUNCHER));
  // Its header says which subsystem it is for, and 2 is the one that makes no console.
  expect(launcher.readUInt16LE(launcher.readUInt32LE(0x3c) + 0x5c)).toBe(2);
});

test("a member joins, types in a browser, is killed, and then agrees on a removal", async ({
  office,
}) => {
  const [ann, dee] = await office.found("The port sold the pier.", { Dee: "editor" });
  const home = `${PROFILE}\\Bén’s home`;
  const { key } = await onWindows(home, "id", "--name", "Ben");
  const { ticket } = await office.ask(ann, "grant", { who: key, name: "Ben", role: "editor" });
  await onWindows(home, "join", ticket);
  const ben = await office.laptop("Ben", home, WindowsLaptop);
  await office.sync(ben, ann);

  const page = await office.open(ben);
  await page.keyboard.type(" Nobody was told.");
  await expect.poll(() => office.text(ann)).toBe("The port sold the pier. Nobody was told.");

  await ann.disconnect();
  await office.sync(ben, dee);
  await office.insert(dee, 0, "Lies. ");
  await expect(sheet(page)).toContainText("Lies. ");
  await office.ask(ann, "revoke", { who: dee.key });
  await dee.kill();

  // No other laptop has these words when Ben's is killed, and no browser has them afterwards.
  await page.keyboard.type(" Yet.");
  await expect.poll(() => office.text(ben)).toMatch(/ Yet\.$/);
  await expect(truth(page)).toHaveText(/^Saved/);
  await ben.kill();
  await page.context().close();
  await ben.up();
  expect(await office.text(ben)).toBe("Lies. The port sold the pier. Nobody was told. Yet.");

  await office.sync(ben, ann);
  for (const laptop of [ann, ben])
    await expect
      .poll(() => office.text(laptop))
      .toBe("The port sold the pier. Nobody was told. Yet.");
  // A command finds the running peer, which has the home's lock.
  const status = await onWindows(home, "status", office.dossier);
  expect(status.digest).toBe((await office.ask(ann, "status")).digest);
  expect(status.digest).toMatch(/^\w{32,}$/);
});

test("a home moves to Windows and back whole, is known for a copy, and is backed up there", async ({
  office,
}) => {
  const [there, back] = [join(office.folder, "there"), join(office.folder, "back")];
  const [home, photograph] = [`${PROFILE}\\moved`, join(office.folder, "pier.jpg")];
  const passphrase = ["--passphrase-file", join(office.folder, "passphrase")];
  const bytes = Buffer.from(Array.from({ length: 3_000_000 }, (_, at) => (at * at) % 251));
  writeFileSync(photograph, bytes);
  writeFileSync(passphrase[1], "four unrelated plain words\r\n");
  onLinux(there, "new", "harbour");
  onLinux(there, "edit", "harbour", DOCUMENT, "--at", "0", "--insert", "Written on Linux.");
  const { key } = onLinux(join(office.folder, "ben"), "id");
  onLinux(there, "grant", "harbour", key, "--role", "editor", "--name", "Ben");
  onLinux(there, "attach", "harbour", photograph);
  const before = onLinux(there, "status", "harbour");

  cpSync(there, outside(home), { recursive: true, preserveTimestamps: true });
  const moved = await onWindows(home, "status", "harbour");
  expect(moved.digest).toBe(before.digest);
  expect([before.listening, moved.listening].map(Boolean)).toEqual([false, true]);
  await onWindows(home, "fetch", "harbour", "pier.jpg", "C:\\pier.jpg");
  expect(readFileSync(outside("C:\\pier.jpg")).equals(bytes)).toBe(true);
  await onWindows(home, "attach", "harbour", "C:\\pier.jpg", "--name", "again.jpg");
  await onWindows(home, "edit", "harbour", DOCUMENT, "--at", "17", "--insert", " And on Windows.");
  const { phrase } = await onWindows(home, ...passphrase, "seal");
  await onWindows(home, ...passphrase, "backup", "to", "C:\\");

  cpSync(outside(home), back, { recursive: true, preserveTimestamps: true });
  const text = execFileSync(TIDELINE, ["--home", back, ...passphrase, "cat", "harbour", DOCUMENT]);
  expect(String(text)).toBe("Written on Linux. And on Windows.");
  onLinux(back, ...passphrase, "fetch", "harbour", "again.jpg", `${back}.jpg`);
  expect(readFileSync(`${back}.jpg`).equals(bytes)).toBe(true);

  const [restored, words] = [join(office.folder, "restored"), join(office.folder, "phrase")];
  writeFileSync(words, phrase);
  onLinux(restored, "recover", "--phrase-file", words, "--backup", outside("C:\\"));
  const digests = [restored, back].map(
    (it) => onLinux(it, ...passphrase, "status", "harbour").digest,
  );
  expect(digests[0]).toBe(digests[1]);
});

test("documents whose names Windows refuses are exported, and their changes come back", async () => {
  const [home, folder] = [`${PROFILE}\\exporter`, "C:\\exported"];
  await onWindows(home, "new", "harbour");
  for (const name of ["Who paid?", "C:story", "Smith et al./con"])
    await onWindows(home, "edit", "harbour", name, "--at", "0", "--insert", "Draft.");
  await onWindows(home, "export", "harbour", folder);
  const files = readdirSync(outside(folder), { recursive: true, encoding: "utf8" });
  expect(files.filter((it) => it.endsWith(".md")).sort()).toEqual([
    "C_story.md",
    "Smith et al._/con_.md",
    "Who paid_.md",
  ]);
  writeFileSync(outside(`${folder}\\Who paid_.md`), "Draft. The mayor did.");
  await onWindows(home, "import", "harbour", folder);
  expect(await run(PROGRAM, "--home", home, "cat", "harbour", "Who paid?")).toBe(
    "Draft. The mayor did.",
  );
});

test("a login starts a peer, the launcher opens it to nobody else, and uninstalling undoes it all", async () => {
  // This stands in for the browser.
  const seen = outside("C:\\opened");
  for (const [key, value] of [
    [".html", "page"],
    ["page\\shell\\open\\command", "C:\\windows\\system32\\cmd.exe /c echo %1>C:\\opened"],
  ])
    await run("reg", "add", `HKCR\\${key}`, "/ve", "/d", value, "/f");
  const origin = `http://127.0.0.1:${await lastingPort()}`;
  const options = ["--listen", "127.0.0.1:0", "--api", new URL(origin).host, "--no-discovery"];
  await run(PROGRAM, "autostart", "on", ...options);
  const command = /REG_SZ\s+(.*)/.exec(await run("reg", "query", AT_LOGIN))![1];
  writeFileSync(outside("C:\\login.bat"), `${command}\r\n`);
  await runQuietly(["cmd", "/c", "C:\\login.bat"]);
  await expect.poll(() => isListening(origin)).toBe(true);

  expect(await runQuietly([LAUNCHER, "launch", ...options])).toBe(0);
  await expect
    .poll(() => existsSync(seen) && readFileSync(seen, "utf8").trim())
    .toBe(`${PROFILE}\\.tideline\\editor.html`);

  // This process is none of that Windows user's, so even a good code does not let it in.
  const { code } = await onWindows(`${PROFILE}\\.tideline`, "open");
  const refusal = await fetch(`${origin}/api/enter`, {
    method: "POST",
    headers: { "content-type": "application/json", connection: "close" },
    body: JSON.stringify({ code }),
  });
  expect(await refusal.text()).toContain("does not say that you are the user who started Tideline");

  // The uninstaller goes on in a copy of itself.
  expect(await runQuietly([`${INSTALLED}\\uninstall.exe`, "/S"])).toBe(0);
  await expect.poll(() => existsSync(outside(INSTALLED))).toBe(false);
  expect([await isListening(origin), existsSync(outside(SHORTCUT))]).toEqual([false, false]);
  expect(await run("reg", "query", AT_LOGIN)).not.toContain("tideline");
  expect(existsSync(outside(`${PROFILE}\\.tideline\\key`))).toBe(true);
});
