// What only the signer can settle, because this computer cannot know it.

import { useState } from "preact/hooks";
import { withoutKeys } from "../parts/Name";
import type { UnorderedAct } from "../peer/types";

type Side = "keep" | "drop";

export interface Sides {
  chosen: Record<string, Side>;
  /** The same as the peer takes them. */
  query: { keep_acts?: string; drop_acts?: string };
  choose(op: string, side: Side): void;
}

export function useSides(): Sides {
  const [chosen, setChosen] = useState<Record<string, Side>>({});
  const on = (side: Side) =>
    Object.keys(chosen)
      .filter((op) => chosen[op] === side)
      .join() || undefined;
  return {
    chosen,
    query: { keep_acts: on("keep"), drop_acts: on("drop") },
    choose: (op, side) => setChosen({ ...chosen, [op]: side }),
  };
}

/** Asks on which side of a removal's moment each of these acts lies. */
export function UnorderedActs({ acts, sides }: { acts: UnorderedAct[]; sides: Sides }) {
  const options = [
    ["keep", "Keep it: it was the owner’s"],
    ["drop", "Undo it"],
  ] as const;
  return (
    <>
      {acts.map(({ op, words }) => (
        <fieldset class="note warning separate" key={op}>
          <legend>Nothing shows whether {withoutKeys(words)} came before that moment</legend>
          {options.map(([side, label]) => (
            <label class="choice">
              <input
                type="radio"
                name={op}
                checked={sides.chosen[op] === side}
                onChange={() => sides.choose(op, side)}
              />
              <span>{label}</span>
            </label>
          ))}
        </fieldset>
      ))}
    </>
  );
}

interface VoteDoubtProps {
  doubt: string;
  isAccepted: boolean;
  toggle(): void;
}

/** Says why a vote should wait, and offers the way on if whoever is silent stays so. */
export function VoteDoubt({ doubt, isAccepted, toggle }: VoteDoubtProps) {
  return (
    <fieldset class="note warning separate">
      <legend>This vote should wait</legend>
      <p>That is because {withoutKeys(doubt)}.</p>
      <label class="choice">
        <input type="checkbox" checked={isAccepted} onChange={toggle} />
        <span>They cannot be reached. Vote without them, and run that risk</span>
      </label>
    </fieldset>
  );
}
