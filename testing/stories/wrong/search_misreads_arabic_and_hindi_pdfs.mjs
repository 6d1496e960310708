#!/usr/bin/env node
// In a PDF that Chromium has printed, Search reads Arabic backwards, and has NULs for joined Hindi and Thai letters.
// Their words are not found, and no file is named. Poppler finds each word.
// Promises: 55, 56.
// Right result: each word is found. Where the letters are only in the file's ActualText (Hindi, Thai), naming the file will do.
// Cause: web/src/exhibits/pdf.ts:50 joins the pieces in the order of painting, whatever their direction, and pdf.js ignores
// ActualText. reading.ts:67 does not count characters that could not be told.
// Fails with: is not found in
// Known issue: Search
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { attach, search, wordsOn } from "../lib/papers.mjs";
const CASES = FAULT
  ? [["arabic", "تم توقيع عقد الإيجار في المدينة", "توقيع"], ["hindi", "किराया अनुबंध", "किराया"], ["thai", "สัญญาเช่าที่ดิน", "ที่ดิน"]]
  : [["hebrew", "חוזה השכירות נחתם בחיפה", "השכירות"]];
verdict(await desk(async (d) => {
  const [faults, sheet] = [[], await d.browser.newPage()];
  for (const [name, text, word] of CASES) {
    await sheet.setContent(`<p dir="auto" style="font-family:Noto Naskh Arabic">${text}</p>`);
    await attach(d, `${name}.pdf`, await sheet.pdf());
    if (!wordsOn(`${d.place}/${name}.pdf`, "-q").includes(word)) throw new Error(`poppler does not find ${word} either`);
    const { hits, gaps } = await search(d, word), isNamed = gaps.some((it) => it.includes(name));
    if (!hits.length && (name === "arabic" || !isNamed)) faults.push(`${word} is not found in ${name}.pdf, which is ${isNamed ? "" : "not "}named as unread`);
  }
  return faults;
}));
