// A person's computers: her card, linking another, and reporting one lost.

import { useState } from "preact/hooks";
import { closeDialog, Done, openDialog } from "../parts/Dialog";
import { Fingerprint } from "../parts/Fingerprint";
import { Field, type Fields, Form } from "../parts/Form";
import { useAnswer, useTicks } from "../parts/hooks";
import { Shareable } from "../parts/Shareable";
import { get, post } from "../peer/client";
import type { Device, DeviceSetup, LostDevice, SeatState } from "../peer/types";
import { count, listOf } from "../words";
import { Intake } from "./Onboarding";
import { PhraseField } from "./Recovering";

const REFRESH_MS = 3000;

export const STATES: Record<SeatState, string> = {
  final: "Out for good",
  contestable: "Out, but could get back in",
  member: "Still a member",
  unheard: "No admin has been heard",
};

function stateOf({ is_this, is_lost, is_seen }: Device): string {
  if (is_lost) return "Lost";
  return is_this ? "This computer" : is_seen ? "Linked" : "Spare, on paper only";
}

export function DevicesSection() {
  const [changes, setChanges] = useState(0);
  const { value } = useAnswer(() => get("device"), [useTicks(REFRESH_MS), changes]);
  if (!value) return null;
  const { card, fingerprint, keys, own_to_admit, others_to_admit } = value;
  const changed = () => setChanges((changes) => changes + 1);
  const setUp = () =>
    openDialog("Use several computers", <SetUp replace={!!card} made={changed} />);
  const quoted = (names: string[]) => listOf(names.map((name) => `“${name}”`));
  const admit = (
    <Intake
      ask={(shown) => post("device/admit", { shown }).finally(changed)}
      action="Let them in"
    />
  );
  return (
    <section aria-label="Your computers">
      <h2>Your computers</h2>
      {card ? (
        <>
          <ul class="rows">
            {keys.map((device) => (
              <li key={device.key} class={device.is_lost ? "removed" : ""}>
                <div>
                  Device {device.device} <code>{device.key.slice(0, 8)}</code>
                  <small>{stateOf(device)}</small>
                </div>
                {!device.is_this && (
                  <button
                    aria-label={`Report device ${device.device} lost`}
                    onClick={() =>
                      openDialog(
                        `Report device ${device.device} lost`,
                        <Lose device={device.device} lost={changed} />,
                      )
                    }
                  >
                    {device.is_lost ? "Report again…" : "Report lost…"}
                  </button>
                )}
              </li>
            ))}
          </ul>
          {own_to_admit.length > 0 && (
            <p class="note warning">
              Your other computers are not yet in {quoted(own_to_admit)}.{" "}
              <button onClick={() => openDialog("Let your other computers in", admit)}>
                Let them in…
              </button>
            </p>
          )}
          {others_to_admit.length > 0 && (
            <p class="note warning">
              For {quoted(others_to_admit)}, give your card to an admin, who chooses “Add a
              colleague’s computers”.
            </p>
          )}
          <p class="soft">
            To link another, start Tideline there, and choose “Link this computer”. It takes your
            device phrase, and this computer’s address.
          </p>
          <details>
            <summary>Your card, which you give admins in place of your key</summary>
            <Shareable what="card" text={card} />
            <p class="soft">They may ask you to read them its fingerprint:</p>
            <Fingerprint words={fingerprint!} />
            <button onClick={setUp}>Make a new card…</button>
          </details>
        </>
      ) : (
        <>
          <p class="soft">
            With a card you can work on up to three at once, as one person. A lost one is then
            removed in one step.
          </p>
          <button onClick={setUp}>Set up a card…</button>
        </>
      )}
    </section>
  );
}

function SetUp({ replace, made }: { replace: boolean; made(): void }) {
  const [setup, setSetup] = useState<DeviceSetup>();
  const submit = () => post("device/setup", { replace }).then(setSetup).then(made);
  return setup ? (
    <Form action="I have written them down" submit={async () => closeDialog()}>
      <p>
        This is your <strong>device phrase</strong>. Write it on paper, since it is shown only now.
      </p>
      <Fingerprint words={setup.phrase} />
      <p class="note warning">
        Whoever has these words can act as you, and report your computers lost. Keep them apart from
        all your computers.
      </p>
    </Form>
  ) : (
    <Form action="Make my card" submit={submit} cancel={closeDialog}>
      <p>
        Your card lists this computer’s key and two spare ones. Admins let all three in together, so
        linking a computer later needs nobody.
      </p>
      {replace && (
        <p class="note warning">
          A dossier takes a new card only once the other keys of your present one are removed, so
          report those lost first.
        </p>
      )}
      <p class="soft">Have a pen and paper ready.</p>
    </Form>
  );
}

function Lose({ device, lost }: { device: number; lost(): void }) {
  const [outcome, setOutcome] = useState<LostDevice>();
  const submit = ({ phrase }: Fields) =>
    post("device/lost", { phrase, device }).then(setOutcome).then(lost);
  if (!outcome)
    return (
      <Form action="Report it lost" isGrave submit={submit} cancel={closeDialog}>
        <p>
          Its key is removed from all your dossiers, and can never be used again. Work of its own
          that no admin has received is excluded. Your other computers’ work is not touched.
        </p>
        <PhraseField label="Device phrase" hint="All 18 words." />
      </Form>
    );
  const left = outcome.dossiers.filter(({ state }) => state !== "final");
  const open = outcome.dossiers.filter(({ state, caveat }) => state !== "final" || caveat);
  return (
    <>
      <p role="status">
        It is out of {count(outcome.dossiers.length - left.length, "dossier")} for good.
      </p>
      <ul class="rows">
        {open.map(({ dossier, name, state, caveat }) => (
          <li key={dossier}>
            <div>
              <bdi>{name}</bdi>
              <small>{STATES[state]}</small>
              {caveat && <small>{caveat}</small>}
            </div>
          </li>
        ))}
      </ul>
      {left.length > 0 && (
        <p class="note warning">
          Keep Tideline running. It tells each admin as they come online, and they are then asked to
          remove it, unless their steward does so.
        </p>
      )}
      <Done />
    </>
  );
}

/** For an admin to whom a member has sent her card. */
export function AdmitCard() {
  const [card, setCard] = useState("");
  return card ? (
    <Intake ask={(shown) => post("device/admit", { card, shown })} action="Let them in" />
  ) : (
    <Form action="Continue" submit={async ({ card }) => setCard(card)} cancel={closeDialog}>
      <Field
        label="Their card"
        hint="Its other keys get the role that they have, wherever you are an admin, but none is made an admin."
      >
        <textarea name="card" required rows={4} spellcheck={false} />
      </Field>
    </Form>
  );
}
