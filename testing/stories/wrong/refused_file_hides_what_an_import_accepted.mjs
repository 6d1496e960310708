#!/usr/bin/env node
// Two files are imported together. The second has a name that a document has already, but for how its accent is composed, as on a Mac. The dialog shows only that refusal. The first, a Word file, has been saved all the same, with its tracked "not" accepted, and nothing says either.
// Promise: 57.
// Right result: nothing is saved, or the tracked change waits as a suggestion and she is told of it.
// Cause: web/src/screens/Filing.tsx `bringIn` saves the files one by one, and shows the cautions only after the last. `freeName` compares names exactly, where the peer does not.
import { desk, docx, para, run, sleep, verdict, FAULT } from "../lib/desk.mjs";
import { ask } from "../lib/albums.mjs";
import { notices } from "../lib/papers.mjs";
const file = (name, content) => ({ name, mimeType: "application/octet-stream", buffer: Buffer.from(content) });
const LEASE = docx(para(`${run("The landlord shall ")}<w:ins w:id="1" w:author="Ben">${run("not ")}</w:ins>${run("repair.")}`));
verdict(await desk(async (ann) => {
  const { page } = ann, dialog = page.getByRole("dialog");
  await ask(ann, "filing", { make: { name: "M\u00fcller", text: "Notes." } });
  await page.getByRole("link", { name: "M\u00fcller" }).waitFor();
  await page.getByRole("button", { name: "Import", exact: true }).click();
  await dialog.locator("input[type=file]").setInputFiles([file("lease.docx", LEASE), file(FAULT ? "Mu\u0308ller.txt" : "M\u00fcller.txt", "More notes.")]);
  await dialog.getByRole("button", { name: "Import", exact: true }).click();
  const said = async () => (await dialog.getByRole("alert").allTextContents()).join("") + (await notices(page));
  for (let tries = 0; !(await said()); tries++, await sleep(100)) if (tries > 300) throw new Error("the import never ended");
  await sleep(500);
  const lease = (await ask(ann, "documents")).find(({ name }) => name === "lease");
  if (!lease) return [];
  const waiting = (await ask(ann, "suggestions")).listed.map(({ document, at, insert }) => `${document} ${at} ${insert}`).join();
  const isTold = /lease\.docx”: 1 suggestion /.test(await said());
  return isTold && waiting === `${lease.id} ${"The landlord shall ".length} not ` ? [] : [`the lease is saved with these changes waiting: "${waiting}", and she is told only: ${await said()}`];
}));
