// A form after which Tideline starts again under another key.

import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { closeDialog } from "../parts/Dialog";
import { Field, type Fields, Form } from "../parts/Form";
import { get, isSealed } from "../peer/client";
import { NewPassphrase } from "./Sealing";

const RESTART_CHECK_MS = 400;

interface Props {
  action: string;
  begin(fields: Fields): Promise<unknown>;
  children: ComponentChildren;
}

export function Recovering({ action, begin, children }: Props) {
  const [isRestarting, setRestarting] = useState(false);
  async function submit(fields: Fields) {
    if (fields.passphrase !== fields.again) throw new Error("The two passphrases differ.");
    await begin(fields);
    setRestarting(true);
    while (!(await get("identity").then(() => false, isSealed)))
      await new Promise((wake) => setTimeout(wake, RESTART_CHECK_MS));
    location.reload();
  }
  return isRestarting ? (
    <p role="status">Tideline is starting again as you. It will ask for your new passphrase.</p>
  ) : (
    <Form action={action} submit={submit} cancel={closeDialog}>
      {children}
      <NewPassphrase />
    </Form>
  );
}

export function PhraseField({ label, hint }: { label: string; hint: string }) {
  return (
    <Field label={label} hint={hint}>
      <textarea name="phrase" required rows={3} autocomplete="off" spellcheck={false} />
    </Field>
  );
}
