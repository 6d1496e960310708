#!/usr/bin/env node
// A text file has its reference number on the first line, above From and To. Search does not find that number, and reports no gap.
// With CONTROL=1 the line begins with "No.".
// Promises: 55, 56.
// Right result: the number is found.
// Cause: web/src/exhibits/reading.ts `BEFORE_MAIL` takes any number there for the length that Apple Mail notes.
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { attach, search } from "../lib/papers.mjs";
verdict(await desk(async (ann) => {
  await attach(ann, "memo.txt", `${FAULT ? "" : "No. "}48213\nFrom: Director\nTo: Staff\nDate: 3 May\nSubject: Closure\n\nThe plant closes.`);
  const { hits, gaps } = await search(ann, "48213");
  return hits.length || gaps.length ? [] : ["the number is not found"];
}));
