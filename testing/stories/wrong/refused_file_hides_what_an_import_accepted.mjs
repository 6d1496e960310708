#!/usr/bin/env node
// Two files are imported together. The second has a name that a document has already, but for how its accent is composed, as on a Mac. The dialog shows only that refusal. The first, a Word file, has been saved all the same, with its tracked "not" accepted, and nothing says either.
// Promise: 57.
// Right result: nothing is saved, or she is told of the tracked changes.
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
  const isSaved = (await ask(ann, "documents")).some(({ name }) => name === "lease");
  return isSaved && !/tracked/.test(await said()) ? [`the lease is saved with its tracked change accepted, and she is told only: ${await said()}`] : [];
}));
