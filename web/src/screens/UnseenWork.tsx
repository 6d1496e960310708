// A warning for someone who is about to exclude whatever work has not reached them.

import type { Within } from "./Shell";

/** While a colleague types, their peer is always a few keystrokes ahead. That is not being behind. */
const KEYSTROKES_IN_FLIGHT = 100;

export function UnseenWork({ dossier }: Within) {
  const colleagues = dossier.status.value!.peers.filter(
    ({ state, stuck }) => state === "in_sync" || (state === "syncing" && !stuck),
  );
  if (!colleagues.length) {
    return (
      <p class="note warning">
        You are not in sync with any colleague just now, so there may be work that you have not
        seen.
      </p>
    );
  }
  return colleagues.some(({ expected }) => expected > KEYSTROKES_IN_FLIGHT) ? (
    <p class="note warning">
      Work is still arriving from a colleague. Wait for it if you can, then look again.
    </p>
  ) : null;
}
