// Bringing files in. A Word file's tracked changes and comments come with it, into a new document or the one that it left.

import { useState } from "preact/hooks";
import { Pictures } from "../exhibits/pictures";
import type { RichText } from "../format/formatting";
import { toFormats, toSpans } from "../format/wire";
import type { WordFile } from "../import/docx";
import { attachPictures, isMarkedUp, type Read, readDocuments } from "../import/files";
import { closeDialog, openDialog } from "../parts/Dialog";
import { Field, type Fields, Form } from "../parts/Form";
import { useAnswer } from "../parts/hooks";
import type { Problem } from "../peer/client";
import type { Dossier } from "../peer/dossier";
import type { Draft } from "../peer/types";
import { describeProposal } from "../review/proposal";
import { go } from "../route";
import { textOf } from "../text/units";
import { count, listOf, shorten } from "../words";

const LISTED_CHANGES = 50;
const TOLD_CHANGES = 3;
const CHANGE_CHARS = 300;

/** `dropped` files stand in for the user's choice. */
export function importDocuments(dossier: Dossier, dropped?: File[]) {
  openDialog("Import documents", <Importing dossier={dossier} dropped={dropped} />);
}

function Importing({ dossier, dropped }: { dossier: Dossier; dropped?: File[] }) {
  const [files, setFiles] = useState(dropped ?? []);
  const submit = (fields: Fields) => bringIn(dossier, files, fields);
  const isWord = ({ name }: File) => /\.docx$/i.test(name);
  const readOne = async (file: File) =>
    isWord(file) ? (await readDocuments([file]).catch(() => []))[0]?.word : undefined;
  const { value: read = [], isStale } = useAnswer(() => Promise.all(files.map(readOne)), [files]);
  return (
    <Form action="Import" submit={submit} cancel={closeDialog}>
      {!dropped && (
        <Field label="Word, Markdown or text files" hint="No text that is here is replaced.">
          <input
            type="file"
            multiple
            required
            accept=".docx,.md,.markdown,.txt,text/*"
            onChange={({ currentTarget }) => setFiles([...currentTarget.files!])}
          />
        </Field>
      )}
      {read.map(
        (word, nth) =>
          !isStale &&
          word &&
          (isMarkedUp(word) || word.origin) && (
            <Markup dossier={dossier} name={files[nth].name} word={word} field={`into ${nth}`} />
          ),
      )}
      {!files.every(isWord) || !files.length ? (
        <label class="choice">
          <input type="checkbox" name="markdown" defaultChecked />
          <span>
            Read the stars and hashes in .md files as formatting
            <small>Untick this to keep every character. Other text files always do.</small>
          </span>
        </label>
      ) : null}
    </Form>
  );
}

interface MarkupProps {
  dossier: Dossier;
  name: string;
  word: WordFile;
  field: string;
}

/** The changes and comments in one file, and the question of which document they are for. */
function Markup({ dossier, name, word, field }: MarkupProps) {
  const { text, tracked, unsuggested, annotations } = word;
  const changes = tracked.length + unsuggested.length;
  const remarks = annotations.flatMap((it) => it.remarks).length;
  const amounts = [
    ...(changes ? [count(changes, "tracked change")] : []),
    ...(remarks ? [count(remarks, "comment")] : []),
  ];
  const home = homeOf(dossier, name, word);
  return (
    <fieldset>
      <legend>
        <bdi>{name}</bdi>
        {amounts.length > 0 && ` has ${listOf(amounts)}`}
      </legend>
      {tracked.length > 0 && (
        <ul class="proposals" tabIndex={0} aria-label="The tracked changes">
          {tracked.slice(0, LISTED_CHANGES).map(({ from, to, insert, by }) => (
            <li>
              {shorten(
                `“${by.name}”: ${describeProposal(text.slice(from, to), insert)}`,
                CHANGE_CHARS,
              )}
            </li>
          ))}
          {tracked.length > LISTED_CHANGES && <li>And {tracked.length - LISTED_CHANGES} more.</li>}
        </ul>
      )}
      <Field
        label="Bring it into"
        hint="Changes come as suggestions. They and the comments are for every member to read."
      >
        <select name={field}>
          <option value="">A new document</option>
          {dossier.documents.value?.map(({ id, name }) => (
            <option value={id} selected={id === home}>
              {name}
              {id === word.origin?.document && ", which it was exported from"}
            </option>
          ))}
        </select>
      </Field>
    </fieldset>
  );
}

/** The document that a file left, or failing that, the one whose name a marked-up file has. */
function homeOf(dossier: Dossier, fileName: string, word: WordFile): string | undefined {
  const [all, stem] = [dossier.documents.value ?? [], stemOf(fileName).normalize()];
  const namesake = all.find(({ name }) => isMarkedUp(word) && name.normalize() === stem);
  return (all.find(({ id }) => id === word.origin?.document) ?? namesake)?.id;
}

async function bringIn(dossier: Dossier, files: File[], fields: Fields) {
  const read = await readDocuments(files, { readsMarkdown: !!fields.markdown });
  const taken = new Set(dossier.documents.value?.map(({ name }) => name.normalize()));
  const [cautions, refusals]: string[][] = [[], []];
  let last: string | undefined;
  // Those that are saved stay so whatever becomes of the others, and the user must hear of both.
  for (const [index, file] of files.entries()) {
    const { word } = read[index];
    let home = word && (fields[`into ${index}`] ?? homeOf(dossier, file.name, word));
    const isNew = !home;
    try {
      home ||= last = await make(dossier, file, read[index], taken);
      if (word && (!isNew || isMarkedUp(word)))
        cautions.push(`“${file.name}”: ${await markUp(dossier, home, word, isNew)}`);
      cautions.push(...read[index].cautions);
      last = home;
    } catch (problem) {
      const what = home ? `The changes and comments of “${file.name}”` : `“${file.name}”`;
      refusals.push(`${what} could not be added. ${(problem as Error).message}`);
    }
  }
  if (!last) throw new Error(refusals.join(" "));
  dossier.notices.message.value = [...refusals, ...cautions].join(" ");
  await dossier.readDocuments();
  closeDialog();
  go({ dossier: dossier.id, page: "write", document: last });
}

async function make(dossier: Dossier, file: File, read: Read, taken: Set<string>): Promise<string> {
  await attachPictures(dossier, [file], [read]);
  const [name, { text, spans }] = [freeName(taken, file.name), read];
  const formats = toFormats(textOf(text), spans);
  const { op } = await dossier.post("filing", { make: { name, text, formats } });
  taken.add(name.normalize());
  return op;
}

/** Adds a file's changes and comments to a document, and says what came of that. */
async function markUp(dossier: Dossier, document: string, word: WordFile, isNew: boolean) {
  const { picturesOf, placeOn, toMarkup, untrackedBy } = await import("../import/markup");
  const basis = word.origin?.document === document ? word.origin.basis : undefined;
  const unheld = (problem: Problem) =>
    problem.kind === "not_found" ? undefined : Promise.reject(problem);
  const source =
    basis && (await dossier.get("drafts/{document}", { document, basis }).catch(unheld));
  const draft = source || (await dossier.get("drafts/{document}", { document }));
  const pictures = new Pictures(dossier);
  await pictures.loadNames(draft.formats.values);
  const base = richTextOf(draft);
  const held = source
    ? await picturesOf(base, pictures).finally(() => pictures.close())
    : undefined;
  const placed =
    isNew && draft.text === word.text
      ? word
      : await placeOn(base, word, !!source, pictures.names, held);
  const sent = source ? word.origin?.sent : undefined;
  const origin = { document, basis: draft.basis, exported: !!source, sent };
  const markup = { ...origin, ...toMarkup(draft.text, placed) };
  const done = await dossier.post("markup", markup);
  const { suggestions, outdated, remarks, known } = done;
  const untracked = done.authors.filter((it) => it.includes(untrackedBy(word).name)).length;
  const told = [...done.departures, ...placed.unsuggested.map(({ remarks }) => remarks[0].text)];
  const sentences = [
    `${count(suggestions, "suggestion")} and ${count(remarks, "comment")} came in.`,
    known > 0 && `Here already: ${known} more.`,
    untracked > 0 && `Made with tracking off: ${count(untracked, "change")}.`,
    told.length > 0 &&
      `Read the comments on ${count(told.length, "change")} before you accept anything.`,
    ...told.slice(0, TOLD_CHANGES).map((it) => shorten(it.replace(/(?<!\.)$/, "."), CHANGE_CHARS)),
    outdated > 0 && `On words that have changed here since: ${count(outdated, "suggestion")}.`,
    !isNew &&
      !source &&
      "It is not known which version the file began as, so changes that were made with tracking off cannot be told, and were left out.",
  ];
  return sentences.filter(Boolean).join(" ");
}

function richTextOf({ text, formats }: Draft): RichText {
  return { text, spans: toSpans(textOf(text), formats) };
}

function stemOf(fileName: string): string {
  return fileName.replace(/(?<=.)\.(docx|md|markdown|txt)$/i, "");
}

/** To the peer, names are the same however their accents are composed. */
function freeName(taken: Set<string>, fileName: string): string {
  const stem = stemOf(fileName);
  let name = stem;
  for (let number = 2; taken.has(name.normalize()); number++) name = `${stem} (${number})`;
  return name;
}
