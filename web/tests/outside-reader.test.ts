// Word files that other programs wrote, each beside the text that LibreOffice 7.4 reads in it, as
// `soffice --headless --convert-to 'txt:Text (encoded):UTF8' FILE` gives that.

import { readdirSync, readFileSync } from "node:fs";
import { expect, test } from "@playwright/test";
import { fromDocx } from "../src/import/docx";
import { lines } from "./support/formatted";

const FOLDER = new URL("outside-reader/", import.meta.url);

/** LibreOffice's text has bullets, and its raised digits are level. */
const wordsIn = (text: string) => text.normalize("NFKC").match(/[^\s•]+/g);

for (const name of readdirSync(FOLDER).filter((it) => it.endsWith(".docx"))) {
  test(`${name} has the words and the clause numbers that another reader finds`, async () => {
    const read = await fromDocx(readFileSync(new URL(name, FOLDER)));
    const theirs = readFileSync(new URL(name.replace(/docx$/, "txt"), FOLDER), "utf8");
    expect(wordsIn(lines(read).join("\n"))).toEqual(wordsIn(theirs));
  });
}
