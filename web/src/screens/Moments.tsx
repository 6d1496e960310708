// Choosing the moment from which someone's work is no longer trusted.

import { useState } from "preact/hooks";
import { Failure } from "../parts/Form";
import { useAnswer } from "../parts/hooks";
import { withoutKeys } from "../parts/Name";
import type { Person } from "../peer/types";
import { claimedTime, nameOf } from "../words";
import type { Within } from "./Shell";

const LISTED_AT_FIRST = 300;

interface Props extends Within {
  person: Person;
  /** The first operation that is not trusted, or null to keep all. It is absent until one is chosen. */
  since?: string | null;
  choose(since: string | null): void;
  /** What to call the choice to keep all. */
  none: string;
}

export function Moments({ dossier, person, since, choose, none }: Props) {
  const [limit, setLimit] = useState(LISTED_AT_FIRST);
  const { value: stints, failure } = useAnswer(
    () => dossier.get("stints/{who}", { who: person.key, limit }),
    [limit],
  );
  if (!stints) return <Failure message={failure} />;
  const chosen = stints.findIndex(({ op }) => op === since);
  return (
    <>
      <p class="soft">
        For a stolen laptop or a vandal, choose the earliest act that you do not trust: it and
        everything after it is undone. Go by what was done, since a thief can fake the dates.
      </p>
      <fieldset class="stints">
        <legend>Their acts, newest first</legend>
        <label class="choice">
          <input type="radio" name="since" checked={since === null} onChange={() => choose(null)} />
          <span>{none}</span>
        </label>
        {stints.map(({ op, text, summary, claimed_at_s, may_be_earlier }, index) => (
          <label class={`choice ${index <= chosen ? "doomed" : ""}`}>
            <input type="radio" name="since" checked={op === since} onChange={() => choose(op)} />
            <span>
              <bdi>{text.trim() || `${nameOf(person)} ${withoutKeys(summary)}`}</bdi>
              <small>
                {claimedTime(claimed_at_s)}
                {may_be_earlier && " or earlier"}
              </small>
            </span>
          </label>
        ))}
        {stints.at(-1)?.follows_unlisted && (
          <button type="button" onClick={() => setLimit(limit * 3)}>
            Show earlier work
          </button>
        )}
      </fieldset>
    </>
  );
}
