// Who is connected, how far along each is, and why anything is stuck.

import { useEffect } from "preact/hooks";
import { LeftAtHub } from "../exhibits/LeftAtHub";
import { Failure, Field, Form } from "../parts/Form";
import { useAnswer, useTicks } from "../parts/hooks";
import { Avatar, Name, withoutKeys } from "../parts/Name";
import { post } from "../peer/client";
import type { HubStatus, Partner, Status } from "../peer/types";
import { claimedTime, count } from "../words";
import { Hubs } from "./Hubs";
import type { Within } from "./Shell";

/** A hub that comes or goes, or a path that becomes direct, changes nothing in the dossier. */
const NETWORK_REVIEW_MS = 2000;
const FEW_COLLEAGUES = 10;

export function Sync({ dossier }: Within) {
  useEffect(() => {
    const timer = setInterval(dossier.refreshStatus, NETWORK_REVIEW_MS);
    return () => clearInterval(timer);
  }, [dossier]);
  const status = dossier.status.value;
  if (!status) return null;
  const isRunning = dossier.isReachable.value;
  // A status that has gone stale claims nothing.
  const isReachable = isRunning && dossier.isAnswering.value;
  const peers = isReachable ? status.peers : [];
  return (
    <div class="page">
      <h1>Sync</h1>
      <p class="lead">{count(status.operations, "edit")} saved on this computer.</p>
      {status.set_aside > 0 && (
        <p class="soft">
          {count(status.set_aside, "excluded edit")} set aside, so as not to slow this dossier. You
          can still read and restore that work under Excluded work.
        </p>
      )}
      {isRunning && !isReachable && <p class="note warning">Tideline is not answering just now.</p>}
      {obstacles(status, isRunning).map((obstacle) => (
        <p class="note warning">{obstacle}</p>
      ))}
      <h2>Connected now</h2>
      {!peers.length && (
        <p class="soft">
          {isRunning && !isReachable ? "That is not known." : "Nobody."}{" "}
          {isReachable &&
            !status.disk_full &&
            dossier.canEdit.value &&
            "Carry on writing: your work is saved here, and goes out by itself when a colleague can be reached."}
        </p>
      )}
      {isReachable && status.isolation && (
        <p class="note" aria-label="Why nobody is connected">
          {status.isolation.message} {status.isolation.hint}
        </p>
      )}
      <ul class="rows" aria-label="Connected colleagues">
        {peers.map((peer) => (
          <Row key={peer.person.key} {...peer} isHeldBack={!!status.listening} />
        ))}
      </ul>
      {peers.length > 0 && (
        <p class="soft">
          You connect to a few colleagues at a time, and they pass your work on to the rest.
        </p>
      )}
      {isReachable && <Absent dossier={dossier} peers={peers} />}
      {isReachable && status.hubs.map((hub) => <AtHub key={hub.key ?? hub.place} {...hub} />)}
      {isReachable && <LeftAtHub dossier={dossier} />}
      {isReachable && <Hubs dossier={dossier} />}
      <details>
        <summary>A colleague is online, but does not appear</summary>
        <p class="soft">
          On different networks, you both need a hub. If an admin added one since you last synced,
          this computer has not heard of it. Ask them for the dossier’s invitation, which names it.
        </p>
        <Form action="Connect" submit={({ ticket }) => post("join", { ticket: ticket.trim() })}>
          <Field label="Invitation">
            <textarea name="ticket" rows={3} required spellcheck={false} />
          </Field>
        </Form>
      </details>
    </div>
  );
}

function obstacles(status: Status, isReachable: boolean): string[] {
  const { complete, extract, disk_full, held, caveats = [], other_programs = [] } = status;
  const isArriving = !complete && !extract;
  return [
    !isReachable &&
      "Tideline is not running on this computer, so nothing is being saved or sent. Start it again.",
    !!extract && "This is the dossier as a file gave it. Any later work is not here.",
    isArriving &&
      "Your copy is not complete yet. You can write once a colleague has sent the rest.",
    isArriving &&
      "If nobody can send it, “tideline accept-loss --half-copy” in a terminal lets you work with what is here.",
    disk_full &&
      "The disk is full, so nothing new can be saved. Free some space; nothing saved is lost.",
    held > 0 && `Waiting for earlier work to arrive before showing ${count(held, "edit")}.`,
    // The banner says the same of a restored copy, and has a button for the command.
    ...caveats.filter((it) => !it.includes("`tideline sync")),
    status.awaited,
    status.stale,
    ...other_programs.filter((it) => !it.is_newer).map((it) => it.message),
  ].filter((obstacle) => typeof obstacle === "string");
}

/** Only a few colleagues are connected at a time, so the others are not called offline. */
function Absent({ dossier, peers }: Within & { peers: Partner[] }) {
  const { value = [], failure } = useAnswer(
    () => dossier.get("last-seen"),
    [useTicks(NETWORK_REVIEW_MS)],
  );
  const absent = value
    .filter(({ person }) => !peers.some((it) => it.person.key === person.key))
    .sort((one, other) => (other.last_edit_at_s ?? 0) - (one.last_edit_at_s ?? 0));
  if (!absent.length) return <Failure message={failure} />;
  return (
    <details open={absent.length <= FEW_COLLEAGUES}>
      <summary>{count(absent.length, "colleague")} not connected to you</summary>
      <ul class="rows" aria-label="Other colleagues">
        {absent.map(({ person, last_edit_at_s }) => (
          <li key={person.key}>
            <div>
              <Name person={person} />
              <small>
                {last_edit_at_s
                  ? `Last heard from in an edit dated ${claimedTime(last_edit_at_s)}`
                  : "No edit of theirs has reached you"}
              </small>
            </div>
          </li>
        ))}
      </ul>
    </details>
  );
}

function AtHub({ place, problem, detail, unposted, shortfall, receipt }: HubStatus) {
  if (problem)
    return (
      <p class="note warning" title={detail ?? undefined}>
        There is trouble with the hub at {place}: {problem}.
      </p>
    );
  if (typeof unposted !== "number") return null;
  return (
    <p class="soft">
      {unposted
        ? `${count(unposted, "edit")} not yet left at the hub at ${place}${shortfall ? `: ${shortfall}` : ""}.`
        : `Everything is left at the hub at ${place}, sealed, for colleagues who are away, except that the files of exhibits travel apart. ${withoutKeys(receipt ?? "That does not mean that colleagues have collected it.")}`}
    </p>
  );
}

function Row(props: Partner & { isHeldBack: boolean }) {
  const { person, state, relayed, lacks, received, expected, stuck, isHeldBack } = props;
  const moving = [
    expected > 0 && `about ${count(expected, "edit")} to come`,
    lacks > 0 && `${count(lacks, "edit")} to send`,
  ].filter(Boolean);
  const words = {
    in_sync: "Up to date: you both see the same",
    syncing:
      isHeldBack && !expected
        ? "Is sent nothing yet, since this copy may be an old one"
        : `Syncing: ${moving.join(", ") || "comparing notes"}`,
    removed: "Removed, and is sent nothing new",
    unwelcome: "Takes you to be removed, and sends you nothing new",
  }[state];
  return (
    <li>
      <Avatar person={person} />
      <div>
        <Name person={person} withKey />
        <small>{words}</small>
        <small>{relayed ? "Connected through a hub" : "Connected directly"}</small>
        {state === "syncing" && expected > 0 && (
          <progress aria-label="Received" value={received} max={received + expected} />
        )}
        {stuck && !isHeldBack && <p class="note warning">Stuck, because {stuck}.</p>}
      </div>
    </li>
  );
}
