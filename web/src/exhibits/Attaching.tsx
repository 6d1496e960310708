// Adding files as exhibits, from a dialog or by dropping them on the page.

import { useState } from "preact/hooks";
import { closeDialog, openDialog } from "../parts/Dialog";
import { Field, Form } from "../parts/Form";
import type { Dossier } from "../peer/dossier";
import { go } from "../route";
import { attachFile, sizeOf } from "./files";

/** Asks first, since every member may read an exhibit, and one that they have fetched stays theirs. */
export function addExhibits(dossier: Dossier, dropped: File[] = []) {
  openDialog("Add exhibits", <AddExhibits dossier={dossier} dropped={dropped} />);
}

function AddExhibits({ dossier, dropped }: { dossier: Dossier; dropped: File[] }) {
  const [waiting, setWaiting] = useState(dropped);
  async function add() {
    // Each leaves the list once it is saved, so that trying again after a failure adds none twice.
    for (const [index, file] of waiting.entries()) {
      await attachFile(dossier, file);
      setWaiting(waiting.slice(index + 1));
    }
    closeDialog();
    go({ dossier: dossier.id, page: "exhibits" });
  }
  return (
    <Form action="Add" submit={add} cancel={closeDialog} isDisabled={!waiting.length}>
      {!dropped.length && (
        <Field label="Files of any kind">
          <input
            type="file"
            multiple
            onChange={({ currentTarget }) => setWaiting([...currentTarget.files!])}
          />
        </Field>
      )}
      <ul class="rows">
        {waiting.map(({ name, size }) => (
          <li>
            <div>
              <bdi>{name}</bdi>
            </div>
            <small>{sizeOf(size)}</small>
          </li>
        ))}
      </ul>
      <p class="soft">
        Everyone in this dossier will be able to read them, exactly as they are: with the place in a
        photograph, or the author of a PDF.
      </p>
    </Form>
  );
}

/** Offers to add the files that are dropped anywhere but on the text, until the result is called. */
export function catchDroppedFiles(dossier: Dossier): () => void {
  const listening = new AbortController();
  const take = (event: DragEvent) => {
    const isTaken = event.defaultPrevented || event.target instanceof HTMLInputElement;
    if (isTaken || !event.dataTransfer?.types.includes("Files")) return;
    // The browser would leave the page to show the file.
    event.preventDefault();
    if (event.type !== "drop") return;
    if (dossier.canEdit.value) addExhibits(dossier, [...event.dataTransfer.files]);
    else dossier.notices.message.value = "Nothing was added, because you cannot edit this dossier.";
  };
  for (const type of ["dragover", "drop"] as const)
    addEventListener(type, take, { signal: listening.signal });
  return () => listening.abort();
}
