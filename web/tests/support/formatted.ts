// Formatting written out so that a test can read it: `heading 1: <bold>Pier</bold>`.

import type { Text } from "@codemirror/state";
import { type Paragraph, paragraphsOf } from "../../src/export/paragraphs";
import { Formatting, type RichText } from "../../src/format/formatting";
import { labelOf } from "../../src/format/numbering";
import { toFormatting } from "../../src/format/wire";
import { textOf } from "../../src/text/units";
import type { Laptop } from "./laptop";
import { DOCUMENT, type Office } from "./office";

export function paragraphsIn({ text, spans }: RichText): Paragraph[] {
  return paragraphsOf(textOf(text), Formatting.plain(text.length).set(spans));
}

export function spell(paragraphs: Paragraph[]): string[] {
  return paragraphs.map(({ style, number, runs }) => {
    const level =
      "depth" in style ? style.depth : style.kind === "heading" ? style.level : undefined;
    const name = [style.kind, level, number && `#${number}`]
      .filter((it) => it !== undefined)
      .join(" ");
    const texts = runs.map(({ text, emphases, link, note }) => {
      const names = [...emphases, link ?? []].flat().join(" ");
      return note ? `[${note.number}]` : names ? `<${names}>${text}</>` : text;
    });
    return (
      (style.kind === "plain" ? "" : `${name}: `) +
      texts.join("").replace(/(<[^/][^>]*>)([^<]*)<\/>\1/g, "$1$2")
    );
  });
}

/** What a peer has saved. */
export async function savedDocument(
  office: Office,
  laptop: Laptop,
  name = DOCUMENT,
): Promise<[Text, Formatting]> {
  const documents: { id: string; name: string }[] = await office.ask(laptop, "documents");
  const { id } = documents.find((it) => it.name === name)!;
  const { text, formats } = await office.ask(laptop, `history/${id}/1000000000`);
  return [textOf(text), toFormatting(textOf(text), formats)];
}

export async function saved(office: Office, laptop: Laptop, name = DOCUMENT): Promise<string[]> {
  return spell(paragraphsOf(...(await savedDocument(office, laptop, name))));
}

/** Each paragraph as it is read, with the label of an item before it. */
export function lines(rich: RichText): string[] {
  return paragraphsIn(rich).map(({ clause, runs }) => {
    const label = clause ? `${labelOf(clause)} ` : "";
    return label + runs.map(({ text, reference }) => reference?.reading ?? text).join("");
  });
}
