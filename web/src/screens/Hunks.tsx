// The differences between two versions of a document, each with some text around it.

import type { Run } from "../peer/types";
import { listOf, nameOf } from "../words";
import type { Within } from "./Shell";

export function Hunks({
  dossier,
  hunks,
  isBackward,
}: Within & { hunks: Run[][]; isBackward: boolean }) {
  return (
    <>
      {hunks.map((hunk) => (
        <blockquote class="excerpt" dir="auto">
          {hunk.map((run) => (
            <Change dossier={dossier} run={run} isBackward={isBackward} />
          ))}
        </blockquote>
      ))}
    </>
  );
}

/** Some text, with who is behind its being in only one of the two versions. */
function Change({ dossier, run, isBackward }: Within & { run: Run; isBackward: boolean }) {
  const { text, fate, author, deleted_by } = run;
  if (fate === "same") return <>{text}</>;
  const name = (key: string) => nameOf(dossier.person(key));
  const [writer, deleters] = [name(author!), listOf(deleted_by.map(name))];
  const isInLater = (fate === "added") !== isBackward;
  const cause = isInLater
    ? deleters
      ? `back, as the deletion by ${deleters} is excluded`
      : `written by ${writer}`
    : deleters
      ? `deleted by ${deleters}`
      : `by ${writer}, excluded`;
  const Tag = fate === "added" ? "ins" : "del";
  return (
    <>
      <Tag title={`${writer} wrote this`}>{text}</Tag>
      <small class="credit" dir="auto">
        {cause}
      </small>
    </>
  );
}
