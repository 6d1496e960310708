// The ways in which a document leaves the editor, each of which says what it leaves out.

import { formattingOf } from "../editor/state";
import { citedText, withCitations } from "../export/citations";
import { download, fileName } from "../export/download";
import { toMarkdown } from "../export/markdown";
import { describeMarksLeftOut } from "../export/marks";
import { type Medium, omissionsOf } from "../export/omissions";
import { picturesIn } from "../export/paragraphs";
import { toWord } from "../export/word";
import { describeStrayLabels, strayLabels } from "../format/fixed-labels";
import { toFormatting } from "../format/wire";
import { describeLosses } from "../import/losses";
import { Menu } from "../parts/Menu";
import type { Document, Draft, Thread } from "../peer/types";
import { withoutMarks } from "../text/direction";
import { textOf } from "../text/units";
import { count } from "../words";
import type { AtDesk } from "./Desk";
import { warnOfCollisions } from "./ExportWarning";
import { deleteDocument, renameDocument } from "./Filing";

/** More than a document has, while bounding what a colleague can have this page fetch. */
const MOST_COMMENTS = 10_000;
/** The text and what is on it are read apart, and again if the text has changed in between. */
const MOST_TRIES = 20;

function withMarkup({ editor }: AtDesk): string {
  return `Export with ${editor.suggester!.total.value ? "suggestions and " : ""}comments (.docx)`;
}

export function FileMenu({ dossier, editor, document }: AtDesk & { document: Document }) {
  const [canEdit, desk] = [dossier.canEdit.value, { dossier, editor }];
  const isOpen = (thread: Thread) => thread.document === document.id && !thread.resolved;
  const exported = (extension: string, write: () => BlobPart | Promise<BlobPart>) => () =>
    warnOfCollisions(dossier, document.id, async () => {
      try {
        await loadNames();
        const content = await write();
        // A reader drops the first U+FEFF of a file, so one that belongs to the text is written twice.
        const mark = typeof content === "string" && content.startsWith("\ufeff") ? "\ufeff" : "";
        download(fileName(document.name, extension), new Blob([mark, content]));
      } catch (error) {
        dossier.notices.message.value = `Nothing was exported. ${(error as Error).message}`;
      }
    });
  function loadNames() {
    const links = editor.paragraphs.flatMap(({ runs }) => runs.flatMap(({ link }) => link ?? []));
    return editor.pictures.loadNames(links).catch(console.warn);
  }
  async function fetchPictures() {
    await Promise.allSettled(picturesIn(editor.paragraphs).map((it) => editor.pictures.load(it)));
  }
  /** Comments and suggestions may be private, so they go out only when they are asked for. */
  async function word(hasMarkup: boolean) {
    const { id } = document;
    const own = { text: editor.state!.doc, formatting: formattingOf(editor.state!) };
    const read = () => dossier.get("drafts/{document}", { document: id });
    const sheetOf = ({ text, formats, basis }: Draft) => ({
      text: textOf(text),
      formatting: toFormatting(textOf(text), formats),
      origin: { document: id, basis },
    });
    if (!hasMarkup) {
      // What is on screen can be exported with no peer, though nothing can then say which version it is.
      const { unsaved, obstacle } = editor.writer;
      const draft =
        unsaved.peek() || obstacle.peek() ? undefined : await read().catch(console.warn);
      const file = await toWord(draft ? sheetOf(draft) : own, editor.pictures);
      tellOfOmissions(desk, "word");
      return file;
    }
    for (let tries = 0, draft = await read(); tries < MOST_TRIES; tries++) {
      const { listed } = await dossier.get("suggestions", { document: id });
      const threads = (await dossier.get("comments", { limit: MOST_COMMENTS })).filter(isOpen);
      const { text } = draft;
      if (text !== (draft = await read()).text) continue;
      const file = await toWord(sheetOf(draft), editor.pictures, listed, threads);
      tellOfOmissions(desk, "word", threads);
      return file;
    }
    throw new Error("A colleague is typing in it. Try again when they pause.");
  }
  function markdown() {
    tellOfOmissions(desk, "markdown");
    return toMarkdown(withCitations(editor.paragraphs, editor.pictures.names));
  }
  function plainText() {
    tellOfOmissions(desk, "plain");
    return withoutMarks(citedText(editor.text, editor.paragraphs, editor.pictures.names));
  }
  async function paper() {
    await Promise.all([fetchPictures(), loadNames()]);
    tellOfOmissions(desk, "paper");
    print();
  }
  return (
    <Menu
      label="File"
      choices={[
        ["Export for Word", exported("docx", () => word(false))],
        (dossier.threads.value.some(isOpen) || editor.suggester!.total.value > 0) && [
          withMarkup(desk),
          exported("docx", () => word(true)),
        ],
        ["Export as Markdown", exported("md", markdown)],
        ["Export as plain text", exported("txt", plainText)],
        ["Print…", paper],
        canEdit && ["Rename…", () => renameDocument(dossier, document)],
        canEdit && ["Delete…", () => deleteDocument(dossier, document)],
      ]}
    />
  );
}

/** Says what the document loses in some medium. If any comments are `carried`, so are its suggestions. */
export function tellOfOmissions({ dossier, editor }: AtDesk, medium: Medium, carried?: Thread[]) {
  const { paragraphs, pictures, text, document } = editor;
  const lost: string[] = [];
  const missing = picturesIn(paragraphs).filter((it) => !pictures.loaded.has(it)).length;
  if (missing && /word|paper/.test(medium))
    lost.push(`${count(missing, "picture")}, which could not be fetched or shown`);
  const ids = new Set(carried?.map(({ id }) => id));
  const threads = dossier.threads.value.filter((it) => it.document === document && !ids.has(it.id));
  const resolved = threads.filter((it) => it.resolved).length;
  if (threads.length > resolved)
    lost.push(
      `${count(threads.length - resolved, "comment")}, which “${withMarkup({ dossier, editor })}” includes`,
    );
  const waiting = editor.suggester!.total.value;
  if (waiting && !carried) lost.push(`${count(waiting, "suggestion")} that nobody has accepted`);
  if (resolved) lost.push(count(resolved, "resolved comment"));
  const losses = [
    ...lost.map((what) => ({ what })),
    ...omissionsOf(paragraphs, medium, pictures.names),
  ];
  const openings = paragraphs.map((it) => ({
    ...it,
    text: it.runs.map(({ text }) => text).join(""),
  }));
  const all = [
    ...describeStrayLabels(strayLabels(openings)),
    ...describeLosses(losses),
    ...describeMarksLeftOut(text, medium !== "plain"),
  ];
  if (all.length) dossier.notices.message.value = all.join(" ");
}
