import { useState } from "preact/hooks";
import { encode } from "uqr";

/** A key or an invitation, to copy or to scan. */
export function Shareable({ what, text }: { what: string; text: string }) {
  const [isCopied, setCopied] = useState(false);
  const { size, data } = encode(text, { border: 3 });
  const squares = data.flatMap((row, y) =>
    row.map((isDark, x) => (isDark ? `M${x} ${y}h1v1h-1z` : "")),
  );
  const copy = () => navigator.clipboard.writeText(text).then(() => setCopied(true));
  return (
    <div class="shareable">
      <svg viewBox={`0 0 ${size} ${size}`} role="img" aria-label={`The ${what}, as a code to scan`}>
        <path d={squares.join("")} />
      </svg>
      <div>
        <code>{text}</code>
        <button type="button" onClick={copy} aria-live="polite">
          {isCopied ? "Copied" : `Copy ${what}`}
        </button>
      </div>
    </div>
  );
}
