#!/usr/bin/env node
// Replace all of 1,000 with 2,000, by word, also makes 1,000,000 into 2,000,000.
// Right result: other figures stay as they are.
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { sheet } from "../lib/sheets.mjs";
verdict(await desk(async (it) => {
  const cap = `The cap is ${FAULT ? "1,000,000" : "5,000,000"} pounds.`;
  const lease = await sheet(it, [["", "The fee is 1,000 pounds."], ["", cap]]);
  const text = await lease.replaceAll("1,000", "2,000", "word");
  if (!text.startsWith("The fee is 2,000 pounds.")) throw new Error(text);
  return text.endsWith(cap) ? [] : [`another figure has changed: ${JSON.stringify(text)}`];
}));
