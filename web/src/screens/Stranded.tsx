// Typing that could not be saved where it was typed, shown in its sentence as that then read.

import { isRefused } from "../text/kept";
import { discardStranded, type Stranded as Typing, strandedIn } from "../text/stranded";

export function Stranded({ document }: { document: string }) {
  const all = strandedIn(document);
  if (!all.length) return null;
  return (
    <section class="banner stacked stranded" aria-label="Typing that is not saved">
      <p role="alert">
        <strong>This typing is not saved.</strong> The text that you typed it in has changed since,
        and there it could have read as nobody meant.{" "}
        {all.some(([name]) => isRefused(name))
          ? "This browser cannot keep it: copy what you still want before you close this window."
          : "It is kept in this browser: copy what you still want."}
      </p>
      {all.map(([name, typing]) => (
        <div key={name}>
          <blockquote class="excerpt" dir="auto">
            <Marked {...typing} />
          </blockquote>
          {!typing.changes.length && <p class="soft">You changed the formatting of this.</p>}
          <button class="quiet" onClick={() => discardStranded(name)}>
            Discard
          </button>
        </div>
      ))}
    </section>
  );
}

function Marked({ was, changes }: Typing) {
  const parts = changes.map(({ from, to, insert }, index) => (
    <>
      {was.slice(changes[index - 1]?.to ?? 0, from)}
      {from < to && <del>{was.slice(from, to)}</del>}
      {insert && <ins>{insert}</ins>}
    </>
  ));
  return <>{[...parts, was.slice(changes.at(-1)?.to)]}</>;
}
