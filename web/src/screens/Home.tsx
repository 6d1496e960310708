// The first run, and the list of dossiers.

import { useEffect } from "preact/hooks";
import { openDialog } from "../parts/Dialog";
import { Fingerprint } from "../parts/Fingerprint";
import { Failure, Field, Form } from "../parts/Form";
import { useAnswer, useTicks } from "../parts/hooks";
import { Shareable } from "../parts/Shareable";
import { get, post } from "../peer/client";
import type { Identity, Summary } from "../peer/types";
import { link } from "../route";
import { hasUnreadable } from "../text/kept";
import { count, STANDINGS } from "../words";
import { Join, NewDossier } from "./Founding";
import { Protection } from "./Sealing";

/** Dossiers arrive, grow and are renamed while the list is on screen. */
const REFRESH_MS = 3000;

const Brand = () => (
  <p class="brand">
    <img src="/icon.svg" alt="" /> Tideline
  </p>
);

export function Welcome({ named }: { named(): void }) {
  return (
    <main class="front">
      <Brand />
      <h1>Write together, with no server in between</h1>
      <p class="lead">
        Your work is saved on this computer, and goes straight to your colleagues’ whenever they can
        be reached. There is no account to make.
      </p>
      <Form
        action="Continue"
        submit={({ name }) => post("identity", { name: name.trim() }).then(named)}
      >
        <Field
          label="Your name"
          hint="You go by it in dossiers that you make. In others, the admin who invites you names you."
        >
          <input name="name" required autofocus autocomplete="name" dir="auto" />
        </Field>
      </Form>
    </main>
  );
}

export function Home({ me, changed }: { me: Identity; changed(): void }) {
  const { value: dossiers, failure } = useAnswer(() => get("dossiers"), [useTicks(REFRESH_MS)]);
  useEffect(() => void (document.title = "Tideline"), []);
  return (
    <main class="front">
      <Brand />
      <h1>
        Hello, <bdi>{me.name}</bdi>
      </h1>
      <section>
        <h2>Your dossiers</h2>
        <Failure message={failure} />
        {hasUnreadable() && (
          <p class="note warning">
            This browser keeps unsaved typing that your key cannot read. If you typed it under
            another key, start Tideline with that key’s home, at this address, to save it.
          </p>
        )}
        {dossiers?.length === 0 && (
          <p class="soft">
            None yet. A dossier is a set of documents, and the people who may work on them.
          </p>
        )}
        <ul class="cards">
          {dossiers?.map((dossier) => (
            <Card key={dossier.id} {...dossier} />
          ))}
        </ul>
        <div class="buttons start">
          <button class="primary" onClick={() => openDialog("New dossier", <NewDossier me={me} />)}>
            New dossier
          </button>
          <button
            onClick={() => openDialog("Join a dossier", <Join fingerprint={me.fingerprint} />)}
          >
            Join with an invitation
          </button>
        </div>
      </section>
      <Protection me={me} changed={changed} />
      <section>
        <h2>Your key</h2>
        <p class="soft">
          To be invited, give this to one of the dossier’s admins. It is not a secret.
        </p>
        <Shareable what="key" text={me.key} />
        <p class="soft">
          To be sure that the key is yours, they may ask you to read them its fingerprint:
        </p>
        <Fingerprint words={me.fingerprint} />
      </section>
    </main>
  );
}

function Card({
  id,
  name,
  role,
  operations,
  complete,
  extract,
  moved_to,
  damaged,
  unreadable,
}: Summary) {
  const partial = extract ? "As a file gave it" : "Still arriving";
  const standing = !complete ? partial : role ? STANDINGS[role] : "Removed";
  return (
    <li>
      <a href={link({ dossier: id, page: "write" })}>
        <bdi>{name ?? "Untitled dossier"}</bdi>
        <small>
          {moved_to && "Moved to a new dossier · "}
          {unreadable
            ? `Cannot be opened: ${unreadable}`
            : `${damaged ? "Damaged · " : ""}${standing} · ${count(operations, "edit")}`}
        </small>
      </a>
    </li>
  );
}
