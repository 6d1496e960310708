// A choice is carried out by the peer, so its changes come back as anyone else's would. This gives it
// a place in the history all the same, so that Undo takes it back and not the typing before it.

import { invertedEffects, isolateHistory } from "@codemirror/commands";
import { type Extension, StateEffect, type TransactionSpec } from "@codemirror/state";
import { EditorView } from "@codemirror/view";

const chosen = StateEffect.define<() => void>();
const takenBack = StateEffect.define<() => void>();

/** Adds a step to the history that changes nothing here, and whose undoing calls `takeBack`. */
export function recordChoice(takeBack: () => void): TransactionSpec {
  return { effects: chosen.of(takeBack), annotations: isolateHistory.of("full") };
}

export const choices: Extension = [
  invertedEffects.of(({ effects }) =>
    effects.flatMap((effect) => (effect.is(chosen) ? takenBack.of(effect.value) : [])),
  ),
  EditorView.updateListener.of(({ transactions }) => {
    for (const effect of transactions.flatMap(({ effects }) => effects))
      if (effect.is(takenBack)) effect.value();
  }),
];
