#!/usr/bin/env node
// A clause has a struck "shall not". In an exported file, Ann deletes those words, and adds "He shall not keep pets." to the paragraph. The import strikes out her new "shall not", and says nothing.
// With CONTROL=1 she writes "must never".
// Promise: 67, 68, 47.
// Right result: her new sentence is live.
// Cause: tideline content/carried_formats/striking.rs `mend_striking` takes any new copy of a deleted struck phrase in the same line for that phrase moved, even amid a sentence that is all new.
import { desk, spansOf, verdict, FAULT } from "../lib/desk.mjs";
import { reimport } from "../lib/reimports.mjs";
verdict(await desk(async (ann) => {
  const { lease, said } = await reimport(ann, "The tenant ~~shall not~~ may sublet. Rent is monthly.\n\nSigned.",
    (text) => text.replace("shall not ", "").replace("monthly.", `monthly. He ${FAULT ? "shall not" : "must never"} keep pets.`));
  const struck = spansOf(lease, "strike").map(([words]) => words);
  return struck.length && !/struck|strik/.test(said) ? [`her new sentence has struck words, "${struck}", after "${said}"`] : [];
}));
