// What an act would change, shown before anything is signed.

import { Name, Names, Sentence } from "../parts/Name";
import type { Charter, Consequences as Foreseen, Effects, Standing, Work } from "../peer/types";
import { claimedTime, count } from "../words";

const OUTCOMES: Record<Standing, string> = {
  admin: "will be an admin",
  editor: "will be an editor",
  reader: "will be a reader",
  final: "will be removed, and cannot undo it",
  contestable: "will be removed, but can contest it",
};

export function Consequences(foreseen: Foreseen) {
  const { charter, after_votes, excluded, revoked, missing_steps, cautions } = foreseen;
  return (
    <>
      <ul class="consequences">
        {charter && <Terms {...charter} />}
        <Changes {...foreseen} />
        {!excluded.length && !after_votes?.excluded.length && (
          <li>Nothing that you can see now will be excluded.</li>
        )}
        {revoked.map(({ person, last_edit_at_s }) => (
          <li>
            Any work by <Name person={person} /> that has not reached you will be excluded.{" "}
            {last_edit_at_s
              ? `Their last edit here is dated ${claimedTime(last_edit_at_s)}.`
              : "You have none of theirs."}
          </li>
        ))}
        {missing_steps.map((step) => (
          <li>
            <Sentence text={step} />
          </li>
        ))}
      </ul>
      {after_votes && (
        <div class="identity">
          <h3>Only once the trustees have carried this, and seen that they have</h3>
          <ul class="consequences">
            <Changes {...after_votes} />
          </ul>
        </div>
      )}
      {[charter?.weakness, ...cautions].map(
        (caution) =>
          caution && (
            <p class="note warning">
              <Sentence text={caution} />
            </p>
          ),
      )}
    </>
  );
}

/** Who has the last word under a charter. */
export function Deciders({ trustees, quorum }: Charter) {
  const names = <Names people={trustees} />;
  if (trustees.length === 1) return <>{names} alone</>;
  if (trustees.length === quorum) return <>{names} together</>;
  return (
    <>
      any {quorum} of {names}
    </>
  );
}

function Terms(charter: Charter) {
  return (
    <li>
      A new charter gives the last word to <Deciders {...charter} />.
      {charter.leaves_out.length > 0 && (
        <>
          {" "}
          It leaves out <Names people={charter.leaves_out} />.
        </>
      )}
      {charter.upholds.length > 0 && (
        <Sentence text={` It upholds ${charter.upholds.join(", and ")}.`} />
      )}
    </li>
  );
}

function Changes({ people, excluded, restored }: Effects) {
  return (
    <>
      {people.map(({ person, is_you, before, after }) => (
        <li>
          <Name person={person} withKey />
          {is_you && " (you)"} {after ? OUTCOMES[after] : "will have no seat"}
          {before === after && ", as now"}.
        </li>
      ))}
      {excluded.map((work) => (
        <Fate work={work} fate="will be excluded" />
      ))}
      {restored.map((work) => (
        <Fate work={work} fate="will count again" />
      ))}
    </>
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
