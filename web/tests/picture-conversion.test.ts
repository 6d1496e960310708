// A picture comes in from Word only if all that was out of sight can be cut from it.

import { expect, test } from "@playwright/test";
import { fromDocx } from "../src/import/docx";
import {
  box,
  floating,
  group,
  inLine,
  photo,
  vml,
  vmlPhoto,
  withPicture,
} from "./support/drawings";
import { paragraph, run } from "./support/word";

const read = (body: string) => fromDocx(withPicture(body, new Uint8Array(8)));
const PLAIN = inLine(photo());
const PAGE_BREAK = '<w:r><w:br w:type="page"/></w:r>';
const PAGE = '<w:sectPr><w:pgSz w:w="12000" w:h="16000"/></w:sectPr>';
const textBox = (height: number) =>
  vml(
    `<v:shape style="position:absolute;width:200pt;height:${height}pt"><w:txbxContent>${paragraph(PLAIN)}</w:txbxContent></v:shape>`,
  );

const HIDDEN: Record<string, string> = {
  "under a box in its group": paragraph(inLine(group(photo() + box(50)))),
  "under another picture in its group": paragraph(
    inLine(group(photo() + photo({ effect: "<a:blur/>" }))),
  ),
  "under a box that is tied to an earlier paragraph":
    paragraph(floating(box(0))) + paragraph(PLAIN),
  "under a box in VML": paragraph(
    vml(vmlPhoto()) + vml('<v:rect style="position:absolute;z-index:3"/>'),
  ),
  "under a box in a VML group": paragraph(vml(`<v:group>${vmlPhoto()}<v:rect/></v:group>`)),
  "floating under a box": paragraph(
    floating(photo()) + floating(box(0), { height: 2, wrap: "Square" }),
  ),
  "behind highlighted text": paragraph(
    floating(photo(), { behind: 1 }) + run("   ", '<w:highlight w:val="black"/>'),
  ),
  "cut to an oval": paragraph(inLine(photo({ look: '<a:prstGeom prst="ellipse"/>' }))),
  "with soft edges": paragraph(inLine(photo({ look: "<a:effectLst><a:softEdge/></a:effectLst>" }))),
  "made transparent": paragraph(inLine(photo({ effect: '<a:alphaModFix amt="0"/>' }))),
  "made black": paragraph(inLine(photo({ effect: '<a:lum bright="-100000"/>' }))),
  "made black in VML": paragraph(vml(vmlPhoto('blacklevel="-.5"'))),
  "used as a tile": paragraph(inLine(photo({ fill: "<a:tile/>" }))),
  "switched off": paragraph(inLine('<wp:docPr hidden="1"/>' + photo())),
  "switched off in VML": paragraph(vml(vmlPhoto("", "visibility:hidden"))),
  "shrunk to a dot": paragraph(vml(vmlPhoto("", "width:1pt;height:1pt"))),
  "in a line of a fixed height": paragraph(PLAIN, '<w:spacing w:line="240" w:lineRule="exact"/>'),
  "in a smaller text box": paragraph(textBox(50)),
  "over the edge of the page": paragraph(floating(photo(), { left: 550 })) + PAGE,
};
for (const [how, body] of Object.entries(HIDDEN))
  test(`Word: a picture ${how} is left out, and reported`, async () => {
    const { pictures, cautions } = await read(body);
    expect(pictures).toEqual([]);
    expect(cautions.join()).toContain("a picture that Word may partly hide");
  });

const SHOWN: Record<string, string> = {
  "beside a box in its group": paragraph(inLine(group(photo() + box(100)))),
  "on top of a box": paragraph(inLine(group(box(0) + photo()))),
  "on the page after a box": paragraph(floating(box(0)) + PAGE_BREAK) + paragraph(PLAIN),
  "that makes way for a box": paragraph(floating(box(0), { wrap: "Square" }) + PLAIN),
  "floating beside a box":
    paragraph(floating(photo()) + floating(box(0), { left: 200, height: 2 })) + PAGE,
  "in a larger text box": paragraph(textBox(150)),
};
for (const [how, body] of Object.entries(SHOWN))
  test(`Word: a picture ${how} comes in, and the box is reported`, async () => {
    const { pictures, cautions } = await read(body);
    expect(pictures).toHaveLength(1);
    expect(cautions.join()).toMatch(/a shape|a text box/);
  });

test("Word: a floating picture comes in if the text or the margins keep a box off it", async () => {
  const hung = (content: string, height: number, side: string, down = 0) =>
    floating(content, { height, wrap: "Square" }).replace(
      /<wp:posOffset>.*<\/wp:positionH>/,
      `<wp:align>${side}</wp:align></wp:positionH><wp:positionV relativeFrom="paragraph">` +
        `<wp:posOffset>${down * 12700}</wp:posOffset></wp:positionV>`,
    );
  const [picture, text] = [hung(photo(), 1, "left"), paragraph(run("word ".repeat(600)))];
  const opposite = paragraph(picture + hung(box(0), 2, "right"));
  const bodies = [
    paragraph(picture) + text + paragraph(hung(box(0), 2, "left")),
    opposite + PAGE,
    paragraph(picture) + paragraph(hung(box(0), 2, "left")),
    paragraph(picture) + text + paragraph(hung(box(0), 2, "left", -200)),
    opposite + PAGE.replace("12000", "3000"),
  ];
  const files = await Promise.all(bodies.map(read));
  expect(files.map((it) => it.pictures.length)).toEqual([1, 1, 0, 0, 0]);
});

test("Word: each way to write a crop or a turn is read", async () => {
  const turn = 'rot="5400000" flipH="1"';
  for (const content of [
    inLine(photo({ turn, fill: '<a:srcRect r="50000"/>', effect: "<a:lum/><a:alphaModFix/>" })),
    inLine(photo({ turn, fill: '<a:srcRect r="50%"/>' })),
    inLine(photo({ turn, fill: '<a:stretch><a:fillRect r="-100000"/></a:stretch>' })),
    vml(vmlPhoto('cropright="32768f"', "rotation:90;flip:x")),
    vml(vmlPhoto('cropright=".5"', "rotation:5898240fd;flip:x")),
  ])
    expect((await read(paragraph(content))).pictures.map((it) => it.framing)).toEqual([
      { crop: [0, 0, 0.5, 0], flips: [true, false], degrees: 90, aspect: 1, widthPoints: 100 },
    ]);
});

test("Word: a file that is zipped with backslashes is read", async () => {
  const { text, pictures } = await fromDocx(
    withPicture(paragraph(run("Rent") + PLAIN), new Uint8Array(8), "\\"),
  );
  expect([text.trim(), pictures.length]).toEqual(["Rent", 1]);
});

test("Word: a picture that is too large is left out, and the words come in", async () => {
  for (const megabytes of [26, 65]) {
    const file = withPicture(paragraph(run("Rent") + PLAIN), new Uint8Array(megabytes << 20));
    const { text, pictures, cautions } = await fromDocx(file);
    expect([text, pictures, cautions]).toEqual([
      "Rent",
      [],
      ["Left out: a picture (after “Rent”)."],
    ]);
  }
});
