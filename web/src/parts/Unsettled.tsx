// A warning that quotes sentences which read as nobody wrote them, wherever their marks cannot show.

import type { Collision, Collisions } from "../peer/types";
import { count, shorten } from "../words";
import { withStriking } from "./striking";

const QUOTED = 5;
const QUOTED_CHARS = 240;

/** `predicate` follows "2 sentences", and says what is or would be the matter with them. */
export function Unsettled({ total, listed, predicate }: Collisions & { predicate: string }) {
  if (!total) return null;
  const quoted = listed.slice(0, QUOTED);
  return (
    <div class="note warning unsettled">
      <p>
        <strong>{count(total, "sentence")}</strong> {predicate}:
      </p>
      <ul>
        {quoted.flatMap((collision) =>
          spoiltBy(collision).map((text, nth) => (
            <li>
              <q dir="auto">
                {withStriking(shorten(text, QUOTED_CHARS), nth ? [] : collision.struck)}
              </q>{" "}
              in <bdi>{collision.document_name}</bdi>
            </li>
          )),
        )}
        {total > quoted.length && <li>and {total - quoted.length} more</li>}
      </ul>
    </div>
  );
}

/** A collision's text, and the other lines in which a move has left some of its words. */
function spoiltBy({ text, left_behind }: Collision): string[] {
  return [...new Set([text, ...left_behind.map(({ line }) => line)])].slice(0, QUOTED);
}
