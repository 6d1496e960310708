// Making, renaming and deleting documents.

import { closeDialog, openDialog } from "../parts/Dialog";
import { Field, type Fields, Form } from "../parts/Form";
import type { Dossier } from "../peer/dossier";
import type { Document, Filing } from "../peer/types";
import { go } from "../route";

const FOLDER_HINT = "To put it in a folder, begin with that and a slash: Pleadings/Defence.";

async function file(dossier: Dossier, filing: Filing): Promise<string> {
  const { op } = await dossier.post("filing", filing);
  await dossier.readDocuments();
  return op;
}

function show(dossier: Dossier, document?: string) {
  closeDialog();
  go({ dossier: dossier.id, page: "write", document });
}

export function newDocument(dossier: Dossier) {
  const make = async ({ name }: Fields) =>
    show(dossier, await file(dossier, { make: { name, text: "" } }));
  openDialog(
    "New document",
    <Form action="Make the document" submit={make} cancel={closeDialog}>
      <Field label="Name of the document" hint={FOLDER_HINT}>
        <input name="name" required dir="auto" />
      </Field>
    </Form>,
  );
}

export function renameDocument(dossier: Dossier, { id, name }: Document) {
  const rename = ({ name }: Fields) =>
    file(dossier, { rename: { document: id, name } }).then(closeDialog);
  openDialog(
    "Rename the document",
    <Form action="Rename" submit={rename} cancel={closeDialog}>
      <Field label="Name of the document" hint={FOLDER_HINT}>
        <input name="name" defaultValue={name} required dir="auto" />
      </Field>
    </Form>,
  );
}

export function deleteDocument(dossier: Dossier, { id, name }: Document) {
  const remove = () => file(dossier, { delete: { document: id } }).then(closeDialog);
  openDialog(
    "Delete the document",
    <Form action="Delete" isGrave submit={remove} cancel={closeDialog}>
      <p>
        “<bdi>{name}</bdi>” will leave everyone’s list. Its text stays on every member’s computer,
        and any editor can bring it back.
      </p>
    </Form>,
  );
}

/** Above a document that is not on the list. */
export function Gone({ dossier, document }: { dossier: Dossier; document: string }) {
  const isDeleted = !!dossier.document(document);
  return (
    <div class="banner">
      <p>
        {isDeleted
          ? "This document has been deleted."
          : "All of this document is excluded, or is not on this computer."}
      </p>
      {isDeleted && dossier.canEdit.value && (
        <Form action="Undelete" submit={() => file(dossier, { recover: { document } })} />
      )}
    </div>
  );
}
