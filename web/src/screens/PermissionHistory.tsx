// A picture of who did what to whom. Where the line splits, neither side knew of the other.

import { useState } from "preact/hooks";
import { Failure } from "../parts/Form";
import { useAnswer } from "../parts/hooks";
import { Name, Sentence } from "../parts/Name";
import { RECENT_DEEDS } from "../peer/dossier";
import type { CharterFate, Deed } from "../peer/types";
import { claimedTime, shownKey, tint } from "../words";
import { Duel } from "./Duel";
import type { Within } from "./Shell";

const SHOWN_AT_FIRST = 12;
const LANE_WIDTH = 22;
const LANES_DRAWN = 8;
const DUELS_DRAWN = 3;

const FATES: Record<CharterFate, string> = {
  in_force: "The present trustees",
  succeeded: "Replaced since",
  proposed: "Awaits votes",
  void: "Has no effect",
};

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

/** The name that comes with an invitation is no change, and needs no row of its own. */
function isIntroduction(deed: Deed, previous?: Deed): boolean {
  const isFirstName = deed.kind === "name" && !deed.former_name;
  const invited = previous?.kind === "grant" && previous.author.key === deed.author.key;
  return isFirstName && invited && previous.who?.key === deed.who?.key;
}

export function PermissionHistory({ dossier }: Within) {
  const [shown, setShown] = useState(SHOWN_AT_FIRST);
  // Names that come with invitations take no row, so twice as many deeds as rows are needed.
  const [recent, limit] = [dossier.deeds.value, Math.max(RECENT_DEEDS, 2 * shown)];
  const earlier = useAnswer(
    async () => (limit > RECENT_DEEDS ? dossier.get("permissions", { limit }) : undefined),
    [limit, recent],
  );
  const deeds = earlier.value ?? recent;
  const mayHaveEarlier = deeds[0]?.follows_unlisted;
  const all = deeds.filter((deed, index) => !isIntroduction(deed, deeds[index - 1]));
  const [rows, duels] = [layOut(all.slice(-shown)), duelsIn(all.slice(-shown))];
  const lanes = Math.min(
    LANES_DRAWN,
    1 + Math.max(0, ...rows.flatMap((row) => [...row.joining, ...row.leaving])),
  );
  const pairs = [...duels].filter(([one, other]) => all.indexOf(one) < all.indexOf(other));
  return (
    <section>
      <h2>How it came to this</h2>
      {pairs.slice(-DUELS_DRAWN).map((pair) => (
        <Duel key={pair[0].id} removals={pair} />
      ))}
      <p class="soft">
        Newest first. Where the line splits, neither side had heard of the other. Dates are as
        claimed, and decide nothing.
      </p>
      <ol class="deeds" aria-label="Permission history">
        {rows.map((row) => (
          <li key={row.deed.id} class={row.deed.stands ? "" : "fallen"}>
            <Lines row={row} lanes={lanes} />
            <Caption deed={row.deed} isInDuel={duels.has(row.deed)} />
          </li>
        ))}
      </ol>
      <Failure message={earlier.failure} />
      {(all.length > shown || mayHaveEarlier) && (
        <button onClick={() => setShown(shown * 3)}>Show earlier</button>
      )}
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
  const curve = (from: number, to: number) => `M${x(from)} 0C${x(from)} 1 ${x(to)} 1 ${x(to)} 2`;
  const straight = passing.map((by) => curve(by, by));
  const above = [...straight, ...joining.map((from) => curve(from, lane))];
  const below = [...straight, ...leaving.map((to) => curve(lane, to))];
  return (
    <div class="lines" style={{ width: `${lanes * LANE_WIDTH}px` }} aria-hidden="true">
      {[above, below].map((lines) => (
        <svg viewBox={`0 0 ${lanes * LANE_WIDTH} 2`} preserveAspectRatio="none">
          <path d={lines.join("")} />
        </svg>
      ))}
      {deed.kind !== "name" && (
        <span class={`dot ${tint(deed.author.key)}`} style={{ left: `${x(lane)}px` }} />
      )}
    </div>
  );
}

function Caption({ deed, isInDuel }: { deed: Deed; isInDuel: boolean }) {
  const { kind, author, who, role, demotes_to, stands, grounds } = deed;
  const subject = who && <Name person={who} />;
  const act = {
    create: "made the dossier",
    grant: (
      <>
        made {subject} {role === "reader" ? "a" : "an"} {role}
      </>
    ),
    revoke: demotes_to ? (
      <>
        changed the role of {subject} to {demotes_to}
      </>
    ) : (
      <>removed {subject}</>
    ),
    charter: <Sentence text={deed.summary} />,
    endorse: subject ? (
      <>
        confirmed the {role ? "appointment" : demotes_to ? "demotion" : "removal"} of {subject}
      </>
    ) : deed.charter?.is_acknowledgement ? (
      "saw the result of the vote"
    ) : (
      "voted for the new trustees"
    ),
    name: (
      <>
        named {deed.former_name ? <code>{who && shownKey(who)}</code> : "a member"} “
        <bdi>{deed.name}</bdi>”
        {deed.former_name && (
          <>
            , in place of “<bdi>{deed.former_name}</bdi>”
          </>
        )}
      </>
    ),
  }[kind];
  const isRemarkable = !stands || isInDuel;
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
        {kind === "charter" && deed.charter && (
          <>
            {" "}
            <span class={`badge ${deed.charter.fate === "in_force" ? "" : "warning"}`}>
              {FATES[deed.charter.fate]}
            </span>
          </>
        )}
      </p>
      {!stands && !isInDuel && <small>{grounds[0]?.sentence}</small>}
      <small>
        {isInDuel && "A duel · "}
        {claimedTime(deed.claimed_at_s)}
      </small>
    </div>
  );
}
