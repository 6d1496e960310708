#!/usr/bin/env node
// Ann deletes a photograph's exhibit, so that the document no longer shows it. Comparing the versions says "This document reads the same in both".
// With CONTROL=1 she deletes the picture's line instead.
// Right result: it says that the picture has gone.
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { addPicture, ask, replace } from "../lib/albums.mjs";
verdict(await desk(async (ann) => {
  await addPicture(ann, 0);
  const { operations: from } = await ask(ann, "positions/1000000000");
  if (FAULT) ann.peer.cli("exhibits", ann.dossier, "--delete", (await ask(ann, "exhibits")).exhibits[0].id);
  else replace(ann, "\n", "");
  const { operations: to } = await ask(ann, "positions/1000000000");
  const fates = async (one, other) =>
    (await ask(ann, `history/${ann.first}/${one}/${other}`)).hunks.flat().filter((it) => it.picture).map((it) => it.fate).join();
  if ((await fates(from, to)) !== "removed") return ["the comparison has no word of the picture that has gone"];
  return !FAULT || (await fates(to, from)) === "added" ? [] : ["nor of one that is back"];
}, "The roof fell in.\nThe wall stood."));
