// Work that is intact on a damaged disk, and cannot be applied because it follows work that is lost.

import { Abridged } from "../parts/Abridged";
import type { StrandedPassage } from "../peer/types";

const DEEDS: Record<StrandedPassage["kind"], string> = {
  wrote: "Written",
  deleted: "Deleted",
  struck: "Struck out",
  unstruck: "No longer struck out",
  commented: "Said in a comment",
  attached: "Attached as an exhibit",
  formatted: "Formatted",
  renamed: "A new name, given",
  set: "Set",
};

interface Props {
  passages: StrandedPassage[];
  /** Whether any is neither restored nor dismissed. */
  isWaiting: boolean;
  mayRestore: boolean;
  isBusy: boolean;
  act(route: "restore" | "dismiss"): void;
}

export function StrandedWork({ passages, isWaiting, mayRestore, isBusy, act }: Props) {
  return (
    <section aria-label="Stranded work">
      <h2>Stranded by damage to this disk</h2>
      <p class="soft">
        This followed work that the disk has lost. Restoring copies its text into new documents, and
        gives its formats and settings again.
      </p>
      {passages.map(({ kind, document, text, how, withheld }) => (
        <article class="card">
          <p>
            {DEEDS[kind]}
            {document && " in "}
            <bdi>{document}</bdi>
            {how && ` (${how})`}
          </p>
          <blockquote class="excerpt" dir="auto">
            <Abridged text={text} />
          </blockquote>
          {withheld && <p class="soft">It cannot be given again in full, because {withheld}.</p>}
        </article>
      ))}
      {isWaiting && (
        <div class="buttons start">
          {mayRestore && (
            <button disabled={isBusy} onClick={() => act("restore")}>
              Restore the stranded work
            </button>
          )}
          <button class="quiet" disabled={isBusy} onClick={() => act("dismiss")}>
            Dismiss it
          </button>
        </div>
      )}
    </section>
  );
}
