// A picture of who did what to whom. Where the line splits, neither side knew of the other.

import { useState } from "preact/hooks";
import { Name } from "../parts/Name";
import type { Deed } from "../peer/types";
import { claimedTime, nameOf, tint } from "../words";
import type { Within } from "./Shell";

const SHOWN_AT_FIRST = 12;
const LANE_WIDTH = 22;
const LANES_DRAWN = 8;

/** One operation, and the lines through its row. */
interface Row {
  deed: Deed;
  lane: number;
  /** The lanes that join it from above, that pass it by, and that leave it below. */
  joining: number[];
  passing: number[];
  leaving: number[];
}

/** Newest first. Each lane carries a line down to one operation that is still to come. */
function layOut(deeds: Deed[]): Row[] {
  const [parents, lanes] = [directParents(deeds), [] as (string | null)[]];
  const lanesWhere = (test: (awaited: string | null) => boolean) =>
    lanes.flatMap((awaited, lane) => (test(awaited) ? [lane] : []));
  const freeLane = () => lanesWhere((awaited) => !awaited)[0] ?? lanes.length;
  return deeds.toReversed().map((deed) => {
    const joining = lanesWhere((awaited) => awaited === deed.id);
    const passing = lanesWhere((awaited) => !!awaited && awaited !== deed.id);
    const lane = joining[0] ?? freeLane();
    for (const joined of joining) lanes[joined] = null;
    const leaving = parents.get(deed.id)!.map((parent, index) => {
      const next = index ? freeLane() : lane;
      lanes[next] = parent;
      return next;
    });
    return { deed, lane, joining, passing, leaving };
  });
}

function pastsOf(deeds: Deed[]): Map<string, Set<string>> {
  const pasts = new Map<string, Set<string>>();
  for (const { id, follows } of deeds) {
    pasts.set(id, new Set(follows.flatMap((parent) => [parent, ...(pasts.get(parent) ?? [])])));
  }
  return pasts;
}

/** Leaves out the links that other links imply. */
function directParents(deeds: Deed[]): Map<string, string[]> {
  const pasts = pastsOf(deeds);
  const direct = (follows: string[]) =>
    [...new Set(follows)].filter(
      (parent) => !follows.some((other) => pasts.get(other)?.has(parent)),
    );
  return new Map(deeds.map(({ id, follows }) => [id, direct(follows)]));
}

/** For each half of a duel, the other half. */
function duelsIn(deeds: Deed[]): Map<Deed, Deed> {
  const [pasts, revocations] = [pastsOf(deeds), deeds.filter(({ kind }) => kind === "revoke")];
  const answers = (one: Deed, other: Deed) =>
    one.author.key === other.who?.key && !pasts.get(one.id)!.has(other.id);
  const rivalOf = (one: Deed) =>
    revocations.find((other) => other !== one && answers(one, other) && answers(other, one));
  return new Map(revocations.flatMap((one) => (rivalOf(one) ? [[one, rivalOf(one)!]] : [])));
}

export function PermissionHistory({ dossier }: Within) {
  const [shown, setShown] = useState(SHOWN_AT_FIRST);
  const all = dossier.deeds.value;
  const [rows, duels] = [layOut(all.slice(-shown)), duelsIn(all.slice(-shown))];
  const lanes = Math.min(
    LANES_DRAWN,
    1 + Math.max(0, ...rows.flatMap((row) => [row.lane, ...row.leaving])),
  );
  return (
    <section>
      <h2>How it came to this</h2>
      <p class="soft">
        Newest first. Where the line splits, neither side had heard of the other. Dates are as
        claimed, and decide nothing.
      </p>
      <ol class="deeds" aria-label="Permission history">
        {rows.map((row) => (
          <li key={row.deed.id} class={row.deed.stands ? "" : "fallen"}>
            <Lines row={row} lanes={lanes} />
            <Caption deed={row.deed} rival={duels.get(row.deed)} />
          </li>
        ))}
      </ol>
      {all.length > shown && <button onClick={() => setShown(shown * 3)}>Show earlier</button>}
    </section>
  );
}

function Lines({
  row: { deed, lane, joining, passing, leaving },
  lanes,
}: {
  row: Row;
  lanes: number;
}) {
  const x = (lane: number) => (lane + 0.5) * LANE_WIDTH;
  const curve = (from: number, to: number, top: number, bottom: number) =>
    `M${x(from)} ${top}C${x(from)} ${(top + bottom) / 2} ${x(to)} ${(top + bottom) / 2} ${x(to)} ${bottom}`;
  const lines = [
    ...joining.map((from) => curve(from, lane, 0, 50)),
    ...passing.map((by) => curve(by, by, 0, 100)),
    ...leaving.map((to) => curve(lane, to, 50, 100)),
  ];
  return (
    <div class="lines" style={{ width: `${lanes * LANE_WIDTH}px` }} aria-hidden="true">
      <svg viewBox={`0 0 ${lanes * LANE_WIDTH} 100`} preserveAspectRatio="none">
        <path d={lines.join("")} />
      </svg>
      <span class={`dot ${tint(deed.author.key)}`} style={{ left: `${x(lane)}px` }} />
    </div>
  );
}

function Caption({ deed, rival }: { deed: Deed; rival?: Deed }) {
  const { kind, author, who, role, stands, grounds } = deed;
  const subject = who && <Name person={who} />;
  const act = {
    create: "made the dossier",
    grant: (
      <>
        made {subject} {role === "reader" ? "a" : "an"} {role}
      </>
    ),
    revoke: <>removed {subject}</>,
    endorse: (
      <>
        confirmed the {role ? "appointment" : "removal"} of {subject}
      </>
    ),
  }[kind];
  const isRemarkable = !stands || !!rival;
  return (
    <div class="caption">
      <p>
        <span class="act">
          <Name person={author} /> {act}
        </span>
        {isRemarkable && (
          <>
            {" "}
            <span class={`badge ${stands ? "" : "warning"}`}>
              {stands ? "Stands" : "Does not stand"}
            </span>
          </>
        )}
      </p>
      {rival && (
        <small>
          A duel: {nameOf(rival.author)} removed {nameOf(author)} too, and neither removal had seen
          the other. {verdict(deed, rival)}
        </small>
      )}
      {!stands && !rival && <small>{grounds[0]?.sentence}</small>}
      <small>{claimedTime(deed.claimed_at_s)}</small>
    </div>
  );
}

function verdict(deed: Deed, rival: Deed): string {
  if (deed.is_carried) return "The trustees carried this one.";
  if (deed.stands) return rival.stands ? "" : "This one has the more senior backing.";
  return rival.is_carried
    ? "The trustees carried the other."
    : rival.stands
      ? "The other has the more senior backing."
      : "";
}
