// The ways in which a document leaves the editor, each of which says what it leaves out.

import { toDocx } from "../export/docx";
import { withComments } from "../export/docx-comments";
import { forWord } from "../export/docx-pictures";
import { download, fileName } from "../export/download";
import { toMarkdown } from "../export/markdown";
import { describeMarksLeftOut } from "../export/marks";
import { type Medium, omissionsOf } from "../export/omissions";
import { picturesIn } from "../export/paragraphs";
import { describeStrayLabels, strayLabels } from "../format/fixed-labels";
import { describeLosses } from "../import/losses";
import { Menu } from "../parts/Menu";
import type { Document, Thread } from "../peer/types";
import { withoutMarks } from "../text/direction";
import { textOf } from "../text/units";
import { count } from "../words";
import type { AtDesk } from "./Desk";
import { warnOfCollisions } from "./ExportWarning";
import { deleteDocument, renameDocument } from "./Filing";

const WITH_COMMENTS = "Export with comments (.docx)";
/** More than a document has, while bounding what a colleague can have this page fetch. */
const MOST_COMMENTS = 10_000;

export function FileMenu({ dossier, editor, document }: AtDesk & { document: Document }) {
  const [canEdit, desk] = [dossier.canEdit.value, { dossier, editor }];
  const isOpen = (thread: Thread) => thread.document === document.id && !thread.resolved;
  const exported = (extension: string, write: () => BlobPart | Promise<BlobPart>) => () =>
    warnOfCollisions(dossier, document.id, async () => {
      try {
        const content = await write();
        // A reader drops the first U+FEFF of a file, so one that belongs to the text is written twice.
        const mark = typeof content === "string" && content.startsWith("\ufeff") ? "\ufeff" : "";
        download(fileName(document.name, extension), new Blob([mark, content]));
      } catch (error) {
        dossier.notices.message.value = `Nothing was exported. ${(error as Error).message}`;
      }
    });
  async function fetchPictures() {
    const [all, { pictures }] = [picturesIn(editor.paragraphs), editor];
    await Promise.allSettled(all.map((exhibit) => pictures.load(exhibit)));
    return [...pictures.loaded].filter(([exhibit]) => all.includes(exhibit));
  }
  /** Comments may be private, so they go out only when they are asked for. */
  async function word(hasComments: boolean) {
    const converted = (await fetchPictures()).map(
      async ([id, it]) => [id, await forWord(it)] as const,
    );
    const pictures = new Map(await Promise.all(converted));
    const all = hasComments ? await dossier.get("comments", { limit: MOST_COMMENTS }) : [];
    const threads = all.filter(isOpen);
    const { paragraphs, comments } = withComments(textOf(editor.text), editor.paragraphs, threads);
    tellOfOmissions(desk, "word", threads);
    return toDocx(paragraphs, pictures, comments);
  }
  function markdown() {
    tellOfOmissions(desk, "markdown");
    return toMarkdown(editor.paragraphs);
  }
  function plainText() {
    tellOfOmissions(desk, "plain");
    return withoutMarks(editor.text);
  }
  async function paper() {
    await fetchPictures();
    tellOfOmissions(desk, "paper");
    print();
  }
  return (
    <Menu
      label="File"
      choices={[
        ["Export for Word", exported("docx", () => word(false))],
        dossier.threads.value.some(isOpen) && [WITH_COMMENTS, exported("docx", () => word(true))],
        ["Export as Markdown", exported("md", markdown)],
        ["Export as plain text", exported("txt", plainText)],
        ["Print…", paper],
        canEdit && ["Rename…", () => renameDocument(dossier, document)],
        canEdit && ["Delete…", () => deleteDocument(dossier, document)],
      ]}
    />
  );
}

/** Says what the document loses in some medium, in which only the `carried` comments go with it. */
export function tellOfOmissions(
  { dossier, editor }: AtDesk,
  medium: Medium,
  carried: Thread[] = [],
) {
  const { paragraphs, pictures, text, document } = editor;
  const lost: string[] = [];
  const missing = picturesIn(paragraphs).filter((it) => !pictures.loaded.has(it)).length;
  if (missing && /word|paper/.test(medium))
    lost.push(`${count(missing, "picture")}, which could not be fetched or shown`);
  const ids = new Set(carried.map(({ id }) => id));
  const threads = dossier.threads.value.filter((it) => it.document === document && !ids.has(it.id));
  const resolved = threads.filter((it) => it.resolved).length;
  if (threads.length > resolved)
    lost.push(`${count(threads.length - resolved, "comment")}, which “${WITH_COMMENTS}” includes`);
  if (resolved) lost.push(count(resolved, "resolved comment"));
  const losses = [...lost.map((what) => ({ what })), ...omissionsOf(paragraphs, medium)];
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
