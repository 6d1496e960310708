#!/usr/bin/env node
// Ben deletes 900 under Paid, and types it under Owed. What changed shows 900 as unchanged, with a blank added before it and one deleted after it. Compare is built alike.
// Promise: 54 (every change, in whole words), 63.
// Right result: 900 is shown as deleted and as added, or the change of column is named.
// Cause: tideline editor/redline.rs `changes` prefers the respelt difference whenever it is shorter, and two tabs are shorter than the figure twice.
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { ask, colleague, markRead } from "../lib/albums.mjs";
import { sheet } from "../lib/sheets.mjs";
const HEAD = "Item\tPaid\tOwed", at = `${HEAD}\nRent\t`.length;
verdict(await desk(async (ann) => {
  await sheet(ann, [["row", HEAD], ["row", "Rent\t900\t"]]);
  const ben = await colleague(ann), edit = (...words) => ben.peer.cli("edit", ann.dossier, "lease", ...words);
  await markRead(ann);
  edit("--at", `${at}`, "--delete", "3");
  edit("--at", `${at + 1}`, "--insert", FAULT ? "900" : "950");
  ben.sync();
  if (!(await ask(ann, "texts/lease")).text.includes("Rent\t\t9")) throw new Error("the figure has not moved");
  await ann.page.getByRole("link", { name: "What changed" }).click();
  const shown = await ann.page.locator(".excerpt").first().textContent(), marked = await ann.page.locator(".excerpt :is(ins, del)").allTextContents();
  return marked.join("").includes("900") || /column/.test(shown) ? [] : [`only blanks are marked: ${JSON.stringify(marked)}`];
}));
