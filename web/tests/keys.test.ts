// Every editing key changes what is selected and no more, and can be taken back whole. No browser is needed.

import { deepStrictEqual as same, ok } from "node:assert";
import { expect, test } from "@playwright/test";
import { formattingOf, numbering, styleOf } from "../src/editor/state";
import { dice } from "./support/dice";
import { Typewriter } from "./support/typewriter";

/** Each `_` becomes a letter that is nowhere else, and so can be followed. All the clauses make one list. */
const CONTRACT = [
  "heading 1: __",
  "number 0 17: __ ~__~ __",
  "indent 1: __ __",
  "number 1: __",
  "number 1: ~__~",
  "number 0: __",
  "heading 2: __",
  "number 0 +: __ __",
  "number 0: __",
  "row: __|__|__",
  "row: __ ||~__~",
  "row: __|__|__",
  "__ __",
  "picture ab: __",
  "quote: __",
  "number 0 +: __ ~__~",
  "note a: __ __",
  "note a: __",
  "note b: ~__~",
];
const DELETIONS = ["Backspace", "Delete", "Mod-Backspace", "Mod-Delete"];
const MOVES = ["Alt-ArrowUp", "Alt-ArrowDown", "Tab", "Shift-Tab", "Mod-Alt-f"];
const PASTES = [
  ["_~_~"],
  ["__", "~_~_"],
  ["__", ""],
  ["number 0: __", ""],
  ["heading 3: __", "__"],
];
const ROUNDS = 4000;

type Roll = ReturnType<typeof dice>;

function freshLetters(): (text: string) => string {
  let next = 0x4e00;
  return (text) => text.replace(/_/g, () => String.fromCharCode(next++));
}

/** For each letter, where it is and what must stay true of it. */
function letters({ state, text }: Typewriter) {
  const found = Array.from(text.matchAll(/\p{Lo}/gu), ({ 0: letter, index: at }) => {
    const line = state.doc.lineAt(at);
    const style = styleOf(state, line);
    const cell = [text.slice(line.from, at), line.text]
      .map((it) => it.split("\t").length)
      .join(" of ");
    const part = style.kind === "row" ? cell : style.kind === "note" ? style.label : "body";
    return [letter, { at, part, isStruck: !!formattingOf(state).at("strike", at + 1) }] as const;
  });
  return new Map(found);
}

/** Half of all places are at an end of a line. */
function somewhere({ state: { doc } }: Typewriter, roll: Roll, near = roll(doc.lines)): number {
  const { from, to, length } = doc.line(Math.min(doc.lines, near + 1));
  return [from, to][roll(4)] ?? from + roll(length + 1);
}

/** Makes one edit, and checks what it has done to each letter. */
function editAtRandom(
  ann: Typewriter,
  roll: Roll,
  fresh: (text: string) => string,
  log: unknown[],
) {
  const anchor = somewhere(ann, roll);
  const head = roll(2)
    ? anchor
    : somewhere(ann, roll, ann.state.doc.lineAt(anchor).number - 1 + roll(4));
  const { from, to } = ann.do({ selection: { anchor, head } }).state.selection.main;
  const { text } = ann;
  const [before, kind, target] = [letters(ann), roll(8), somewhere(ann, roll)];
  const [key, lines] = [
    [DELETIONS, MOVES, MOVES][kind]?.at(roll(5) - 1) ?? "Enter",
    PASTES[roll(5)].map(fresh),
  ];
  const isDragged = kind === 7 && from < to && (target < from || target > to);
  log.push(ann.lines, { from, selected: ann.text.slice(from, to), kind, key, lines, target });
  if (kind < 4) ann.press(key);
  else if (kind === 4) ann.type(fresh("_"), roll(2) ? "input.type" : "input.paste");
  else if (kind === 5) ann.cut();
  else if (kind === 6) ann.paste(...lines);
  else if (isDragged) ann.drag(target);

  const after = letters(ann);
  for (const [letter, { at, part, isStruck }] of before) {
    const [now, isSelected] = [after.get(letter), from <= at && at < to];
    const between = text.slice(Math.min(at, from), Math.max(at + 1, from));
    const isReached = kind === 0 && from === to && /^\s?\S+\s?$/.test(between);
    const mayGo = (isSelected && ![1, 2, 7].includes(kind)) || isReached;
    ok(now || mayGo, `${letter} has gone`);
    if (now) same(now.isStruck, isStruck, `the striking of ${letter}`);
    if (now && !(isDragged && isSelected)) same(now.part, part, `the place of ${letter}`);
  }
  same(ann.text.match(/\p{Lo}/gu)?.length ?? 0, after.size, "a letter is there twice");
}

function clauseNumbers(lines: string[]): number[] {
  return lines.filter((it) => /^\d/.test(it)).map((it) => parseInt(it));
}

/** Plays a round on the contract from each of many seeds, and shows the last edit of one that fails. */
function everyRound(play: (ann: Typewriter, edit: () => void, roll: Roll) => void) {
  for (let seed = 1; seed <= ROUNDS; seed++) {
    const [roll, fresh, log] = [dice(seed * 104_729), freshLetters(), [] as unknown[]];
    const ann = new Typewriter(...CONTRACT.map(fresh));
    try {
      play(ann, () => editAtRandom(ann, roll, fresh, log), roll);
    } catch (cause) {
      const steps = [...log.slice(-2), ann.lines].map((it) => JSON.stringify(it)).join("\n");
      throw new Error(`seed ${seed}: ${(cause as Error).message}\n${steps}`);
    }
  }
}

test("any edit keeps other words in their cells, notes and striking, and the numbers running", () => {
  everyRound((ann, edit) => {
    const { text } = ann;
    edit();
    // A new clause that is pasted outside the list begins another.
    const isApart = (line: string) => line.startsWith("1. ") && !text.includes(line[3] ?? "");
    const numbers = clauseNumbers(ann.lines.filter((line) => !isApart(line)));
    same(
      numbers,
      numbers.map((_, index) => 17 + index),
      "the numbers",
    );
    edit();
    edit();
  });
});

test("one undo takes back any edit exactly, and one redo makes it again", () => {
  everyRound((ann, edit) => {
    const before = ann.lines;
    edit();
    const after = ann.lines;
    same([ann.replay("undo"), ann.lines], [true, before]);
    same([ann.replay("redo"), ann.lines], [true, after]);
  });
});

test("beside a colleague's word, an undo takes back all of an edit or nothing", () => {
  everyRound((ann, edit, roll) => {
    const wordsOf = () => [...letters(ann)].map(([letter, { isStruck }]) => [letter, isStruck]);
    const before = wordsOf();
    edit();
    const after = ann.hear({ from: somewhere(ann, roll), insert: "X" }).lines;
    const beside = /\p{Lo}?X\p{Lo}?/u.exec(ann.text)![0];
    if (!ann.replay("undo")) return same(ann.lines, after);
    same(wordsOf(), before);
    ok(ann.text.includes(beside), "his word has other neighbours");
  });
});

const STATEMENT = [
  "heading 1: A",
  "number 0: a",
  "number 0: b",
  "heading 1: B",
  "number 0 +: c",
  "heading 1: C",
  "number 0 +: d",
  "End",
];

test("numbers run on when a section is cut and pasted, or a clause is moved in and out", () => {
  const statement = () => new Typewriter(...STATEMENT);
  for (const ann of [
    statement().at("B", "C").cut().at("A").paste("heading 1: B", "number 0 3: c", ""),
    statement()
      .at("A", "B")
      .cut()
      .at("End")
      .paste(...STATEMENT.slice(0, 3), ""),
    statement().at("c").press("Tab", "Tab", "Shift-Tab", "Shift-Tab"),
  ])
    expect(clauseNumbers(ann.lines)).toEqual([1, 2, 3, 4]);
});

test("a clause that is pasted over the first of a list takes its number", () => {
  const ann = new Typewriter("number 0 17: a", "number 1: b", "", "number 0 +: c");
  expect(clauseNumbers(ann.at("a", "\n\n").paste("number 0: x", "").lines)).toEqual([17, 18]);
});

test("two lists that have touched are two again once they are parted", () => {
  const lists = ["number 0: a", "number 0: b", "Schedule", "number 0: x", "number 0: y"];
  for (const keys of [
    ["Alt-ArrowUp", "Alt-ArrowDown"],
    ["Alt-ArrowDown", "Alt-ArrowUp"],
    ["Alt-ArrowUp", "Alt-ArrowUp", "Alt-ArrowDown", "Alt-ArrowDown"],
    ["Mod-Shift-7", "Mod-Shift-7"],
  ])
    expect(clauseNumbers(new Typewriter(...lists).at("Schedule").press(...keys).lines)).toEqual([
      1, 2, 1, 2,
    ]);
  for (const [item, ...keys] of [
    ["b", "Alt-ArrowDown", "Alt-ArrowUp"],
    ["x", "Alt-ArrowUp", "Alt-ArrowDown"],
  ])
    expect(clauseNumbers(new Typewriter(...lists).at(item).press(...keys).lines)).toEqual([
      1, 2, 1, 2,
    ]);
  const pasted = new Typewriter(...lists).at("Schedule", "x").cut().paste("Schedule", "");
  expect(clauseNumbers(pasted.lines)).toEqual([1, 2, 1, 2]);
});

test("Enter before the first words of a list that starts again gives it one first item", () => {
  const ann = new Typewriter("number 0: a", "number 0 1: x", "number 0: y").at("x").press("Enter");
  expect(clauseNumbers(ann.lines)).toEqual([1, 1, 2, 3]);
});

test("replacing a blank line leaves the next its style", () => {
  const ann = new Typewriter("a", "", "number 0: x").replace("\n\n", "\n");
  expect(ann.lines).toEqual(["a", "1. x"]);
});

test("a second list stays apart from the first when its first item goes", () => {
  const ann = new Typewriter(...STATEMENT.with(4, "number 0: c")).at("c", "C").cut();
  expect([...numbering(ann.state).items.values()]).toEqual([1, 2, 1]);
});

test("a clause moves with all its paragraphs, and passes all of its neighbour's", () => {
  const lease = ["number 0: a", "indent 1: b", "number 0: c", "indent 1: d", "number 1: e"];
  const swapped = ["1. c", "indent 1: d", "(a) e", "2. a", "indent 1: b"];
  expect(new Typewriter(...lease).at("c").press("Alt-ArrowUp").lines).toEqual(swapped);
  expect(new Typewriter(...lease).at("a").press("Alt-ArrowDown").lines).toEqual(swapped);
});

test("words that a replacement repeats keep their striking, and rows their cells", () => {
  for (const [line, old, insert, result] of [
    ["A ~not~ B", "A not B", "B not A", "B ~not~ A"],
    ["~not~ pay", "not pay", "never", "never"],
    ["~300~400", "300400", "300700", "~300~700"],
    ["row: a||c", "\t\t", " ", "row: a||c"],
    ["row: a b|c", " ", "\n", "row: a b|c"],
  ])
    expect(new Typewriter(line).replace(old, insert).lines).toEqual([result]);
});

test("a move is not undone over what a colleague has deleted or struck in it", () => {
  const moves = [
    (ann: Typewriter) => ann.at("Do").press("Alt-ArrowUp"),
    (ann: Typewriter) => ann.at("Do", "End").cut().at("Rent").paste("Do not sublet", ""),
  ];
  for (const move of moves)
    for (const strikes of [false, true]) {
      const ann = move(new Typewriter("Rent", "Do not sublet", "End"));
      const { lines } = strikes
        ? ann.hear([], [{ attribute: "strike", from: 4, to: 7, value: "1" }])
        : ann.hear({ from: 3, to: 7 });
      expect(ann.replay("undo")).toBe(false);
      ann.replay("undo");
      expect(ann.lines).toEqual(lines);
    }
});
