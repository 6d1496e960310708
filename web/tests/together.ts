// How often people who type together are shown a mark that they did not need. It takes ten minutes.

import { test } from "./support/office";
import { typeTogether } from "./support/typists";

const MINUTES = Number(process.env.MINUTES ?? 10);
const PLACES = {
  "each in a sentence of their own": (person: number) => [person + 1],
  "anywhere in five sentences": () => [0, 1, 2, 3, 4],
  "all in one sentence": () => [2],
};

for (const [where, sentencesOf] of Object.entries(PLACES)) {
  test(`three people type at 160 ms, ${where}`, async ({ office }) => {
    const seed = Number(process.env.SEED ?? 1);
    const counts = await typeTogether(office, { seed, durationMs: MINUTES * 60_000, sentencesOf });
    console.log(JSON.stringify({ where, minutes: MINUTES, seed, ...counts }));
  });
}
