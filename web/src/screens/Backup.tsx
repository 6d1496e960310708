// The backup that runs by itself, and restoring one on a new computer.

import { useState } from "preact/hooks";
import { closeDialog, openDialog } from "../parts/Dialog";
import { FolderField } from "../parts/FolderField";
import { Failure, type Fields, Form } from "../parts/Form";
import { useAction, useAnswer, useTicks } from "../parts/hooks";
import { get, post } from "../peer/client";
import type { Backup } from "../peer/types";
import { count } from "../words";
import { PhraseField, Recovering } from "./Recovering";

const REFRESH_MS = 3000;
const OVERDUE_REFRESH_MS = 60_000;
const UNITS = [
  ["day", 86_400],
  ["hour", 3600],
  ["minute", 60],
] as const;

function age({ age_s }: Backup): string {
  if (age_s == null) return "No backup has been completed yet.";
  const [unit, seconds] = UNITS.find(([, seconds]) => age_s >= seconds) ?? [];
  return `Backed up ${unit ? `${count(Math.floor(age_s / seconds!), unit)} ago` : "just now"}.`;
}

export function BackupSection() {
  const [changes, setChanges] = useState(0);
  const { value: backup, failure: unknown } = useAnswer(
    () => get("backup"),
    [useTicks(REFRESH_MS), changes],
  );
  const { isBusy, failure, run } = useAction();
  if (!backup) return <Failure message={unknown && `The backup cannot be checked. ${unknown}`} />;
  const changed = () => setChanges((changes) => changes + 1);
  const choose = (label: string) => (
    <button onClick={() => openDialog("Where to back up", <Choose chosen={changed} />)}>
      {label}…
    </button>
  );
  return (
    <section aria-label="Backup">
      <h2>Backup</h2>
      {backup.folder ? (
        <>
          <State {...backup} is_running={backup.is_running || isBusy} />
          <Failure message={failure} />
          <div class="buttons start">
            <button
              disabled={isBusy}
              onClick={() => run(() => post("backup/now", undefined).then(changed))}
            >
              Back up now
            </button>
            {choose("Change the folder")}
            <button onClick={() => run(() => post("backup", { folder: null }).then(changed))}>
              Stop backing up
            </button>
          </div>
        </>
      ) : (
        <>
          <p class="soft">
            There is none, so work that no colleague has yet would be lost with this computer.{" "}
            {!backup.has_phrase &&
              "A backup is opened by your recovery phrase, so first set a passphrase or use the keychain, and write its phrase down."}
          </p>
          {backup.has_phrase && choose("Choose a folder")}
        </>
      )}
    </section>
  );
}

function State(backup: Backup) {
  const { folder, failure, is_running, files_to_restore, files_unrestored, missing } = backup;
  const work = files_to_restore ? `Restoring: ${count(files_to_restore, "file")} to go.` : "";
  return (
    <>
      <p>{work || `${age(backup)}${is_running ? " Backing up…" : ""}`}</p>
      {failure && <p class="note warning">The last attempt failed: {failure}.</p>}
      {files_unrestored > 0 && (
        <p class="note warning">
          {count(files_unrestored, "file")} of the backup could not be restored, being missing,
          damaged or under another phrase. Colleagues can send you whatever they have.
        </p>
      )}
      {missing.map((what) => (
        <p key={what} class="note warning">
          The backup was missing {what}.
        </p>
      ))}
      <p class="soft">
        Every hour, your dossiers and the exhibits on this computer go to{" "}
        <bdi class="path">{folder}</bdi>. Only your recovery phrase opens them.
      </p>
    </>
  );
}

function Choose({ chosen }: { chosen(): void }) {
  const submit = ({ folder }: Fields) => post("backup", { folder }).then(closeDialog).then(chosen);
  return (
    <Form action="Back up here" submit={submit} cancel={closeDialog}>
      <FolderField hint="Best is one that would outlive this computer: on a stick, or on a shared or synced drive." />
    </Form>
  );
}

/** Someone who stays in one dossier may not see the first page for weeks. */
export function BackupOverdue() {
  const { value: backup } = useAnswer(() => get("backup"), [useTicks(OVERDUE_REFRESH_MS)]);
  return backup?.is_overdue ? (
    <section class="banner" aria-label="The backup is failing">
      <p role="status">
        Your backup is failing. {age(backup)} <a href="#/">See why</a>
      </p>
    </section>
  ) : null;
}

export function offerRestoring() {
  openDialog("Restore a backup", <Restore />);
}

function Restore() {
  return (
    <Recovering
      action="Restore"
      begin={({ folder, phrase, passphrase }) =>
        post("backup/restore", { folder, phrase, passphrase })
      }
    >
      <FolderField hint="Its name begins with “Tideline backup”. The folder that it is in will do too." />
      <PhraseField
        label="Recovery phrase"
        hint="All 36 words. If someone may have your old computer, ask an admin to replace your key afterwards."
      />
    </Recovering>
  );
}
