// Adding files as exhibits, from a dialog or by dropping them on the page.

import { useLayoutEffect, useMemo, useState } from "preact/hooks";
import { closeDialog, openDialog } from "../parts/Dialog";
import { Field, Form } from "../parts/Form";
import type { Dossier } from "../peer/dossier";
import { go } from "../route";
import { count, listOf } from "../words";
import { addFolder } from "./AddingFolder";
import { attachFile, sizeOf } from "./files";
import { chosen, foldersIn, walk } from "./folders";

/** More files than this are added as a folder's are. */
const ADDED_SINGLY = 20;

/** Asks first, since every member may read an exhibit, and one that they have fetched stays theirs. */
export function addExhibits(dossier: Dossier, dropped: File[] = []) {
  if (dropped.length > ADDED_SINGLY) return addFolder(dossier, Promise.resolve(chosen(dropped)));
  openDialog("Add exhibits", <AddExhibits dossier={dossier} dropped={dropped} />);
}

function AddExhibits({ dossier, dropped }: { dossier: Dossier; dropped: File[] }) {
  const [waiting, setWaiting] = useState(dropped);
  const [sending, setSending] = useState<File>();
  // The dialog can be left by Cancel, by Escape, or for another dialog.
  const stopping = useMemo(() => new AbortController(), []);
  useLayoutEffect(() => () => stopping.abort(), []);
  const added = useMemo<string[]>(() => [], []);
  async function add() {
    const { signal } = stopping;
    const left = [...waiting];
    let failure: Error | undefined;
    // Each leaves the list once it is saved, so that trying again after a failure adds none twice.
    while (left.length && !signal.aborted && !failure) {
      setSending(left[0]);
      await attachFile(dossier, left[0], signal).then(
        () => added.push(`“${left.shift()!.name}”`),
        (error) => (failure = error),
      );
      setWaiting([...left]);
    }
    setSending(undefined);
    if (signal.aborted) {
      const shared = added.length ? `Added before that, and shared: ${listOf(added)}.` : "";
      const unsent = left.length - (failure ? 1 : 0);
      const rest = unsent ? `Not added: ${count(unsent, "other file")}.` : "";
      dossier.notices.message.value = [
        "You cancelled adding files.",
        shared,
        failure?.message,
        rest,
      ]
        .filter(Boolean)
        .join(" ");
      return;
    }
    if (failure) throw failure;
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
            disabled={!!sending}
            onChange={({ currentTarget: { files } }) =>
              files!.length > ADDED_SINGLY
                ? addExhibits(dossier, [...files!])
                : setWaiting([...files!])
            }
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
      {sending && (
        <p role="status">
          Adding “<bdi>{sending.name}</bdi>”, with{" "}
          {sizeOf(waiting.reduce((sum, { size }) => sum + size, 0))} to go…{" "}
          <progress aria-label="Adding" />
        </p>
      )}
      <p class="soft">
        Everyone in this dossier will be able to read them, exactly as they are: with the place in a
        photograph, or the author of a PDF.
      </p>
    </Form>
  );
}

/** Offers to add the files that are dropped anywhere but on the text, and the folders, until the result is called. */
export function catchDroppedFiles(dossier: Dossier): () => void {
  const listening = new AbortController();
  // The text takes dropped files for itself, but has no use for a folder.
  const takeFolder = (event: DragEvent) => {
    if (!event.dataTransfer || !foldersIn(event.dataTransfer)) return;
    take(event);
    if (event.defaultPrevented) event.stopPropagation();
  };
  addEventListener("drop", takeFolder, { signal: listening.signal, capture: true });
  const take = (event: DragEvent) => {
    const isTaken = event.defaultPrevented || event.target instanceof HTMLInputElement;
    if (isTaken || !event.dataTransfer?.types.includes("Files")) return;
    // The browser would leave the page to show the file.
    event.preventDefault();
    if (event.type !== "drop") return;
    const folders = foldersIn(event.dataTransfer);
    if (!dossier.canEdit.value)
      dossier.notices.message.value = "Nothing was added, because you cannot edit this dossier.";
    else if (folders) addFolder(dossier, walk(folders));
    else addExhibits(dossier, [...event.dataTransfer.files]);
  };
  for (const type of ["dragover", "drop"] as const)
    addEventListener(type, take, { signal: listening.signal });
  return () => listening.abort();
}
