// The browser's side of the protocol against a plain model, with no browser and no peer.

import { ChangeSet } from "@codemirror/state";
import { expect, test } from "@playwright/test";
import type { Step } from "../src/peer/types";
import { Queue } from "../src/text/queue";
import { compose, textOf, toPoints, toUnits, wholePoints } from "../src/text/units";
import { dice } from "./support/dice";

const PIECES = ["a", "🌊", "\n", "e\u0301", "\r", "𝒳𝒳", "word ", ""];

test("positions convert both ways, in a text deep enough to be a tree", () => {
  const roll = dice(1);
  const points = [...Array.from({ length: 30_000 }, () => PIECES[roll(PIECES.length)]).join("")];
  const text = textOf(points.join(""));
  expect(text.children?.[0].children).toBeTruthy();
  let units = 0;
  const wrong = [...points, ""].filter((point, index) => {
    const isRight = toUnits(text, index) === units && toPoints(text, units) === index;
    units += point.length;
    return !isRight;
  });
  expect(wrong).toEqual([]);
});

test("a change that would split a surrogate pair is widened to whole characters", () => {
  const text = textOf("a😀b");
  const widened = wholePoints(text, ChangeSet.of({ from: 2, to: 3, insert: "😁"[1] }, 4))!;
  expect(widened.toJSON()).toEqual([1, [2, "😁"], 1]);
  expect(wholePoints(text, widened)).toBeNull();
});

test("however edits cross, the peer ends with the text on screen", () => {
  for (let seed = 1; seed <= 200; seed++) {
    const roll = dice(seed);
    const randomStep = (length: number): Step => {
      const at = roll(length + 1);
      return {
        at,
        delete: roll(Math.min(4, length - at + 1)),
        insert: PIECES[roll(PIECES.length)],
      };
    };
    const peers = [..."🌊 tide\nline"];
    const carryOut = (step: Step) => (peers.splice(step.at, step.delete, ...step.insert), step);
    const queue = new Queue(textOf(peers.join("")));
    let screen = queue.shown;
    const save = () => (queue.steps[0]?.toReversed().forEach(carryOut), queue.confirm(1));
    const moves = [
      save,
      () => (
        queue.pushSteps([randomStep([...String(screen)].length)], null, 0),
        (screen = queue.shown)
      ),
      () => {
        const steps = [0, 1].map(() => carryOut(randomStep(peers.length)));
        screen = queue
          .rebase(compose(queue.confirmed, steps), { continues: steps[0].at % 2 === 0 })
          .apply(screen);
      },
    ];
    for (let move = 0; move < 60; move++) moves[[0, 1, 1, 2][roll(4)]]();
    while (queue.length) save();
    expect(peers.join(""), `seed ${seed}`).toBe(String(screen));
  }
});

test("a colleague's key that crosses a move goes with the words that it was typed in", () => {
  const lines = ["Rent is due.", "The cap is 250.", "4", "Law."];
  const starts = lines.map((_, nth) =>
    lines.slice(0, nth).reduce((sum, it) => sum + it.length + 1, 0),
  );
  const text = textOf(lines.join("\n"));
  for (const [own, line] of lines.entries())
    for (const other of [own - 1, own + 1].filter((it) => lines[it]))
      for (let offset = 0; offset <= line.length; offset++)
        for (const [length, insert] of [
          [0, "0"],
          [1, ""],
          [1, "9"],
        ] as const) {
          if (offset + length > line.length) continue;
          const [from, to] = [starts[own], starts[own] + line.length];
          const move =
            other < own
              ? [
                  { from: starts[other], insert: `${line}\n` },
                  { from: from - 1, to },
                ]
              : [
                  { from, to: to + 1 },
                  { from: starts[other] + lines[other].length, insert: `\n${line}` },
                ];
          const queue = new Queue(text);
          queue.push(ChangeSet.of(move, text.length), [], 0);
          const { shown } = queue;
          const key = { from: from + offset, to: from + offset + length, insert };
          const screen = queue.rebase(ChangeSet.of(key, text.length)).apply(shown);
          const changed = line.slice(0, offset) + insert + line.slice(offset + length);
          const expected = lines.with(other, changed).with(own, lines[other]);
          expect([screen.toJSON(), queue.shown.toJSON()]).toEqual([expected, expected]);
        }
});
