// Putting this computer's copy under a passphrase or the system's keychain, and opening it again.

import { signal } from "@preact/signals";
import { useState } from "preact/hooks";
import { closeDialog, openDialog } from "../parts/Dialog";
import { Field, Form } from "../parts/Form";
import { isLockedAgain, post, unlock } from "../peer/client";
import type { Dossier } from "../peer/dossier";
import type { Identity, RecoveryPhrase as Phrase } from "../peer/types";

/** Anything shorter could be guessed by someone who has seized the disk. */
const SHORTEST_PASSPHRASE = 12;

function PassphraseForm({ unlocked, takesFocus }: { unlocked?(): void; takesFocus?: boolean }) {
  return (
    <Form action="Unlock" submit={({ passphrase }) => unlock(passphrase).then(unlocked)}>
      <Field label="Passphrase">
        <input
          name="passphrase"
          type="password"
          required
          autofocus={takesFocus}
          autocomplete="current-password"
        />
      </Field>
    </Form>
  );
}

/** The page stays as it is, and keeps the focus, since the user may be typing in it. */
export function LockedAgain() {
  return isLockedAgain.value ? (
    <section class="banner stacked" aria-label="Tideline is locked">
      <p role="status">
        Tideline has started again. Nothing is saved or syncs until you unlock it.
      </p>
      <PassphraseForm />
    </section>
  ) : null;
}

export function Unlock({ unlocked }: { unlocked(): void }) {
  return (
    <main class="front">
      <h1>Tideline is locked</h1>
      <p class="lead">Nothing can be read, and nothing syncs, until you give your passphrase.</p>
      <PassphraseForm unlocked={unlocked} takesFocus />
      <details>
        <summary>I have forgotten it</summary>
        <p>
          Stop Tideline, run <code>tideline recover</code>, and give the words of your recovery
          phrase. Nothing is lost.
        </p>
      </details>
    </main>
  );
}

/** A recovery phrase that this page has shown, until its owner says that it is written down. No disk has it. */
const unwritten = signal<Phrase | undefined>(undefined);

export function Protection({ me, changed }: { me: Identity; changed(): void }) {
  const hasPassphrase = me.is_sealed && !me.uses_keychain;
  const shown = unwritten.value;
  const label = hasPassphrase ? "Change the passphrase" : "Set a passphrase";
  const offer = (title: string, keychain: boolean) => {
    const form = <Seal hasPassphrase={hasPassphrase} keychain={keychain} sealed={changed} />;
    return <button onClick={() => openDialog(title, form)}>{title}…</button>;
  };
  return (
    <section>
      <h2>If this computer is lost or seized</h2>
      <p class={me.is_sealed ? "soft" : "note warning"}>
        {me.is_sealed
          ? `Once Tideline has stopped, nobody can read your dossiers here without ${hasPassphrase ? "your passphrase" : "logging in to this computer as you"}.`
          : "Anyone who has this computer’s disk can read your dossiers and act as you. A passphrase or this computer’s keychain prevents that, and comes with a phrase that brings your key back on a new computer."}
      </p>
      {me.is_phrase_unwritten && (
        <p class="note warning">
          You have not said that your recovery phrase is written down. Without it, nothing can bring
          your key back.{" "}
          {shown ? (
            <button
              onClick={() =>
                openDialog("Your recovery phrase", <RecoveryPhrase {...shown} written={changed} />)
              }
            >
              Show the recovery phrase again
            </button>
          ) : (
            <>
              It is not kept here, so it cannot be shown again.{" "}
              {offer("Make a new phrase", me.uses_keychain)}{" "}
              <button onClick={() => assureWritten().then(changed)}>I did write it down</button>
            </>
          )}
        </p>
      )}
      {offer(label, false)} {!me.uses_keychain && offer("Use this computer’s keychain", true)}
    </section>
  );
}

export function confirmNoBackupGotOut(dossier: Dossier) {
  async function confirm() {
    await post("seal/assure", "no_backup_got_out");
    closeDialog();
    dossier.refreshStatus();
  }
  openDialog(
    "Earlier backups",
    <Form action="None got out" submit={confirm} cancel={closeDialog}>
      <p>
        Say so only if nobody else can have a copy of this computer from before it was last sealed.
        That ends the warning in every dossier.
      </p>
    </Form>,
  );
}

interface SealProps {
  hasPassphrase: boolean;
  keychain: boolean;
  sealed(): void;
}

function Seal({ hasPassphrase, keychain, sealed }: SealProps) {
  const [phrase, setPhrase] = useState<Phrase>();
  async function submit({ current, passphrase, again }: Record<string, string>) {
    if (passphrase !== again) throw new Error("The two passphrases differ.");
    unwritten.value = await post("seal", { passphrase, keychain, current });
    setPhrase(unwritten.value);
    sealed();
  }
  if (phrase) return <RecoveryPhrase {...phrase} written={sealed} />;
  return (
    <Form action={keychain ? "Use it" : "Set it"} submit={submit} cancel={closeDialog}>
      {hasPassphrase && (
        <Field label="Present passphrase">
          <input name="current" type="password" required autocomplete="current-password" />
        </Field>
      )}
      {keychain ? (
        <p>
          Tideline will unlock itself whenever you are logged in. That is only as strong as the
          password of your login, so a passphrase is safer.
        </p>
      ) : (
        <NewPassphrase />
      )}
    </Form>
  );
}

export function NewPassphrase() {
  const newPassphrase = { type: "password", required: true, autocomplete: "new-password" } as const;
  return (
    <>
      <Field
        label="New passphrase"
        hint="Four or five unrelated words are good. You give it each time that Tideline starts."
      >
        <input name="passphrase" minLength={SHORTEST_PASSPHRASE} {...newPassphrase} />
      </Field>
      <Field label="The same again">
        <input name="again" {...newPassphrase} />
      </Field>
    </>
  );
}

async function assureWritten() {
  await post("seal/assure", "phrase_is_written");
  unwritten.value = undefined;
}

function RecoveryPhrase({ phrase, has_earlier, written }: Phrase & { written(): void }) {
  async function confirm() {
    await assureWritten();
    closeDialog();
    written();
  }
  return (
    <Form action={has_earlier ? "I have one on paper" : "I have written it down"} submit={confirm}>
      <p>
        This computer’s copy is sealed.{" "}
        {has_earlier
          ? "The 36 words that it showed before still open it. If you no longer have those, write"
          : "Now write"}{" "}
        this recovery phrase on paper, and keep it away from this computer. You need it if you
        forget the passphrase, or lose the keychain or the computer.
      </p>
      <ol class="recovery-phrase" translate={false}>
        {phrase.split(" ").map((word) => (
          <li>{word}</li>
        ))}
      </ol>
      {has_earlier && <p>Keep the earlier words too: backups from before now need that phrase.</p>}
      <p class="note warning">
        Whoever has these words can act as you. No colleague or admin will ever need them.
      </p>
    </Form>
  );
}
