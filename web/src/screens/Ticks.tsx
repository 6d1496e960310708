// The people whom an act affects only as the user says by name, since a plain yes must not decide that.

import { useState } from "preact/hooks";
import { Name } from "../parts/Name";
import type { Person } from "../peer/types";

export interface Ticked {
  keys: string[];
  /** The same as the peer takes them, unless there are none. */
  list?: string;
  toggle(key: string): void;
}

export function useTicked(): Ticked {
  const [keys, setKeys] = useState<string[]>([]);
  const toggle = (key: string) =>
    setKeys(keys.includes(key) ? keys.filter((it) => it !== key) : [...keys, key]);
  return { keys, list: keys.join() || undefined, toggle };
}

/** A box for each person, labelled with `verb` and their name. */
export function Ticks(props: { people: Person[]; ticked: Ticked; verb: string }) {
  const { people, ticked, verb } = props;
  return (
    <>
      {people.map((person) => (
        <label class="choice" key={person.key}>
          <input
            type="checkbox"
            checked={ticked.keys.includes(person.key)}
            onChange={() => ticked.toggle(person.key)}
          />
          <span>
            {verb} <Name person={person} />
          </span>
        </label>
      ))}
    </>
  );
}
