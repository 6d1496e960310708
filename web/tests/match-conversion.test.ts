// Where words are found in an exhibit's text.

import { expect, test } from "@playwright/test";
import { Searchable } from "../src/exhibits/matching";

const found = (parts: string[], terms: string[], isPdf = false) =>
  new Searchable(parts, isPdf).passages(terms, 10).map(({ part, text }) => `${part} ${text}`);

test("each match in a paragraph is a result, quoted as it is written", () => {
  const lines = "Œuvre: Okafor denied it.\nSmith called.\nÓkafor admitted it.";
  expect(found([lines, "OKAFOR"], ["okafor"])).toEqual(["0 Okafor", "0 Ókafor", "1 OKAFOR"]);
  expect(found([lines], ["it", "okafor"])).toHaveLength(2);
});

for (const [layout, parts, isPdf] of [
  ["numbered lines", ["11 I saw the harbour\n12 master leave."], false],
  ["numbered lines with gaps", ["11 the harbour", "12", "13 master leave."], false],
  ["every fifth line numbered", ["a\nthe harbour\n5 master\nb\nc\nd\ne\n10 f"], false],
  ["numbers on the right", ["the harbour 11\nmaster left 12"], true],
  ["times", ["11 the harbour 10:02:11\n12 master left 10:02:14"], true],
  ["a transcript's page", ["24 I saw\n25 the harbour\n\fPage 8\n1 master\n2 leave."], false],
  ["a quoted mail", ["> > the harbour\n> > master"], false],
  [
    "heads and feet",
    ["Doe v Roe\nthe harbour\nDOE-0001\n- 1 -", "Doe v Roe\nmaster\nDOE-0002\n- 2 -"],
    true,
  ],
] as const)
  test(`a phrase runs past ${layout}`, () => {
    expect(found([...parts], ["harbour master"], isPdf)).toEqual([
      expect.stringMatching(/^0 harbour .* master$/),
    ]);
  });

test("a figure that begins a line is part of its sentence", () => {
  const lines = ["They will pay\n400 pounds by\n12 March."];
  expect([found(lines, ["pay pounds"]), found(lines, ["pay 400 pounds"])]).toEqual([
    [],
    ["0 pay 400 pounds"],
  ]);
});
