#!/usr/bin/env node
// `export` writes a picture with no caption as a blank line, and does not say so. Closing up two blank lines in the file, as Markdown formatters do, makes `import` delete the picture in silence.
// Promises: 59, 67, 68.
// Right result: the picture stays, or `import` names it.
// Cause: tideline content/documents/ merges characters alone, and the picture is the style of a line feed.
import { spawnSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { desk, verdict, BIN, FAULT } from "../lib/desk.mjs";
import { addPicture, hasPicture } from "../lib/albums.mjs";
verdict(await desk(async (ann) => {
  const folder = `${ann.place}/out`, file = `${folder}/first.md`;
  await addPicture(ann, 2);
  ann.peer.cli("export", ann.dossier, folder);
  const text = readFileSync(file, "utf8").replace("stood", "held");
  writeFileSync(file, FAULT ? text.replace(/\n{3,}/, "\n\n") : text);
  const { stdout, stderr } = spawnSync(BIN, ["--home", ann.peer.home, "import", ann.dossier, folder], { encoding: "utf8" });
  const isRight = (await hasPicture(ann)) || /picture/.test(stdout + stderr);
  return isRight ? [] : [`the import has deleted the picture, and said: ${stdout}${stderr}`];
}, "The roof fell in.\n\n\n\nThe wall stood."));
