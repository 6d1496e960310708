// The first run: a new person, or one who has had Tideline on another computer.

import { useEffect } from "preact/hooks";
import { openDialog } from "../parts/Dialog";
import { Field, Form } from "../parts/Form";
import { useAnswer, useTicks } from "../parts/hooks";
import { get, post } from "../peer/client";
import { offerRestoring } from "./Backup";
import { Brand } from "./Home";
import { AddressField, Awaited, offerJoiningAll } from "./Offers";
import { PhraseField, Recovering } from "./Recovering";

const REFRESH_MS = 500;

export function Welcome({ named }: { named(): void }) {
  const ticks = useTicks(REFRESH_MS);
  const sources = useAnswer(() => get("offers"), [ticks]).value?.sources ?? [];
  // The dossiers that come say what she is called.
  useEffect(() => void (sources.length && named()), [ticks]);
  return sources.some((it) => it.is_awaited) ? (
    <main class="front">
      <Brand />
      <h1>Welcome back</h1>
      <Awaited sources={sources} />
      <button onClick={offerJoiningAll}>Try another address…</button>
    </main>
  ) : (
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
      <section>
        <h2>Not your first computer?</h2>
        <div class="buttons start">
          <button onClick={() => openDialog("Bring your dossiers back", <Recover />)}>
            Use a recovery phrase…
          </button>
          <button onClick={() => openDialog("Make this one of your computers", <Link />)}>
            Link this computer…
          </button>
          <button onClick={offerRestoring}>Restore a backup…</button>
        </div>
      </section>
    </main>
  );
}

function Recover() {
  return (
    <Recovering
      action="Bring them back"
      begin={({ phrase, peer, passphrase }) => post("recover", { phrase, peer, passphrase })}
    >
      <PhraseField
        label="Recovery phrase"
        hint="All 36 words. If someone may have your old computer, ask an admin to replace your key afterwards."
      />
      <AddressField label="A colleague’s address" />
    </Recovering>
  );
}

function Link() {
  return (
    <Recovering
      action="Link"
      begin={({ phrase, device, peer, passphrase }) =>
        post("recover", { phrase, device: Number(device) || undefined, peer, passphrase })
      }
    >
      <PhraseField label="Device phrase" hint="The 18 words from the making of your card." />
      <Field label="This computer is">
        <select name="device">
          <option value="">My second</option>
          <option value="3">Device 3</option>
          <option value="2">Device 2 again, whose disk was wiped</option>
        </select>
      </Field>
      <AddressField label="The address of your other computer, or of a colleague" />
    </Recovering>
  );
}
