// Who is connected, how far along each is, and why anything is stuck.

import { Field, Form } from "../parts/Form";
import { Avatar, Name } from "../parts/Name";
import { post } from "../peer/client";
import type { Partner, Status } from "../peer/types";
import { count } from "../words";
import { Hubs } from "./Hubs";
import type { Within } from "./Shell";

export function Sync({ dossier }: Within) {
  const status = dossier.status.value;
  if (!status) return null;
  const isReachable = dossier.isReachable.value;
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
      {obstacles(status, isReachable).map((obstacle) => (
        <p class="note warning">{obstacle}</p>
      ))}
      <h2>Connected now</h2>
      {!peers.length && (
        <p class="soft">
          Nobody.{" "}
          {isReachable &&
            !status.disk_full &&
            dossier.canEdit.value &&
            "Carry on writing: your work is saved here, and goes out by itself when a colleague can be reached."}
        </p>
      )}
      <ul class="rows" aria-label="Connected colleagues">
        {peers.map((peer) => (
          <Row key={peer.person.key} {...peer} />
        ))}
      </ul>
      {peers.length > 0 && (
        <p class="soft">
          You connect to a few colleagues at a time, and they pass your work on to the rest.
        </p>
      )}
      {isReachable && <Hubs dossier={dossier} />}
      <details>
        <summary>A colleague is online, but does not appear</summary>
        <p class="soft">
          Their computer may have moved to another network. Ask any admin for the dossier’s
          invitation, which carries their present address.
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

function obstacles({ complete, disk_full, held }: Status, isReachable: boolean): string[] {
  return [
    !isReachable &&
      "Tideline is not running on this computer, so nothing is being saved or sent. Start it again.",
    !complete && "Your copy is not complete yet. You can write once a colleague has sent the rest.",
    disk_full &&
      "The disk is full, so nothing new can be saved. Free some space; nothing saved is lost.",
    held > 0 && `Waiting for earlier work to arrive before showing ${count(held, "edit")}.`,
  ].filter((obstacle) => typeof obstacle === "string");
}

function Row({ person, state, lacks, received, expected, stuck }: Partner) {
  const moving = [
    expected > 0 && `about ${count(expected, "edit")} to come`,
    lacks > 0 && `${count(lacks, "edit")} to send`,
  ].filter(Boolean);
  const words = {
    in_sync: "Up to date: you both see the same",
    syncing: `Syncing: ${moving.join(", ") || "comparing notes"}`,
    removed: "Removed, and is sent nothing new",
    unwelcome: "Takes you to be removed, and sends you nothing new",
  }[state];
  return (
    <li>
      <Avatar person={person} />
      <div>
        <Name person={person} withKey />
        <small>{words}</small>
        {state === "syncing" && expected > 0 && (
          <progress aria-label="Received" value={received} max={received + expected} />
        )}
        {stuck && <p class="note warning">Stuck, because {stuck}.</p>}
      </div>
    </li>
  );
}
