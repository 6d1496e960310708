// Shown above every page for as long as only part of someone's large change is here.

import { Form } from "../parts/Form";
import { Sentence } from "../parts/Name";
import type { Within } from "./Shell";

export function UnfinishedChanges({ dossier }: Within) {
  const changes = dossier.status.value?.unfinished ?? [];
  return (
    <>
      {changes.map(({ author, message }) => (
        <section key={author.key} class="banner" aria-label="A change is here only in part">
          <p role="status">
            <Sentence text={message} />
          </p>
          {dossier.canEdit.value && (
            <details>
              <summary>The rest is not coming</summary>
              <p>Check the document first. Accepting it ends this warning for everyone.</p>
              <Form
                action="Accept it as it is"
                submit={() => dossier.post("unfinished", { who: author.key })}
              />
            </details>
          )}
        </section>
      ))}
    </>
  );
}
