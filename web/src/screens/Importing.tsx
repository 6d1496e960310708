// Bringing files in as new documents. A Word file's tracked changes are shown first, and the user is asked.

import { useState } from "preact/hooks";
import { toFormats } from "../format/wire";
import { annotate } from "../import/annotations";
import { attachPictures, readDocuments } from "../import/files";
import { closeDialog, openDialog } from "../parts/Dialog";
import { Field, type Fields, Form } from "../parts/Form";
import { useAnswer } from "../parts/hooks";
import type { Dossier } from "../peer/dossier";
import { go } from "../route";
import { textOf } from "../text/units";
import { count, shorten } from "../words";

const LISTED_CHANGES = 50;
const CHANGE_CHARS = 300;

/** `dropped` files stand in for the user's choice. */
export function importDocuments(dossier: Dossier, dropped?: File[]) {
  openDialog("Import documents", <Importing dossier={dossier} dropped={dropped} />);
}

function Importing({ dossier, dropped }: { dossier: Dossier; dropped?: File[] }) {
  const [files, setFiles] = useState(dropped ?? []);
  const submit = (fields: Fields) => bringIn(dossier, files, fields);
  return (
    <Form action="Import" submit={submit} cancel={closeDialog}>
      {dropped ? (
        <p>A Word file with comments or tracked changes becomes a new document, with those.</p>
      ) : (
        <Field
          label="Word, Markdown or text files"
          hint="Each becomes a new document. Nothing here is replaced."
        >
          <input
            type="file"
            multiple
            required
            accept=".docx,.md,.markdown,.txt,text/*"
            onChange={({ currentTarget }) => setFiles([...currentTarget.files!])}
          />
        </Field>
      )}
      <Markup files={files} />
      <label class="choice">
        <input type="checkbox" name="markdown" defaultChecked />
        <span>
          Read the stars and hashes in .md files as formatting
          <small>Untick this to keep every character. Other text files always do.</small>
        </span>
      </label>
    </Form>
  );
}

/** The changes and comments in the chosen files, and the question of what to do with the changes. */
function Markup({ files }: { files: File[] }) {
  const { value: all = [], isStale } = useAnswer(async () => {
    const read = await readDocuments(files.filter(({ name }) => /\.docx$/i.test(name))).catch(
      () => [],
    );
    return read.flatMap(({ annotations = [] }) => annotations);
  }, [files]);
  const changes = all.flatMap(({ proposal }) => proposal ?? []);
  const comments = all.flatMap(({ proposal, remarks }) => (proposal ? [] : remarks)).length;
  if (isStale) return null;
  return (
    <>
      {changes.length > 0 && (
        <fieldset>
          <legend>{count(changes.length, "tracked change")}</legend>
          <ul class="proposals" tabIndex={0} aria-label="The tracked changes">
            {changes.slice(0, LISTED_CHANGES).map((it) => (
              <li>{shorten(it, CHANGE_CHARS)}</li>
            ))}
            {changes.length > LISTED_CHANGES && (
              <li>And {changes.length - LISTED_CHANGES} more.</li>
            )}
          </ul>
          <label class="choice">
            <input type="radio" name="changes" value="propose" defaultChecked />
            <span>
              Keep the wording as it was
              <small>Each change becomes a comment, for you to decide.</small>
            </span>
          </label>
          <label class="choice">
            <input type="radio" name="changes" value="accept" />
            <span>
              Accept them all
              <small>A comment on each says who proposed it, and what it replaced.</small>
            </span>
          </label>
        </fieldset>
      )}
      {comments > 0 && <p>{count(comments, "comment")} will come too, for every member to read.</p>}
    </>
  );
}

async function bringIn(dossier: Dossier, files: File[], { markdown, changes }: Fields) {
  const options = { readsMarkdown: !!markdown, acceptsChanges: changes === "accept" };
  const read = await readDocuments(files, options);
  await attachPictures(dossier, files, read);
  const taken = new Set(dossier.documents.value?.map(({ name }) => name.normalize()));
  const [cautions, refusals]: string[][] = [[], []];
  let last: string | undefined;
  // Those that are saved stay so whatever becomes of the others, and the user must hear of both.
  for (const [index, { text, spans, annotations, cautions: own }] of read.entries()) {
    const [file, lines] = [files[index].name, textOf(text)];
    const [name, formats] = [freeName(taken, file), toFormats(lines, spans)];
    try {
      last = (await dossier.post("filing", { make: { name, text, formats } })).op;
      taken.add(name.normalize());
      const unsaved = annotations?.length ? await annotate(dossier, last, lines, annotations) : [];
      if (unsaved.length)
        refusals.push(`These comments of “${file}” could not be saved: ${unsaved.join(" ")}`);
      cautions.push(...own);
    } catch (problem) {
      refusals.push(`“${file}” could not be added. ${(problem as Error).message}`);
    }
  }
  if (!last) throw new Error(refusals.join(" "));
  dossier.notices.message.value = [...refusals, ...cautions].join(" ");
  await dossier.readDocuments();
  closeDialog();
  go({ dossier: dossier.id, page: "write", document: last });
}

/** To the peer, names are the same however their accents are composed. */
function freeName(taken: Set<string>, fileName: string): string {
  const stem = fileName.replace(/(?<=.)\.(docx|md|markdown|txt)$/i, "");
  let name = stem;
  for (let number = 2; taken.has(name.normalize()); number++) name = `${stem} (${number})`;
  return name;
}
