// A Word file without the stars and hashes that ask for formatting. Nothing in a text says whether a
// star is one of those or part of the evidence, so the user is shown each line that would change.

import { type Paragraph, withoutMarks } from "../export/paragraphs";
import { closeDialog } from "../parts/Dialog";
import { type Fields, Form } from "../parts/Form";

interface Props {
  paragraphs: Paragraph[];
  save(paragraphs: Paragraph[]): void;
}

export function FairCopy({ paragraphs, save }: Props) {
  const marked = [...paragraphs.entries()].filter(([, { runs }]) => runs.some((it) => it.isMark));
  async function submit(ticked: Fields) {
    save(paragraphs.map((paragraph, line) => (ticked[line] ? withoutMarks(paragraph) : paragraph)));
    closeDialog();
  }
  return (
    <Form action="Export" submit={submit} cancel={closeDialog}>
      <p>
        {marked.length
          ? "In each ticked line, the highlighted characters will be left out. Untick any line in which they are part of what was said."
          : "This document has no such marks, so it is exported as it is."}
      </p>
      <div class="fair-copy">
        {marked.map(([line, paragraph]) => (
          <label key={line}>
            <input type="checkbox" name={String(line)} defaultChecked={!isDoubtful(paragraph)} />{" "}
            <bdi>{paragraph.runs.map((it) => (it.isMark ? <mark>{it.text}</mark> : it.text))}</bdi>
          </label>
        ))}
      </div>
    </Form>
  );
}

/** Beside a number, a star, hash or bracket is as likely to be arithmetic as formatting. */
function isDoubtful({ runs, isQuoted }: Paragraph): boolean {
  const touchesNumber = (index: number) =>
    /\p{N}$/u.test(runs[index - 1]?.text ?? "") || /^\p{N}/u.test(runs[index + 1]?.text ?? "");
  const comparesNumber =
    isQuoted && /^[\s>=]*\P{L}*\p{N}/u.test(runs.map((it) => it.text).join(""));
  return comparesNumber || runs.some(({ isMark }, index) => isMark && touchesNumber(index));
}
