// Work that does not count: in its context, with the reason, and one step from being restored.

import { useState } from "preact/hooks";
import { Failure } from "../parts/Form";
import { useAction, useAnswer } from "../parts/hooks";
import { Name } from "../parts/Name";
import type { Ground, Passage } from "../peer/types";
import { count, fromWholeWord, toWholeWord } from "../words";
import type { Within } from "./Shell";

const SHOWN_AT_FIRST = 50;

export function Excluded({ dossier }: Within) {
  const [restorations, setRestorations] = useState(0);
  const [shown, setShown] = useState(SHOWN_AT_FIRST);
  const survey = useAnswer(
    () => dossier.get("excluded"),
    [dossier.status.value?.excluded, restorations],
  );
  const { passages, others } = survey.value ?? { passages: [], others: [] };
  const { isBusy, failure, run } = useAction();
  const restore = ({ op }: Passage) =>
    run(() => dossier.post("restore", { ops: [op] }).then(() => setRestorations(restorations + 1)));
  return (
    <div class="page">
      <h1>Excluded work</h1>
      <p class="soft">
        When someone is removed, the work of theirs that the remover had not seen stops counting. It
        is never destroyed. Restoring a passage puts it back under your own name.
      </p>
      <Failure message={survey.failure ?? failure} />
      <p role="status" class="settled-note">
        {restorations > 0 && `Restored ${count(restorations, "passage")}.`}
      </p>
      {survey.value && !passages.length && (
        <p>
          {survey.value.operations ? "No text is left to restore." : "Nothing has been excluded."}
        </p>
      )}
      {passages.slice(0, shown).map((passage) => (
        <Card
          key={passage.op + passage.at}
          dossier={dossier}
          passage={passage}
          restore={isBusy ? undefined : () => restore(passage)}
        />
      ))}
      {others.length > 0 && <h2>Other things that do not count</h2>}
      {others.slice(0, shown).map(({ author, summary, text, grounds }) => (
        <article class="card">
          <p>
            <Name person={author} withKey />{" "}
            {text ? (
              <>
                commented “<bdi>{text}</bdi>”
              </>
            ) : (
              summary
            )}
          </p>
          <Grounds grounds={grounds} />
        </article>
      ))}
      {Math.max(passages.length, others.length) > shown && (
        <button onClick={() => setShown(shown * 3)}>Show more</button>
      )}
    </div>
  );
}

function Card({ dossier, passage, restore }: Within & { passage: Passage; restore?(): void }) {
  const { author, document, at, is_deletion, before, text, after, grounds } = passage;
  const { id, length = 0 } = dossier.documents.value?.find(({ name }) => name === document) ?? {};
  const isCutShort = at + [...(is_deletion ? text + after : after)].length < length;
  return (
    <article class="card">
      <p>
        <Name person={author} withKey /> {is_deletion ? "deleted this from" : "wrote this in"}{" "}
        <bdi>{document}</bdi>
      </p>
      <blockquote class="excerpt" dir="auto">
        {[...before].length < at ? fromWholeWord(before) : before}
        {is_deletion ? <del>{text}</del> : <mark>{text}</mark>}
        {isCutShort ? toWholeWord(after) : after}
      </blockquote>
      <Grounds grounds={grounds} />
      <div class="buttons start">
        {dossier.canEdit.value && (
          <button disabled={!restore} onClick={restore}>
            {is_deletion ? "Delete it again" : "Restore"}
          </button>
        )}
        {id && (
          <a class="button quiet" href={dossier.link("write", { document: id, at })}>
            Show the place
          </a>
        )}
      </div>
    </article>
  );
}

function Grounds({ grounds }: { grounds: Ground[] }) {
  return (
    <p class="soft">
      <small>Why: {grounds.map(({ sentence }) => sentence).join(" ")}</small>
    </p>
  );
}
