// Places where colleagues replaced the same text at the same time, and one step to choose.

import { Failure } from "../parts/Form";
import { useAction } from "../parts/hooks";
import type { Collision, Person } from "../peer/types";
import { count, listOf, nameOf } from "../words";
import type { AtDesk } from "./Desk";

/** The rest of the word that a collision is in, and up to two more. */
const LEAD_UP = /(?:\S+ ){0,2}\S*$/u;
const FOLLOW_ON = /^\S*(?: \S+){0,2}/u;
/** Of a very long wording, so much is shown at each end. */
const END_UNITS = 1500;

/** It opens by itself, and never takes the focus: the user may be in the middle of a word. */
export function Collisions({ collisions, ...desk }: AtDesk & { collisions: Collision[] }) {
  return (
    <aside class="comments collisions" aria-label="Collisions">
      <h2 aria-live="polite">Changed twice at once</h2>
      <p class="soft">
        The same words were replaced on different computers before they had synced. Choose how they
        should read, for everyone.
      </p>
      {collisions.map((collision) => (
        <Card key={collision.id} {...desk} collision={collision} />
      ))}
    </aside>
  );
}

function Card({ dossier, editor, collision }: AtDesk & { collision: Collision }) {
  const { id, at, before, text, after, wordings } = collision;
  const { isBusy, failure, run } = useAction();
  const choose = (wording?: number) =>
    run(() =>
      dossier.post("choose", { collision: id, wording }).finally(() => dossier.readReview()),
    );
  const inPlace = (text: string) => (
    <>
      {LEAD_UP.exec(before)![0]}
      <mark class={text ? "" : "nothing"}>{abridge(text) || "nothing"}</mark>
      {FOLLOW_ON.exec(after)![0]}
    </>
  );
  const names = (authors: Person[]) =>
    listOf(authors.map((person) => (person.key === dossier.me ? "you" : nameOf(person))));
  const canEdit = dossier.canEdit.value;
  return (
    <article class="thread collision">
      <small>It now reads</small>
      <button
        class="quote"
        dir="auto"
        title="Show in the document"
        onClick={() => editor.reveal(at, 0)}
      >
        {inPlace(text)}
      </button>
      {wordings.map(({ authors, changed_by, text }, index) => (
        <div class="wording" role="group" aria-label={`As ${names(authors)} had it`}>
          <small>
            As <bdi>{names(authors)}</bdi> had it
            {changed_by.length > 0 && (
              <>
                , with changes by <bdi>{names(changed_by)}</bdi>
              </>
            )}
          </small>
          <p class="words" dir="auto">
            {inPlace(text)}
          </p>
          {canEdit && (
            <button disabled={isBusy} onClick={() => choose(index)}>
              Use this
            </button>
          )}
        </div>
      ))}
      <Failure message={failure} />
      {canEdit && (
        <button class="quiet" disabled={isBusy} onClick={() => choose()}>
          Leave it as it reads
        </button>
      )}
    </article>
  );
}

function abridge(text: string): string {
  if (text.length <= 3 * END_UNITS) return text;
  const [start, end] = [text.slice(0, END_UNITS), text.slice(-END_UNITS)];
  const left = count(text.length - 2 * END_UNITS, "more character");
  return `${start}\n[… about ${left} …]\n${end}`.toWellFormed();
}
