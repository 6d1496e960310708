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
