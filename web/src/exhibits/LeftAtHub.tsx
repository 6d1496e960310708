// Whether the user's own exhibits are left at a hub, so that she can close her laptop.

import { Failure } from "../parts/Form";
import { useAnswer, useTicks } from "../parts/hooks";
import { withoutKeys } from "../parts/Name";
import type { Dossier } from "../peer/dossier";
import { sizeOf } from "./files";

const READ_MS = 700;
/** The peer asks a hub again only if its last word is old or in doubt. */
const ASK_MS = 10_000;

export function LeftAtHub({ dossier }: { dossier: Dossier }) {
  useAnswer(() => dossier.get("exhibit-tree", { limit: 0, ask: true }), [useTicks(ASK_MS)]);
  const { value, failure } = useAnswer(() => dossier.get("left-exhibits"), [useTicks(READ_MS)]);
  if (!value) return <Failure message={failure} />;
  const { is_done, is_stuck, message, files_due, bytes, bytes_due } = value;
  return (
    <p
      class={is_done ? "soft" : is_stuck ? "note warning" : "note"}
      aria-label="Exhibits at hubs"
      role="group"
    >
      {withoutKeys(message)}{" "}
      {files_due > 0 && !is_stuck && (
        <>
          Keep this laptop on: {sizeOf(bytes_due)} to go.
          <progress aria-label="Left so far" value={bytes - bytes_due} max={bytes} />
        </>
      )}
    </p>
  );
}
