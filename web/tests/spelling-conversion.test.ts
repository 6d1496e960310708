// Search and Find take the same spellings for the same. The peer's own test reads this list too.

import { SearchQuery } from "@codemirror/search";
import { EditorState } from "@codemirror/state";
import { expect, test } from "@playwright/test";
import { PlainQuery } from "../src/editor/plain-query";
import spellings from "./spellings.json" with { type: "json" };

const find = (doc: string, search: string): { precise: boolean }[] => [
  ...new PlainQuery(new SearchQuery({ search })).getCursor(EditorState.create({ doc })),
];

test("Find takes each spelling as Search does", () => {
  for (const [written, typed, isFound] of spellings as [string, string, boolean][])
    expect(find(written, typed).length > 0, typed).toBe(isFound);
});

test("another spelling, or words with a footnote among them, are found and never replaced", () => {
  const found = find("Die Masse ist, die Maße ist, die Masse† ist", "masse ist");
  expect(found.map((it) => it.precise)).toEqual([true, false, false]);
});
