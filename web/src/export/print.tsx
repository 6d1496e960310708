// The editor draws only what is on screen, so a printer is given a copy of the whole.

import { render } from "preact";
import type { Pictures } from "../exhibits/pictures";
import { Unsettled } from "../parts/Unsettled";
import type { Collisions } from "../peer/types";
import { withCitations } from "./citations";
import { toElements } from "./html";
import { isStrayNote, type Paragraph, type Run, visible, withNotesInOrder } from "./paragraphs";

/** Until the returned function is called, printing the page prints this text, under any warning. */
export function offerToPrint(
  read: () => { paragraphs: Paragraph[]; collisions?: Collisions; pictures: Pictures },
): () => void {
  const paper = document.getElementById("printed")!;
  const lay = () => {
    const { paragraphs: all, collisions, pictures } = read();
    const paragraphs = withNotesInOrder(
      withCitations(all, pictures.names).filter((it) => !isStrayNote(it)),
    );
    const predicate = "below came out as nobody wrote, and nobody has yet chosen a wording";
    const warning = collisions ? (
      <Unsettled {...collisions} predicate={predicate} />
    ) : (
      <p class="note warning">
        This was printed before it had been checked for sentences that came out as nobody wrote.
      </p>
    );
    for (const run of paragraphs.flatMap(({ runs }) => runs)) run.text = visible(run.text);
    const draw = (exhibit: string, width?: number) => {
      const { address } = pictures.loaded.get(exhibit) ?? {};
      return address ? (
        <img src={address} width={width} alt="Picture" />
      ) : (
        <i>A picture that has not been fetched</i>
      );
    };
    // A browser that cannot write in a page's margins prints the header once, as a line.
    const hasHeader = paragraphs[0]?.style.kind === "header" && "CSSMarginRule" in window;
    const header = hasHeader ? paragraphs.shift()!.runs : [];
    document.documentElement.style.setProperty("--page-header", asCssString(header));
    render([warning, toElements(paragraphs, draw)], paper);
  };
  const clear = () => {
    document.documentElement.style.removeProperty("--page-header");
    render(null, paper);
  };
  const offer = new AbortController();
  addEventListener("beforeprint", lay, { signal: offer.signal });
  addEventListener("afterprint", clear, { signal: offer.signal });
  return () => offer.abort();
}

function asCssString(runs: Run[]): string {
  const words = runs.map(({ text, reference, note }) => reference?.reading ?? note?.number ?? text);
  return `"${CSS.escape(words.join(""))}"`;
}
