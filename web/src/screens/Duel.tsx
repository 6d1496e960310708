// Two people who removed each other, face to face, and why it came out as it did.

import { Avatar, Name } from "../parts/Name";
import type { Deed } from "../peer/types";

export function Duel({ removals }: { removals: [Deed, Deed] }) {
  const [first, second] = removals.toSorted((one, other) => +other.stands - +one.stands);
  return (
    <figure class="duel">
      <Side own={first} rival={second} />
      <div class="blows">
        <Blow removal={first} direction="onward" />
        <Blow removal={second} direction="backward" />
      </div>
      <Side own={second} rival={first} />
      <figcaption>
        <strong>A duel.</strong> They removed each other, and neither removal had seen the other.{" "}
        <Verdict first={first} second={second} /> Every computer decides it the same way, whichever
        it heard of first.
      </figcaption>
    </figure>
  );
}

function Side({ own, rival }: { own: Deed; rival: Deed }) {
  return (
    <div class={`side ${rival.stands ? "beaten" : ""}`}>
      <Avatar person={own.author} />
      <Name person={own.author} />
    </div>
  );
}

function Blow({ removal, direction }: { removal: Deed; direction: "onward" | "backward" }) {
  return (
    <p class={`blow ${direction} ${removal.stands ? "" : "fallen"}`}>
      <span class="act">
        removed <Name person={removal.who!} />
      </span>{" "}
      · {removal.stands ? "stands" : "does not stand"}
    </p>
  );
}

/** If only one of the two stands, it is the first. */
function Verdict({ first, second }: { first: Deed; second: Deed }) {
  if (second.stands) return <>Both stand, so both were removed.</>;
  if (!first.stands) return <>Neither stands.</>;
  const winner = <Name person={first.author} />;
  return first.is_carried ? (
    <>The trustees backed {winner}, and they have the last word.</>
  ) : (
    <>{winner}’s side is the more senior, and so it wins.</>
  );
}
