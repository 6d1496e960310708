#!/usr/bin/env node
// Search reads only the cover page of a PDF portfolio, and only the stand-in page of an XFA form. It finds nothing of what they
// hold, and names neither. A Word file with something embedded is named.
// Promises: 55, 56.
// Right result: each word is found, or its file is named as not searched in whole.
// Cause: web/src/exhibits/reading.ts:60-73 and pdf.ts:47-54 read pages, and never ask for attachments or an XFA form.
// Fails with: which is not named as unread
// Known issue: Search
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { attach, line, pdf, search, stream } from "../lib/papers.mjs";
const portfolio = (word) => pdf(line("This is a collection of letters."), {
  catalog: "/Collection<<>>/Names<</EmbeddedFiles<</Names[(one.pdf) 5 0 R]>>>>",
  objects: ["<</Type/Filespec/F(one.pdf)/UF(one.pdf)/EF<</F 6 0 R>>>>", stream("/Type/EmbeddedFile", pdf(line(word)))],
});
const form = (word) => pdf(line("This form needs another reader."), {
  catalog: "/NeedsRendering true/AcroForm<</Fields[]/XFA 5 0 R>>",
  objects: [stream("", `<xdp:xdp xmlns:xdp="http://ns.adobe.com/xdp/"><template xmlns="http://www.xfa.org/schema/xfa-template/3.3/"><subform name="f" layout="tb"><pageSet><pageArea><contentArea x="0pt" y="0pt" w="612pt" h="792pt"/><medium short="612pt" long="792pt"/></pageArea></pageSet><field name="owner" w="200pt" h="20pt"><ui><textEdit/></ui></field></subform></template><xfa:datasets xmlns:xfa="http://www.xfa.org/schema/xfa-data/1.0/"><xfa:data><f><owner>${word}</owner></f></xfa:data></xfa:datasets></xdp:xdp>`)],
});
verdict(await desk(async (d) => {
  const faults = [];
  for (const [name, word, make] of [["portfolio.pdf", "Bowsprit", portfolio], ["form.pdf", "Quillon", form]]) {
    await attach(d, name, FAULT ? make(word) : pdf(line(word)));
    const { hits, gaps } = await search(d, word);
    if (!hits.length && !gaps.some((it) => it.includes(name))) faults.push(`${word} is not found in ${name}, which is not named as unread`);
  }
  return faults;
}));
