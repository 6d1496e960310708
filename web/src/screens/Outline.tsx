// A document's headings, each of which leads to its place.

import { useEffect, useState } from "preact/hooks";
import type { Editor } from "../editor/editor";
import { count, shorten } from "../words";

/** Finding the headings reads every line, so it is not done at every keystroke. */
const REFRESH_MS = 700;
/** A flood of headings must not freeze the page. */
const LISTED = 1000;

export function Outline({ editor }: { editor: Editor }) {
  const [headings, setHeadings] = useState(() => editor.headings());
  useEffect(() => {
    const timer = setInterval(() => setHeadings(editor.headings()), REFRESH_MS);
    return () => clearInterval(timer);
  }, [editor]);
  return (
    <aside class="comments outline" aria-label="Outline">
      {!headings.length && <p class="soft">The headings of this document will be listed here.</p>}
      {headings.slice(0, LISTED).map(({ level, text }, index) => (
        <button
          class={`quiet depth-${level}`}
          dir="auto"
          onClick={() => editor.revealHeading(index)}
        >
          {shorten(text, 120)}
        </button>
      ))}
      {headings.length > LISTED && (
        <p class="soft">Not listed: {count(headings.length - LISTED, "more heading")}.</p>
      )}
    </aside>
  );
}
