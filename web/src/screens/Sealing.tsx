// Putting this computer's copy under a passphrase, and opening it again.

import { useState } from "preact/hooks";
import { closeDialog, openDialog } from "../parts/Dialog";
import { Field, Form } from "../parts/Form";
import { post, unlock } from "../peer/client";
import type { Identity } from "../peer/types";

/** Anything shorter could be guessed by someone who has seized the disk. */
const SHORTEST_PASSPHRASE = 12;

export function Unlock({ unlocked }: { unlocked(): void }) {
  return (
    <main class="front">
      <h1>Tideline is locked</h1>
      <p class="lead">Nothing can be read, and nothing syncs, until you give your passphrase.</p>
      <Form action="Unlock" submit={({ passphrase }) => unlock(passphrase).then(unlocked)}>
        <Field label="Passphrase">
          <input
            name="passphrase"
            type="password"
            required
            autofocus
            autocomplete="current-password"
          />
        </Field>
      </Form>
      <details>
        <summary>I have forgotten it</summary>
        <p>
          Stop Tideline, run <code>tideline recover</code>, and give the 24 words of your recovery
          phrase. Nothing is lost.
        </p>
      </details>
    </main>
  );
}

export function Protection({ me, changed }: { me: Identity; changed(): void }) {
  const label = me.is_sealed ? "Change the passphrase" : "Set a passphrase";
  return (
    <section>
      <h2>If this computer is lost or seized</h2>
      <p class={me.is_sealed ? "soft" : "note warning"}>
        {me.is_sealed
          ? "Once Tideline has stopped, nobody can read your dossiers here without your passphrase."
          : "Anyone who has this computer’s disk can read your dossiers and act as you. A passphrase prevents that, and comes with a phrase that brings your key back on a new computer."}
      </p>
      <button onClick={() => openDialog(label, <Seal isSealed={me.is_sealed} sealed={changed} />)}>
        {label}…
      </button>
    </section>
  );
}

function Seal({ isSealed, sealed }: { isSealed: boolean; sealed(): void }) {
  const [phrase, setPhrase] = useState("");
  async function submit({ current, passphrase, again }: Record<string, string>) {
    if (passphrase !== again) throw new Error("The two passphrases differ.");
    setPhrase((await post("seal", { passphrase, current })).phrase);
    sealed();
  }
  if (phrase) return <RecoveryPhrase phrase={phrase} />;
  const newPassphrase = { type: "password", required: true, autocomplete: "new-password" } as const;
  return (
    <Form action="Set it" submit={submit} cancel={closeDialog}>
      {isSealed && (
        <Field label="Present passphrase">
          <input name="current" type="password" required autocomplete="current-password" />
        </Field>
      )}
      <Field
        label="New passphrase"
        hint="Four or five unrelated words are good. You give it each time that Tideline starts."
      >
        <input name="passphrase" minLength={SHORTEST_PASSPHRASE} {...newPassphrase} />
      </Field>
      <Field label="The same again">
        <input name="again" {...newPassphrase} />
      </Field>
    </Form>
  );
}

function RecoveryPhrase({ phrase }: { phrase: string }) {
  return (
    <Form action="I have written it down" submit={async () => closeDialog()}>
      <p>
        Your passphrase is set. Now write this recovery phrase on paper, and keep it away from this
        computer. You need it if you forget the passphrase, or lose the computer.
      </p>
      <ol class="recovery-phrase" translate={false}>
        {phrase.split(" ").map((word) => (
          <li>{word}</li>
        ))}
      </ol>
      <p class="note warning">
        Whoever has these words can act as you. No colleague or admin will ever need them.
      </p>
    </Form>
  );
}
