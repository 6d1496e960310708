// Letting go of an earlier decision of the trustees, which no plain yes ever does.

import { useRef, useState } from "preact/hooks";
import { Sentence } from "../parts/Name";
import type { Droppable, Intention } from "../peer/types";

type Fate = "drop" | "uphold";

/** The peer offers no more. */
const MOST_OFFERED = 10;

export interface Drops {
  /** The act, naming exactly the decisions that the user has chosen to drop or to keep. */
  named(act: Intention): Intention;
  fates: Record<string, Fate | undefined>;
  choose(op: string, fate?: Fate): void;
}

export function useDrops(): Drops {
  const [fates, setFates] = useState<Drops["fates"]>({});
  const chosen = (fate: Fate) => Object.keys(fates).filter((op) => fates[op] === fate);
  function named(act: Intention): Intention {
    if (act === "contest" || "revoke" in act) return act;
    const [[kind, request]] = Object.entries(act);
    return { [kind]: { ...request, drop: chosen("drop"), uphold: chosen("uphold") } } as Intention;
  }
  return { named, fates, choose: (op, fate) => setFates({ ...fates, [op]: fate }) };
}

interface Props {
  drops: Drops;
  droppable: Droppable[];
  /** Whether to offer those too that the act would keep unless told otherwise. */
  offersAll: boolean;
}

export function DropChoices({ drops, droppable, offersAll }: Props) {
  // A preview leaves out what has been named, but its box must stay for the user to untick.
  const seen = useRef(new Map<string, Droppable>()).current;
  for (const op of seen.keys())
    if (!drops.fates[op] && !droppable.some((it) => it.op === op)) seen.delete(op);
  for (const decision of droppable) if (!drops.fates[decision.op]) seen.set(decision.op, decision);
  const required = [...seen.values()].filter(({ must_name }) => must_name);
  const optional = [...seen.values()].filter(({ must_name }) => offersAll && !must_name);
  return (
    <>
      {required.map((decision) => (
        <fieldset class="note warning separate" key={decision.op}>
          <legend>A separate choice</legend>
          <Required drops={drops} decision={decision} />
        </fieldset>
      ))}
      {optional.length > 0 && (
        <details class="details">
          <summary>Also drop an earlier decision</summary>
          <div>
            <p>The new trustees stand by every earlier decision, but for any that you tick.</p>
            {optional.map((decision) => (
              <Box key={decision.op} drops={drops} decision={decision} />
            ))}
            {optional.length >= MOST_OFFERED && (
              <p>For any other, use “tideline propose --drop”.</p>
            )}
          </div>
        </details>
      )}
    </>
  );
}

function Required({ drops, decision }: { drops: Drops; decision: Droppable }) {
  const { op, words, may_uphold } = decision;
  if (!may_uphold)
    return (
      <>
        <p>
          <Sentence text={`This vote also takes back the trustees’ support for ${words}.`} /> You
          cannot vote for the rest without that, so tick the box or else cancel.
        </p>
        <Box drops={drops} decision={decision} />
      </>
    );
  const options = [
    ["uphold", `Keep my support for ${words}`],
    ["drop", `Drop my support for ${words}`],
  ] as const;
  return (
    <>
      <p>
        <Sentence text={`You once voted for ${words}, and must say whether you still want it.`} />
      </p>
      {options.map(([fate, label]) => (
        <label class="choice">
          <input
            type="radio"
            name={op}
            checked={drops.fates[op] === fate}
            onChange={() => drops.choose(op, fate)}
          />
          <Sentence text={label} />
        </label>
      ))}
    </>
  );
}

function Box({ drops, decision: { op, words } }: { drops: Drops; decision: Droppable }) {
  const isDropped = drops.fates[op] === "drop";
  return (
    <label class="choice">
      <input
        type="checkbox"
        checked={isDropped}
        onChange={() => drops.choose(op, isDropped ? undefined : "drop")}
      />
      <Sentence text={`Drop the trustees’ support for ${words}`} />
    </label>
  );
}
