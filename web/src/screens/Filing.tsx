// Making, importing, renaming and deleting documents.

import { toFormats } from "../format/wire";
import { readDocuments } from "../import/files";
import { closeDialog, openDialog } from "../parts/Dialog";
import { Field, type Fields, Form } from "../parts/Form";
import type { Dossier } from "../peer/dossier";
import type { Document, Filing } from "../peer/types";
import { go } from "../route";
import { textOf } from "../text/units";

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

export function importDocuments(dossier: Dossier) {
  let files: File[] = [];
  async function bringIn({ markdown }: Fields) {
    const texts = await readDocuments(dossier, files, !!markdown);
    const taken = new Set(dossier.documents.value?.map(({ name }) => name.normalize()));
    const [cautions, refusals]: string[][] = [[], []];
    let last: string | undefined;
    // Those that are saved stay so whatever becomes of the others, and the user must hear of both.
    for (const [index, { text, spans, cautions: own }] of texts.entries()) {
      const [name, formats] = [freeName(taken, files[index].name), toFormats(textOf(text), spans)];
      try {
        last = (await dossier.post("filing", { make: { name, text, formats } })).op;
        taken.add(name.normalize());
        cautions.push(...own);
      } catch (problem) {
        refusals.push(`“${files[index].name}” could not be added. ${(problem as Error).message}`);
      }
    }
    if (!last) throw new Error(refusals.join(" "));
    dossier.notices.message.value = [...refusals, ...cautions].join(" ");
    await dossier.readDocuments();
    show(dossier, last);
  }
  openDialog(
    "Import documents",
    <Form action="Import" submit={bringIn} cancel={closeDialog}>
      <Field
        label="Word, Markdown or text files"
        hint="Each becomes a new document. Nothing here is replaced."
      >
        <input
          type="file"
          multiple
          required
          accept=".docx,.md,.markdown,.txt,text/*"
          onChange={({ currentTarget }) => (files = [...currentTarget.files!])}
        />
      </Field>
      <label class="choice">
        <input type="checkbox" name="markdown" defaultChecked />
        <span>
          Read the stars and hashes in .md files as formatting
          <small>Untick this to keep every character. Other text files always do.</small>
        </span>
      </label>
    </Form>,
  );
}

/** To the peer, names are the same however their accents are composed. */
function freeName(taken: Set<string>, fileName: string): string {
  const stem = fileName.replace(/(?<=.)\.(docx|md|markdown|txt)$/i, "");
  let name = stem;
  for (let number = 2; taken.has(name.normalize()); number++) name = `${stem} (${number})`;
  return name;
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
      <p>{isDeleted ? "This document has been deleted." : "All of this document is excluded."}</p>
      {isDeleted && dossier.canEdit.value && (
        <Form action="Undelete" submit={() => file(dossier, { recover: { document } })} />
      )}
    </div>
  );
}
