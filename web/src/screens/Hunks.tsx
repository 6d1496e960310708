// The differences between two versions of a document, each with some text around it.

import { itemLabel } from "../format/numbering";
import { referenceAt } from "../format/references";
import { describeExhibit, exhibitAt, parseStyle, type Style } from "../format/styles";
import { withStriking } from "../parts/striking";
import type { Comparison, Reformatted, Run } from "../peer/types";
import { listOf, nameOf } from "../words";
import type { Within } from "./Shell";

export function Hunks({
  dossier,
  comparison: { hunks, reformatted },
  isBackward,
}: Within & { comparison: Comparison; isBackward: boolean }) {
  return (
    <>
      {hunks.map((hunk) => (
        <blockquote class="excerpt" dir="auto">
          {hunk[0]?.is_cut && "…"}
          {hunk.map((run) => (
            <Change dossier={dossier} run={run} isBackward={isBackward} />
          ))}
          {hunk.length > 1 && hunk.at(-1)!.is_cut && "…"}
        </blockquote>
      ))}
      {reformatted.map((change) => (
        <blockquote class="excerpt" dir="auto">
          {change.text}
          <small class="credit">
            {describe(change)}
            {change.author && `, by ${nameOf(dossier.person(change.author))}`}
          </small>
        </blockquote>
      ))}
    </>
  );
}

const LOOKS = {
  bold: "bold",
  italic: "in italics",
  underline: "underlined",
  strike: "struck through",
  code: "of fixed width",
};
const STYLES = {
  plain: "normal text",
  heading: "a heading",
  bullet: "a bulleted item",
  number: "a numbered item",
  quote: "a quotation",
  row: "a row of a table",
  note: "a footnote",
  picture: "the caption of a picture",
  break: "the end of a page",
  header: "the header of every page",
};

function describe({ attribute, value }: Reformatted): string {
  if (attribute === "paragraph") return `now ${describeStyle(parseStyle(value))}`;
  if (attribute === "note")
    return value ? "now refers to another footnote" : "no longer refers to a footnote";
  if (attribute === "direction")
    return (
      { rtl: "now runs from the right", ltr: "now runs from the left" }[value] ??
      "now runs as its letters do"
    );
  if (attribute === "anchor") return `${value ? "now" : "no longer"} what a reference leads to`;
  if (attribute === "link" && referenceAt(value)) return "now refers to another clause";
  if (attribute !== "link") return `${value ? "now" : "no longer"} ${LOOKS[attribute]}`;
  return value
    ? `now links to ${exhibitAt(value) ? describeExhibit(value) : value}`
    : "no longer a link";
}

/** An item can be given another number, and still be an item. */
function describeStyle(style: Style): string {
  if (style.kind === "plain" && style.indent)
    return `a paragraph within level ${style.indent} of a list`;
  if (style.kind !== "number") return STYLES[style.kind];
  const { depth, start, isDotted } = style;
  if (isDotted)
    return `a clause numbered like 4.2 at level ${depth + 1}${typeof start === "number" ? `, which starts at ${start}` : ""}`;
  if (typeof start === "number") return `item ${itemLabel(depth, start)}`;
  return `${STYLES.number} at level ${depth + 1}${start ? ", which continues the numbering above" : ""}`;
}

/** Some text, with who is behind its being in only one of the two versions. */
function Change({ dossier, run, isBackward }: Within & { run: Run; isBackward: boolean }) {
  const { fate, author, coauthors, deleted_by, follows_exclusion } = run;
  const text =
    run.picture == null ? (
      withStriking(run.text, run.struck)
    ) : (
      <i>
        The picture “<bdi>{run.picture}</bdi>”
      </i>
    );
  if (fate === "same") return <>{text}</>;
  const Tag = fate === "added" ? "ins" : "del";
  // The other form of a word that was only lengthened or shortened has the credit.
  if (!author) return <Tag>{text}</Tag>;
  const name = (key: string) => nameOf(dossier.person(key));
  const [writer, deleters] = [[author, ...coauthors], deleted_by].map((keys) =>
    listOf(keys.map(name)),
  );
  const parts = run.parts?.map(({ text, author }) => `“${text}” by ${name(author)}`);
  const isInLater = (fate === "added") !== isBackward;
  const cause = isInLater
    ? deleters
      ? follows_exclusion
        ? `back, as the deletion by ${deleters} is excluded`
        : `deleted by ${deleters} in only one of the two`
      : `written by ${writer}${parts ? `: ${parts.join(", ")}` : ""}`
    : deleters
      ? `${run.picture == null ? "deleted" : "removed"} by ${deleters}`
      : follows_exclusion
        ? `by ${writer}, excluded`
        : `written by ${writer} in only one of the two`;
  return (
    <>
      <Tag title={`${writer} wrote this`}>{text}</Tag>
      <small class="credit" dir="auto">
        {cause}
      </small>
    </>
  );
}
