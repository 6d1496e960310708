#!/usr/bin/env node
// Search reads what a file stores in place of what it shows, misses the words, and names no file:
// a saved web page that has a comment first is read as its source; a name with a guide to pronunciation in a Word file
// has the guide between its letters; and a list in a PDF form gives its code, and not the choice that is shown.
// Promises: 55, 56.
// Right result: each is found.
// Cause: web/src/exhibits/parser.ts:37 (a page must begin with its tag), :71-76 (w:rt is read in line), and pdf.ts:52 (fieldValue).
// Fails with: paid nine crowns
// Known issue: Search
import { desk, docx, para, run, verdict, FAULT } from "../lib/desk.mjs";
import { attach, line, pdf, search } from "../lib/papers.mjs";
const guided = (letter, sound) => (FAULT ? `<w:r><w:ruby><w:rubyPr/><w:rt>${run(sound)}</w:rt><w:rubyBase>${run(letter)}</w:rubyBase></w:ruby></w:r>` : run(letter));
const code = FAULT ? "591" : "Panama";
const FILES = [
  ["page.html", `${FAULT ? "<!-- saved from url=(0020)https://example.org/ -->\n" : ""}<html><body><p>He paid <b>nine</b> crowns.</p></body></html>`, '"paid nine crowns"'],
  ["letter.docx", docx(para(guided("山", "やま") + guided("田", "だ"))), "山田"],
  ["form.pdf", pdf(line("Country"), { page: "/Annots[5 0 R]", catalog: "/AcroForm<</Fields[5 0 R]/NeedAppearances true>>", objects: [`<</Type/Annot/Subtype/Widget/FT/Ch/Ff 131072/T(c)/V(${code})/Opt[[(${code})(Panama)][(356)(Malta)]]/F 4/Rect[60 600 300 630]>>`] }), "Panama"],
];
verdict(await desk(async (d) => {
  const faults = [];
  for (const [name, bytes, words] of FILES) {
    await attach(d, name, bytes);
    if (!(await search(d, words)).hits.length) faults.push(`${words} is not found in ${name}`);
  }
  return faults;
}));
