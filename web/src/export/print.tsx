// The editor draws only what is on screen, so a printer is given a copy of the whole.

import { type ComponentChild, h, render } from "preact";
import { type Block, blocksOf, type Run } from "../text/markdown";

/** Until the returned function is called, printing the page prints this text. */
export function offerToPrint(text: () => string): () => void {
  const paper = document.getElementById("printed")!;
  const lay = () => render(blocksOf(text()).map(printed), paper);
  const clear = () => render(null, paper);
  const offer = new AbortController();
  addEventListener("beforeprint", lay, { signal: offer.signal });
  addEventListener("afterprint", clear, { signal: offer.signal });
  return () => offer.abort();
}

function printed({ kind, level, depth, marker, isQuoted, runs }: Block) {
  if (kind === "rule") return <hr />;
  const properties = {
    dir: "auto",
    class: isQuoted ? "quoted" : "",
    style: { marginInlineStart: `${depth * 1.5}em` },
  };
  return h(
    kind === "heading" ? `h${level}` : "p",
    properties,
    marker && `${marker} `,
    runs.map(styled),
  );
}

function styled({ text, styles }: Run): ComponentChild {
  return styles.reduce<ComponentChild>((inner, style) => h(style, null, inner), text);
}
