#!/usr/bin/env node
// Ann presses End and then Enter on the line where Ben is typing. What he typed between the two keys follows her new clause, unmarked.
// Right result: his words stay in his line.
import { verdict, FAULT } from "../lib/desk.mjs";
import { pair } from "../lib/pair.mjs";
verdict(await pair(async ({ ann, ben, text, marks }) => {
  const typeOn = (words) => ben.insertBefore("\nThe tenant", words);
  await typeOn(" It is");
  await ann.before("The rent");
  await ann.press("End");
  await typeOn(" not refundable.");
  if (!FAULT) await ann.press("End");
  await ann.press("Enter");
  await ann.type("The fee is");
  return text().includes("It is not refundable.\n") || (await marks()) ? [] : [`the rest of Ben's sentence follows Ann's clause, unmarked: ${JSON.stringify(text())}`];
}));
