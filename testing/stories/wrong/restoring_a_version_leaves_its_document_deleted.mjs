#!/usr/bin/env node
// A document of the version "As filed" is deleted later. Restoring that version of it is refused with "it reads so already", and it stays deleted.
// Promise: 63.
// Right result: it is listed again, or the refusal says that it is deleted.
// Cause: tideline editor/versions.rs `Versioning::plan` restores text, formats and pictures, and never asks whether the document is listed.
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { ask, replace } from "../lib/albums.mjs";
verdict(await desk(async (ann) => {
  const { first: document } = ann, { op: version } = await ask(ann, "versions", { name: "As filed" });
  if (FAULT) await ask(ann, "filing", { delete: { document } });
  else replace(ann, "First", "Second");
  const said = await ask(ann, "versions", { restore: { document, version } }).then(() => "", ({ message }) => message.replace(/^\S+/, ""));
  return (await ask(ann, "documents")).length || /deleted/.test(said) ? [] : [`it is still deleted, and she is told${said}`];
}));
