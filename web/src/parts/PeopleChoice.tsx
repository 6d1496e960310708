import type { Person } from "../peer/types";
import { Name } from "./Name";

interface Props {
  legend: string;
  people: Person[];
  /** The keys of those who are ticked. */
  chosen: string[];
  choose(keys: string[]): void;
}

/** A box to tick for each of some people. */
export function PeopleChoice({ legend, people, chosen, choose }: Props) {
  const toggle = (key: string) =>
    choose(chosen.includes(key) ? chosen.filter((it) => it !== key) : [...chosen, key]);
  return (
    <fieldset class="stints">
      <legend>{legend}</legend>
      {people.map((person) => (
        <label class="choice" key={person.key}>
          <input
            type="checkbox"
            checked={chosen.includes(person.key)}
            onChange={() => toggle(person.key)}
          />
          <Name person={person} />
        </label>
      ))}
    </fieldset>
  );
}
