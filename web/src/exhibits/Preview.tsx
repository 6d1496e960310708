// Showing a picture or a PDF that a colleague has attached.

import { useEffect, useMemo, useRef, useState } from "preact/hooks";
import { Failure } from "../parts/Form";
import { useAnswer } from "../parts/hooks";
import { shorten } from "../words";
import type { Pdf } from "./pdf";
import { read } from "./reading";

const SHOWN_CHARS = 200_000;
const UNREADABLE = "This file cannot be shown. It may be damaged, or protected by a password.";

/** A PDF opens at `page`. */
export function Preview({ content, name, page }: { content: Blob; name: string; page?: number }) {
  if (content.type === "application/pdf") return <Pages content={content} first={page ?? 1} />;
  if (content.type.startsWith("image/")) return <Picture content={content} name={name} />;
  return <Words content={content} />;
}

/** What a search finds in a Word document, an e-mail or a text. */
function Words({ content }: { content: Blob }) {
  const [isOpen, setOpen] = useState(false);
  const { value, failure } = useAnswer(
    async () => (isOpen ? read(content) : undefined),
    [content, isOpen],
  );
  const words = value?.parts.filter(Boolean).join("\n\n") ?? "";
  return (
    <>
      <p class="soft">Only PDFs and photographs are shown here. Save a copy to open this one.</p>
      <details onToggle={() => setOpen(true)}>
        <summary>The words in it</summary>
        <Failure message={failure} />
        {value?.gap && <p class="note">It {value.gap}.</p>}
        <p class="page-words" dir="auto">
          {shorten(words, SHOWN_CHARS)}
        </p>
        {words.length > SHOWN_CHARS && <p class="note">Save a copy to read the rest.</p>}
      </details>
    </>
  );
}

function Picture({ content, name }: { content: Blob; name: string }) {
  const address = useMemo(() => URL.createObjectURL(content), [content]);
  const [isBroken, setBroken] = useState(false);
  useEffect(() => () => URL.revokeObjectURL(address), [address]);
  if (isBroken) return <p class="soft">{UNREADABLE}</p>;
  return <img class="preview" src={address} alt={name} onError={() => setBroken(true)} />;
}

function Pages({ content, first }: { content: Blob; first: number }) {
  const pdf = useMemo<Promise<Pdf>>(
    async () => (await import("./pdf")).Pdf.open(content),
    [content],
  );
  useEffect(() => () => void pdf.then((opened) => opened.close()), [pdf]);
  const [number, setNumber] = useState(first);
  const frame = useRef<HTMLDivElement>(null);
  const { value, failure } = useAnswer(async () => {
    const opened = await pdf;
    const canvas = await opened.draw(number, frame.current!.clientWidth * devicePixelRatio);
    return { canvas, text: await opened.text(number), number, pages: await opened.pages() };
  }, [pdf, number]);
  useEffect(() => frame.current!.replaceChildren(...(value ? [value.canvas] : [])), [value]);
  const turn = (to: number) => to >= 1 && to <= value!.pages && setNumber(to);
  return (
    <>
      {failure ? <p class="soft">{UNREADABLE}</p> : !value && <p class="soft">Drawing…</p>}
      {value && value.pages > 1 && (
        <div class="buttons start pager">
          <button disabled={number === 1} onClick={() => turn(number - 1)}>
            Previous
          </button>
          <label>
            Page{" "}
            <input
              type="number"
              value={number}
              onChange={({ currentTarget }) => turn(Math.round(currentTarget.valueAsNumber))}
            />{" "}
            of {value.pages}
          </label>
          <button disabled={number === value.pages} onClick={() => turn(number + 1)}>
            Next
          </button>
        </div>
      )}
      <div ref={frame} class="preview" role="img" aria-label={`Page ${value?.number ?? 1}`} />
      {value?.text && (
        <details>
          <summary>The words on this page</summary>
          <p class="page-words" dir="auto">
            {value.text}
          </p>
        </details>
      )}
    </>
  );
}
