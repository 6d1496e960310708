// The switch that starts Tideline at login.

import { useState } from "preact/hooks";
import { Failure } from "../parts/Form";
import { useAction, useAnswer } from "../parts/hooks";
import { get, post } from "../peer/client";
import type { Identity } from "../peer/types";

export function Autostart({ me }: { me: Identity }) {
  const [changes, setChanges] = useState(0);
  const { value, failure } = useAnswer(() => get("autostart"), [changes]);
  const action = useAction();
  const turn = (is_on: boolean) =>
    action.run(() => post("autostart", { is_on }).finally(() => setChanges(changes + 1)));
  return (
    <section>
      <h2>Staying up to date</h2>
      <p class="soft">
        Work and removals reach this computer only while Tideline runs. It goes on when you close
        this page.
        {me.is_sealed &&
          !me.uses_keychain &&
          " Each time it starts, it opens this page and waits for your passphrase."}
      </p>
      {value && (
        <label class="choice">
          <input
            type="checkbox"
            role="switch"
            checked={value.is_on}
            onChange={() => turn(!value.is_on)}
          />{" "}
          Start Tideline when I log in
        </label>
      )}
      <Failure message={action.failure || failure} />
    </section>
  );
}
