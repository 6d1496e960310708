// Showing a file that a colleague has attached, and that is on this laptop.

import { useEffect, useRef, useState } from "preact/hooks";
import { Failure } from "../parts/Form";
import { useAnswer } from "../parts/hooks";
import type { Dossier } from "../peer/dossier";
import type { Exhibit } from "../peer/types";
import { route } from "../route";
import { UNREADABLE } from "./files";
import { Pages } from "./Pages";
import { useZoom } from "./Zoom";

export interface Shown {
  dossier: Dossier;
  exhibit: Exhibit;
}

export function Preview({ type, ...shown }: Shown & { type: string }) {
  if (type === "application/pdf") return <Pages {...shown} />;
  if (type.startsWith("image/")) return <Picture {...shown} type={type} />;
  return <Words {...shown} />;
}

/** What a search reads in any other file. It opens at the match that the address names. */
function Words({ dossier, exhibit: { id: exhibit } }: Shown) {
  const { at: first, length } = route.value;
  const [at, setAt] = useState(first);
  const [zoom, zoomButtons] = useZoom();
  const { value, failure, isStale } = useAnswer(
    () =>
      dossier.get("exhibits/{exhibit}/words", { exhibit, at, length: at === first ? length : 0 }),
    [at],
  );
  const sheet = useRef<HTMLDivElement>(null);
  useEffect(
    () => sheet.current?.querySelector("mark")?.scrollIntoView({ block: "center" }),
    [value],
  );
  const turn = (label: string, to?: number | null) => (
    <button disabled={isStale || typeof to !== "number"} onClick={() => setAt(to!)}>
      {label}
    </button>
  );
  const hasWords = value?.parts.some(({ words }) => words.join("").trim());
  return (
    <>
      <p class="soft">
        Only PDFs and photographs are shown here. Save a copy to open this one as it is laid out.
      </p>
      <Failure message={failure} />
      {value?.gap && <p class="note">It {value.gap}.</p>}
      {value && hasWords && (
        <>
          <div class="buttons start pager">
            <h2>The words in it</h2>
            {(value.earlier ?? value.later ?? false) !== false && [
              turn("Earlier", value.earlier),
              turn("Later", value.later),
            ]}
            {zoomButtons}
          </div>
          <div ref={sheet} class="page-words" style={{ fontSize: `${zoom}em` }}>
            {value.parts.map(({ place, words: [before, match, after] }, nth) => (
              <p dir="auto">
                {place && place !== value.parts[nth - 1]?.place && <small>{place}</small>}
                {before}
                {match && <mark>{match}</mark>}
                {after}
              </p>
            ))}
          </div>
        </>
      )}
    </>
  );
}

function Picture({ dossier, exhibit: { id: exhibit, name }, type }: Shown & { type: string }) {
  const { value: address, failure } = useAnswer(async () => {
    const content = await dossier.get("exhibits/{exhibit}/content", { exhibit });
    return URL.createObjectURL(content.slice(0, content.size, type));
  }, []);
  const [isBroken, setBroken] = useState(false);
  const [width, setWidth] = useState<number>();
  const [zoom, zoomButtons] = useZoom();
  useEffect(() => () => address && URL.revokeObjectURL(address), [address]);
  if (isBroken) return <p class="soft">{UNREADABLE}</p>;
  if (!address) return <Failure message={failure} />;
  return (
    <>
      <div class="buttons start pager">{zoomButtons}</div>
      <div class="viewer" tabIndex={0} role="group" aria-label="Picture">
        <img
          class="preview"
          src={address}
          alt={name}
          style={width ? { width: `calc(${zoom} * min(100%, ${width}px))` } : { maxWidth: "100%" }}
          onLoad={({ currentTarget }) => setWidth(currentTarget.naturalWidth)}
          onError={() => setBroken(true)}
        />
      </div>
    </>
  );
}
