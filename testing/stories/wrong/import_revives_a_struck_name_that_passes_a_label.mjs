#!/usr/bin/env node
// A struck name ends the line "Coming:". In an exported file, Ann moves it to the start of the next line's list, "Absent:". The import made it live, and said nothing.
// With CONTROL=1 she leaves it there, and adds another name.
// Promise: 68, 67.
// Right result: it stays struck, or the import says that it may not.
// Cause: the label was kept and the name typed again. That is now marked.
import { desk, spansOf, verdict, FAULT } from "../lib/desk.mjs";
import { reimport } from "../lib/reimports.mjs";
verdict(await desk(async (ann) => {
  const { lease, said } = await reimport(ann, "Coming: Ann, ~~Bob Ray~~\n\nAbsent: Cy\n\nSigned.",
    (text) => FAULT ? text.replace(", Bob Ray", "").replace("Cy", "Bob Ray, Cy") : text.replace("Cy", "Dora, Cy"));
  const isStruck = spansOf(lease, "strike").some(([words]) => words.includes("Bob Ray"));
  return isStruck || /struck|strik/.test(said) ? [] : [`the struck name is live again, after "${said}"`];
}));
