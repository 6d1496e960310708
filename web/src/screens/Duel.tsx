// Two people who removed or demoted each other, face to face, and why it came out as it did.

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
        <strong>A duel.</strong>{" "}
        {verbOf(first) === verbOf(second)
          ? `They ${verbOf(first)} each other`
          : "One removed the other, who had demoted them"}
        , and neither had heard of the other’s act. <Verdict first={first} second={second} /> Every
        computer decides it the same way, whichever it heard of first.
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
        {verbOf(removal)} <Name person={removal.who!} />
      </span>{" "}
      · {removal.stands ? "stands" : "does not stand"}
    </p>
  );
}

/** If only one of the two stands, it is the first. */
function Verdict({ first, second }: { first: Deed; second: Deed }) {
  if (second.stands) return <>Both stand, so both lost their role.</>;
  if (!first.stands) return <>Neither stands.</>;
  const [winner, overruling] = [<Name person={first.author} />, second.overruled_by];
  if (overruling === "trustees")
    return <>The trustees backed {winner}, and they have the last word.</>;
  if (!overruling) return <>Only the act of {winner} stands.</>;
  if (overruling.senior.key === first.author.key)
    return <>{winner}’s side is the more senior, and so it wins.</>;
  return (
    <>
      {winner} wins because <Name person={overruling.senior} />, who is senior to{" "}
      <Name person={second.author} />, took that side.
    </>
  );
}

function verbOf({ demotes_to }: Deed): string {
  return demotes_to ? "demoted" : "removed";
}
