// Paragraphs as elements, for the printer and for the clipboard.

import { type ComponentChild, h, render } from "preact";
import { bulletAt, itemLabel, labelOf, rankOf } from "../format/numbering";
import { spellReference } from "../format/references";
import { type Item, spellStyle, TAGS } from "../format/styles";
import { withoutMarks } from "../text/direction";
import { exactly } from "../text/unseen";
import { blocksOf, cellsOf, directionOf, type Paragraph, type Run } from "./paragraphs";

/** As far as the style sheet sets in each level of a list. */
const INDENT_EMS = 2.1;
/** A label with more characters than this, and two for each level, has no room to hang beside its item. */
const HANGING_CHARS = 5;
const LIST_LOOKS = [{}, { type: "a", class: "letters" }, { type: "i", class: "roman" }] as const;

/** `draw` gives what stands above a caption. */
export function toElements(
  paragraphs: Paragraph[],
  draw?: (exhibit: string, width?: number) => ComponentChild,
): ComponentChild[] {
  return blocksOf(paragraphs).map((block, index, blocks) => {
    const [{ style, number, runs, anchors }] = block;
    if ("depth" in style) return block.some(isBeyondLists) ? block.map(labelled) : lists(block, 0);
    if (style.kind === "row") return table(block);
    const content = runs.map(styled);
    if (style.kind === "break" || style.kind === "header")
      return (
        <p {...directed(runs)} class={`page-${style.kind}`} data-style={style.kind}>
          {content}
        </p>
      );
    if (style.kind === "heading") return h(`h${style.level}`, directed(runs), content);
    if (style.kind === "quote") return <blockquote {...directed(runs)}>{content}</blockquote>;
    if (style.kind === "picture")
      return (
        <p {...directed(runs)} class="picture" data-style={spellStyle(style)}>
          {draw?.(style.exhibit, style.width)}
          {content}
        </p>
      );
    if (style.kind === "plain" && style.indent) {
      const marginInlineStart = `${style.indent * INDENT_EMS}em`;
      return (
        <p {...directed(runs)} data-style={spellStyle(style)} style={{ marginInlineStart }}>
          {content}
        </p>
      );
    }
    // Only the first paragraph of a footnote has its number.
    const goesOn = index > 0 && spellStyle(blocks[index - 1][0].style) === spellStyle(style);
    const note = style.kind === "note" && {
      "data-style": spellStyle(style),
      "data-label": goesOn ? undefined : number,
    };
    return (
      <p
        {...directed(runs)}
        class={note ? "footnote" : undefined}
        data-anchor={anchors?.[0]}
        {...note}
      >
        {content}
      </p>
    );
  });
}

/** The same as markup, whose spaces and other characters are to be taken as they are. */
export function toHtml(paragraphs: Paragraph[], footnotes?: string): string {
  const holder = document.createElement("div");
  exactly(() =>
    render(
      <div style={{ whiteSpace: "pre-wrap" }} data-footnotes={footnotes}>
        {toElements(paragraphs)}
      </div>,
      holder,
    ),
  );
  return holder.innerHTML;
}

function table(rows: Paragraph[]) {
  const cells = rows.map(cellsOf);
  return (
    <table>
      <tbody>
        {cells.map((row) => (
          <tr>
            {row.map((runs) => (
              <td {...directed(runs)}>{runs.map(styled)}</td>
            ))}
          </tr>
        ))}
      </tbody>
    </table>
  );
}

/** Whether a list would give it another label than it has. */
function isBeyondLists({ clause }: Paragraph): boolean {
  return !!clause && (!!clause.isDotted || rankOf(clause) !== clause.depth);
}

/** An item as a paragraph with its label written out, which is how any other program will show that label. */
function labelled({ style, clause, anchors, runs }: Paragraph) {
  const { depth } = style as Item;
  const own = style.kind === "number" ? { ...style, start: clause!.number } : style;
  const hanging = {
    marginInlineStart: `${(depth + 1) * INDENT_EMS}em`,
    textIndent: `-${INDENT_EMS}em`,
  };
  return (
    <p {...directed(runs)} data-style={spellStyle(own)} data-anchor={anchors?.[0]} style={hanging}>
      <span data-drawn="">{`${clause ? labelOf(clause) : bulletAt(depth)} `}</span>
      {runs.map(styled)}
    </p>
  );
}

/** The lists that some items make, none of which is shallower than `depth`. */
function lists(items: Paragraph[], depth: number): ComponentChild[] {
  const groups: { kind?: Item["kind"]; entries: { item?: Paragraph; below: Paragraph[] }[] }[] = [];
  for (const item of items) {
    const style = item.style as Item;
    if (style.depth > depth) {
      if (!groups.length) groups.push({ entries: [{ below: [] }] });
      groups.at(-1)!.entries.at(-1)!.below.push(item);
    } else {
      if (groups.at(-1)?.kind !== style.kind) groups.push({ kind: style.kind, entries: [] });
      groups.at(-1)!.entries.push({ item, below: [] });
    }
  }
  const isLong = ({ number }: Paragraph) =>
    number !== undefined && itemLabel(depth, number).length > HANGING_CHARS + 2 * depth;
  return groups.map(({ kind, entries }) => {
    if (!kind) return <ul>{lists(entries[0].below, depth + 1)}</ul>;
    const children = entries.map(({ item, below }) => (
      <li
        {...directed(item!.runs)}
        value={item!.number}
        data-anchor={item!.anchors?.[0]}
        data-long-label={isLong(item!) || undefined}
      >
        {item!.runs.map(styled)}
        {lists(below, depth + 1)}
      </li>
    ));
    if (kind === "bullet") return <ul>{children}</ul>;
    return (
      <ol {...LIST_LOOKS[depth % 3]} start={entries[0].item!.number}>
        {children}
      </ol>
    );
  });
}

/** A paste heeds only this program's own word on direction, since others set it on everything. */
function directed(runs: Run[]) {
  const direction = directionOf(runs);
  return { dir: direction ?? "auto", "data-direction": direction } as const;
}

function styled({ text, emphases, link, note, reference }: Run): ComponentChild {
  if (note) return <sup data-note={note.label}>{note.number}</sup>;
  const content = emphases.reduce<ComponentChild>(
    (inner, it) => h(TAGS[it], null, inner),
    reference ? (
      <span data-reference={spellReference(reference)}>{reference.reading}</span>
    ) : (
      withoutMarks(text)
    ),
  );
  return link ? <a href={link}>{content}</a> : content;
}
