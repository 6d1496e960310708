// Reading a PDF, a page at a time. Only the parts of the file that a page needs are read.

import { useEffect, useLayoutEffect, useMemo, useRef, useState } from "preact/hooks";
import { useAnswer } from "../parts/hooks";
import { go, route } from "../route";
import { rangeOf, UNREADABLE } from "./files";
import { highlight, sought } from "./highlighting";
import type { Pdf } from "./pdf";
import type { Shown } from "./Preview";
import { useZoom } from "./Zoom";

export function Pages({ dossier, exhibit: { id, bytes } }: Shown) {
  const pdf = useMemo<Promise<Pdf>>(
    async () =>
      (await import("./pdf")).Pdf.open(bytes, (from, to) => rangeOf(dossier, id, from, to)),
    [],
  );
  useEffect(() => () => void pdf.then((opened) => opened.close(), console.warn), []);
  const wanted = Math.max(1, Math.floor(route.value.at ?? 1) || 1);
  const [zoom, zoomButtons] = useZoom();
  const [viewer, sheet] = [useRef<HTMLDivElement>(null), useRef<HTMLDivElement>(null)];
  const width = useWidth(viewer);
  const { value: pages } = useAnswer(async () => (await pdf).pages(), []);
  const number = Math.min(wanted, pages ?? wanted);
  const { value, failure } = useAnswer(
    async () => (width ? (await pdf).draw(wanted, width * zoom) : undefined),
    [wanted, width, zoom],
  );
  useEffect(() => viewer.current!.scrollTo({ top: 0 }), [value?.number]);
  useEffect(() => {
    sheet.current!.replaceChildren(...(value ? [value.canvas, value.layer] : []));
    const match = sought.peek();
    if (value && match?.id === id && match.page === value.number)
      highlight(value.pieces, match)?.scrollIntoView({ block: "center", inline: "nearest" });
  }, [value]);
  const place = (at: number) =>
    ({ dossier: dossier.id, page: "exhibits", document: id, at }) as const;
  const turn = (to: number) => to >= 1 && to <= pages! && go(place(to), "replace");
  const copyLink = () =>
    navigator.clipboard.writeText(dossier.link("exhibits", place(number))).then(
      () =>
        (dossier.notices.message.value = "Copied. Paste it as the address of a link in the text."),
      ({ message }) => (dossier.notices.message.value = message),
    );
  return (
    <>
      {pages && (
        <div class="buttons start pager">
          {pages > 1 && (
            <>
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
                of {pages}
              </label>
              <button disabled={number === pages} onClick={() => turn(number + 1)}>
                Next
              </button>
            </>
          )}
          {zoomButtons}
          <button onClick={copyLink}>Cite this page</button>
        </div>
      )}
      {number < wanted && <p class="note">It has no page {wanted}. This is its last.</p>}
      {failure ? <p class="soft">{UNREADABLE}</p> : !value && <p class="soft">Drawing…</p>}
      <div ref={viewer} class="viewer" tabIndex={0} role="group" aria-label={`Page ${number}`}>
        <div ref={sheet} class="preview" />
      </div>
    </>
  );
}

/** The width of an element, which is zero until it has been laid out. */
function useWidth(element: { current: HTMLElement | null }): number {
  const [width, setWidth] = useState(0);
  useLayoutEffect(() => {
    const measure = () => setWidth(element.current!.clientWidth);
    addEventListener("resize", measure);
    measure();
    return () => removeEventListener("resize", measure);
  }, []);
  return width;
}
