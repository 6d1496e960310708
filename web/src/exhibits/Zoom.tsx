// How large an exhibit is shown.

import { useState } from "preact/hooks";

/** As shares of the size at which it opens, which fits the window. */
const STEPS = [0.5, 0.75, 1, 1.25, 1.5, 2, 3, 4];

/** The present zoom, and the buttons that change it. */
export function useZoom() {
  const [zoom, setZoom] = useState(1);
  const [smaller, larger] = [-1, 1].map((by) => STEPS[STEPS.indexOf(zoom) + by]);
  const buttons = (
    <span class="zoom" role="group" aria-label="Zoom">
      <button aria-label="Zoom out" disabled={!smaller} onClick={() => setZoom(smaller)}>
        −
      </button>
      <button title="Back to the usual size" onClick={() => setZoom(1)}>
        {zoom * 100}%
      </button>
      <button aria-label="Zoom in" disabled={!larger} onClick={() => setZoom(larger)}>
        +
      </button>
    </span>
  );
  return [zoom, buttons] as const;
}
