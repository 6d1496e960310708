// Warnings for someone who is about to exclude whatever work has not reached them.

import type { Status } from "../peer/types";

/** While a colleague types, their peer is always a few keystrokes ahead. That is not being behind. */
const KEYSTROKES_IN_FLIGHT = 100;

export function UnseenWork({ peers }: Pick<Status, "peers">) {
  const colleagues = peers.filter(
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

/** For when the dossier has more operations than it had at the preview. */
export function ArrivedSince({ lookAgain }: { lookAgain(): void }) {
  return (
    <p class="note">
      More has arrived since this was worked out, and their part of it will not be kept.{" "}
      <button type="button" onClick={lookAgain}>
        Look again
      </button>
    </p>
  );
}
