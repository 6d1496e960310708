#!/usr/bin/env node
// The other side replaces a picture, with tracking on. The import says that nothing came in.
// Right result: their change shows, as a suggestion, a comment or a notice.
import { writeFileSync } from "node:fs";
import { desk, FAULT, verdict } from "../lib/desk.mjs";
import { contract, LEASE } from "../lib/returns.mjs";
verdict(await desk(async (it) => {
  const { page, peer, place } = it;
  const draw = (colour) => {
    const canvas = Object.assign(document.createElement("canvas"), { width: 60, height: 60 });
    Object.assign(canvas.getContext("2d"), { fillStyle: colour }).fillRect(0, 0, 60, 60);
    return canvas.toDataURL().split(",")[1];
  };
  const picture = async (colour) => Buffer.from(await page.evaluate(draw, colour), "base64");
  writeFileSync(`${place}/plan.png`, await picture("red"));
  peer.cli("attach", "case", `${place}/plan.png`);
  const [{ id }] = JSON.parse(peer.cli("--json", "exhibits", "case")).exhibits;
  const lease = await contract(it, [LEASE[0], [`picture ${id}`, "The premises"], LEASE[3]]);
  const copy = await lease.send("Export for Word");
  copy.parts["word/media/theirs.png"] = await picture("blue");
  const relation = '<Relationship Id="rId77" Type="http://schemas.openxmlformats.org/officeDocument/2006/relationships/image" Target="media/theirs.png"/>';
  copy.change("</Relationships>", `${relation}$&`, "word/_rels/document.xml.rels");
  copy.change(/<w:r><w:drawing>.*<\/w:drawing><\/w:r>/, (ours) => {
    const theirs = `<w:ins w:id="78" w:author="Cy">${ours.replace(/r:embed="[^"]*"/, 'r:embed="rId77"')}</w:ins>`;
    return FAULT ? `<w:del w:id="77" w:author="Cy">${ours}</w:del>${theirs}` : `${ours}</w:p><w:p>${theirs}`;
  });
  const said = await lease.receive(copy);
  return said.endsWith("0 suggestions and 0 comments came in.") ? [`their change is nowhere, and the editor says: ${said}`] : [];
}));
