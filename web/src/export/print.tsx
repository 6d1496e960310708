// The editor draws only what is on screen, so a printer is given a copy of the whole.

import { type ComponentChild, h, render } from "preact";
import { Unsettled } from "../parts/Unsettled";
import type { Collisions } from "../peer/types";
import { type Paragraph, paragraphsOf, type Run } from "./paragraphs";

/** Until the returned function is called, printing the page prints this text, under any warning. */
export function offerToPrint(read: () => { text: string; collisions: Collisions }): () => void {
  const paper = document.getElementById("printed")!;
  const lay = () => {
    const { text, collisions } = read();
    const predicate = "below came out as nobody wrote, and nobody has yet chosen a wording";
    const warning = <Unsettled {...collisions} predicate={predicate} />;
    render([warning, paragraphsOf(text).map(printed)], paper);
  };
  const clear = () => render(null, paper);
  const offer = new AbortController();
  addEventListener("beforeprint", lay, { signal: offer.signal });
  addEventListener("afterprint", clear, { signal: offer.signal });
  return () => offer.abort();
}

function printed({ level, isQuoted, runs }: Paragraph) {
  const properties = { dir: "auto", class: isQuoted ? "quoted" : "" };
  return h(level ? `h${level}` : "p", properties, runs.map(styled));
}

function styled({ text, styles }: Run): ComponentChild {
  return styles.reduce<ComponentChild>((inner, style) => h(style, null, inner), text);
}
