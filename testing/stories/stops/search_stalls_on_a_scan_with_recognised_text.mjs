#!/usr/bin/env node
// An exhibit is a scanned bundle of 300 pages, whose words the scanner has recognised. Search used to find them in about a second.
// Now it waits 20 s at each such file before it shows a hit or reads the next, and then names it as not searched, though it has all its words.
// Promises: 55, 56.
// Right result: the hit comes within seconds.
// Cause: web/src/exhibits/reading.ts `gapIn` asks `mayBeScan` of every page before any word is given, and `getOperatorList` decodes each picture.
// CONTROL=1: the file is the same, but its pages do not paint the pictures.
// Plays alone: it measures time.
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { attach, line, pdf, picture, stream } from "../lib/papers.mjs";
const [PAGES, WIDTH, HEIGHT] = [300, 2550, 3300];
verdict(await desk(async (it) => {
  const scan = await picture(it, WIDTH, HEIGHT, [["white", 0, 0, WIDTH, HEIGHT], ["black", 250, 400, "Paid in cash."]], "image/jpeg");
  const image = stream(`/Subtype/Image/Width ${WIDTH}/Height ${HEIGHT}/ColorSpace/DeviceRGB/BitsPerComponent 8/Filter/DCTDecode`, scan);
  const numbers = Array.from({ length: PAGES }, (_, nth) => 6 + 3 * nth);
  const pages = numbers.flatMap((number, nth) => [
    `<</Type/Page/Parent 5 0 R/MediaBox[0 0 612 792]/Contents ${number + 1} 0 R/Resources<</Font<</F1<</Subtype/Type1/BaseFont/Helvetica>>>>/XObject<</I ${number + 2} 0 R>>>>>>`,
    stream("", `${FAULT ? "q 612 0 0 792 0 0 cm /I Do Q" : ""} 3 Tr ${line(nth ? "Paid in cash." : "The commission")}`),
    image,
  ]);
  const tree = `<</Type/Pages/Count ${PAGES}/Kids[${numbers.map((number) => `${number} 0 R`).join(" ")}]>>`;
  const file = pdf("", { objects: [tree, ...pages] });
  file.write("/Pages 5", file.indexOf("/Pages 2"));
  await attach(it, "bundle.pdf", file);
  await it.page.evaluate((to) => void (location.hash = to), `#/${it.dossier}/search`);
  await it.page.getByLabel("Search the dossier").fill("commission");
  return it.page.locator(".hits li").first().waitFor({ timeout: 8000 }).then(() => [], () => ["no hit after 8 s"]);
}));
