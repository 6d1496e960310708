// What copied text refers to, and must bring with it elsewhere: its footnotes, and its pictures.

import type { EditorState } from "@codemirror/state";
import type { EditorView } from "@codemirror/view";
import { contentOf } from "../exhibits/files";
import { attachPicture } from "../exhibits/pictures";
import { toHtml } from "../export/html";
import { type Paragraph, paragraphsOf, picturesIn } from "../export/paragraphs";
import { ATTRIBUTES, type RichText, shiftSpans } from "../format/formatting";
import { styledLines } from "../format/numbering";
import { fromHtml } from "../import/html";
import type { Dossier } from "../peer/dossier";
import { noteStarts } from "./footnotes";
import { formattingOf, styleSpan, wantFormats } from "./state";

/** The pictures that were last copied in this window. Any page can write to the clipboard, so that cannot say so. */
let copied: { dossier: Dossier; pictures: string[] } | undefined;

/** Some paragraphs as markup. The text of their footnotes goes in an attribute, where other programs pass it over. */
export function withBelongings(
  state: EditorState,
  dossier: Dossier,
  paragraphs: Paragraph[],
): string {
  copied = { dossier, pictures: picturesIn(paragraphs) };
  const wanted = new Set(
    paragraphs.flatMap(({ runs }) => runs.flatMap(({ note }) => note?.label ?? [])),
  );
  for (const { style } of paragraphs) if (style.kind === "note") wanted.delete(style.label);
  if (!wanted.size) return toHtml(paragraphs);
  const all = paragraphsOf(state.doc, formattingOf(state));
  const notes = all.filter(({ style }) => style.kind === "note" && wanted.has(style.label));
  return toHtml(paragraphs, encodeURIComponent(toHtml(notes).toWellFormed()));
}

/** The footnotes that came with some markup. */
export function notesIn(html: string): RichText | undefined {
  const [, encoded] = /data-footnotes="([^"]*)"/.exec(html) ?? [];
  try {
    return encoded ? fromHtml(decodeURIComponent(encoded)) : undefined;
  } catch {
    return;
  }
}

/** What adds those of some footnotes that are referred to and have no text, each before that of the next reference. */
export function missingNotes(state: EditorState, notes: RichText) {
  const [starts, formatting] = [noteStarts(state), formattingOf(state)];
  const references = formatting.runs.note
    .between(1, state.doc.length + 1)
    .filter(({ value }) => value);
  const styles = notes.spans.filter(({ attribute }) => attribute === "paragraph");
  const added = [...new Set(references.map(({ value }) => value))].flatMap((label) => {
    const own = starts.has(label) ? [] : styles.filter(({ value }) => value === `note ${label}`);
    if (!own.length) return [];
    const [from, to] = [own[0].from, `${notes.text}\n`.indexOf("\n", own.at(-1)!.to - 1)];
    const { to: after } = references.find(({ value }) => value === label)!;
    const later = references
      .filter((it) => it.from >= after)
      .map(({ value }) => starts.get(value) ?? 0);
    const next = later.find((start) => start > after);
    return [{ at: next ? next - 1 : state.doc.length, from, to }];
  });
  let growth = 0;
  const spans = added
    .sort((one, other) => one.at - other.at)
    .flatMap(({ at, from, to }) => {
      const within = notes.spans.map((it) => ({
        ...it,
        from: Math.max(it.from, from),
        to: Math.min(it.to, to + 1),
      }));
      const start = at + growth + 1;
      growth += to - from + 1;
      const plain = ATTRIBUTES.map((attribute) => ({
        attribute,
        from: start,
        to: at + growth + 1,
        value: "",
      }));
      return [
        ...plain,
        ...shiftSpans(
          within.filter((it) => it.from < it.to),
          start - from,
        ),
      ];
    });
  const changes = added.map(({ at, from, to }) => ({
    from: at,
    insert: `\n${notes.text.slice(from, to)}`,
  }));
  return { changes, effects: wantFormats.of(spans), sequential: true };
}

/** Attaches here those of some missing pictures that were copied from another dossier, and shows them. Gives the rest. */
export async function bringPictures(
  view: EditorView,
  dossier: Dossier,
  missing: string[],
): Promise<string[]> {
  const [source, left] = [copied, new Set(missing)];
  if (!source || source.dossier.id === dossier.id || !source.pictures.some((it) => left.has(it)))
    return missing;
  const { exhibits } = await source.dossier.get("exhibits");
  for (const { id, name } of exhibits.filter(
    ({ id }) => left.has(id) && source.pictures.includes(id),
  )) {
    const exhibit = await contentOf(source.dossier, id)
      .then((content) => attachPicture(dossier, new File([content], name)))
      .catch(console.warn);
    const { state } = view;
    if (!exhibit || !view.dom.isConnected || state.readOnly) continue;
    const spans = styledLines(state.doc, formattingOf(state)).flatMap(([line, style]) =>
      style.kind === "picture" && style.exhibit === id
        ? styleSpan(state.doc.line(line).from, { ...style, exhibit })
        : [],
    );
    view.dispatch({ effects: wantFormats.of(spans) });
    left.delete(id);
  }
  return [...left];
}
