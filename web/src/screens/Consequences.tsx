// What an act would change, shown before anything is signed.

import { Name } from "../parts/Name";
import type { Consequences as Foreseen, Standing, Work } from "../peer/types";
import { claimedTime, count } from "../words";

const OUTCOMES: Record<Standing, string> = {
  admin: "will be an admin",
  editor: "will be an editor",
  reader: "will be a reader",
  final: "will be removed, and cannot undo it",
  contestable:
    "will be removed, but can contest it until a more senior admin or the trustees confirm it",
};

export function Consequences({ people, excluded, restored, revoked }: Foreseen) {
  return (
    <ul class="consequences">
      {people.map(({ person, is_you, before, after }) => (
        <li>
          <Name person={person} withKey />
          {is_you && " (you)"} {after && OUTCOMES[after]}
          {before === after && ", as now"}.
        </li>
      ))}
      {excluded.map((work) => (
        <Fate work={work} fate="will be excluded" />
      ))}
      {restored.map((work) => (
        <Fate work={work} fate="will count again" />
      ))}
      {!excluded.length && <li>Nothing that you can see now will be excluded.</li>}
      {revoked.map(({ person, last_edit_at_s }) => (
        <li>
          Any work by <Name person={person} /> that has not reached you will be excluded.{" "}
          {last_edit_at_s
            ? `Their last edit here is dated ${claimedTime(last_edit_at_s)}.`
            : "You have none of theirs."}
        </li>
      ))}
    </ul>
  );
}

function Fate({ work: { author, words, excerpt }, fate }: { work: Work; fate: string }) {
  return (
    <li>
      <strong>{words ? count(words, "word") : "Changes"}</strong> by <Name person={author} /> {fate}
      {excerpt ? (
        <>
          : <bdi>{excerpt}</bdi>
        </>
      ) : (
        "."
      )}
    </li>
  );
}
