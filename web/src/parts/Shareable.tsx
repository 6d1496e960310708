import { useState } from "preact/hooks";
import { encode } from "uqr";

/** An invitation that names many hubs is too long for a camera to read from a screen. */
const SCANNABLE_LENGTH = 1500;

/** A key or an invitation, to copy or to scan. */
export function Shareable({ what, text }: { what: string; text: string }) {
  const [isCopied, setCopied] = useState(false);
  const copy = () => navigator.clipboard.writeText(text).then(() => setCopied(true));
  return (
    <div class="shareable">
      {text.length <= SCANNABLE_LENGTH && <Scannable what={what} text={text} />}
      <div>
        <code>{text}</code>
        <button type="button" onClick={copy} aria-live="polite">
          {isCopied ? "Copied" : `Copy ${what}`}
        </button>
      </div>
    </div>
  );
}

function Scannable({ what, text }: { what: string; text: string }) {
  const { size, data } = encode(text, { border: 3 });
  const squares = data.flatMap((row, y) =>
    row.map((isDark, x) => (isDark ? `M${x} ${y}h1v1h-1z` : "")),
  );
  return (
    <svg viewBox={`0 0 ${size} ${size}`} role="img" aria-label={`The ${what}, as a code to scan`}>
      <path d={squares.join("")} />
    </svg>
  );
}
