// Making sure of who someone is.

import type { IdentityCheck } from "../peer/types";
import { Name } from "./Name";

/** A key as twelve words, laid out to be read aloud. */
export function Fingerprint({ words }: { words: string }) {
  return (
    <p class="fingerprint" translate={false}>
      {words.split(" ").map((word) => (
        <span>{word} </span>
      ))}
    </p>
  );
}

export function Identity({ person, fingerprint, similar }: IdentityCheck) {
  return (
    <div class="identity">
      <p>
        The fingerprint of <Name person={person} />
      </p>
      <Fingerprint words={fingerprint} />
      {similar.map((other) => (
        <p class="note warning">
          They could be mistaken for <Name person={other} withKey />
        </p>
      ))}
    </div>
  );
}

export function HowToCompare() {
  return (
    <small>
      They see their own on their first page. Have them read you all twelve words, in person or on a
      call.
    </small>
  );
}
