// The hubs through which members behind different routers reach each other.

import { useState } from "preact/hooks";
import { closeDialog, openDialog } from "../parts/Dialog";
import { Failure, Field, Form } from "../parts/Form";
import { useAnswer } from "../parts/hooks";
import type { Dossier } from "../peer/dossier";
import type { HubStatus } from "../peer/types";
import type { Within } from "./Shell";

/** The dossier's hubs. They are asked for again whenever its settings have been read afresh. */
export function useHubs(dossier: Dossier) {
  return useAnswer(() => dossier.get("hubs"), [dossier.people.value]);
}

/** Where a hub is. The rest of its address is its key and its password. */
function placeOf(hub: string): string {
  return hub.startsWith("hub") ? hub.slice(hub.indexOf("@") + 1).replaceAll(",", ", ") : hub;
}

function statusOf({ status }: Dossier, hub: string): HubStatus | undefined {
  return status.value?.hubs.find(({ key, place }) => (key ? hub.includes(key) : hub === place));
}

/** Two hubs can have one place, when one has been rebuilt. */
function describe(dossier: Dossier, hub: string): string {
  return `${statusOf(dossier, hub)?.is_replaced ? "the old hub" : "the hub"} at ${placeOf(hub)}`;
}

function stateOf(hub?: HubStatus): string {
  if (hub?.is_replaced) return "Gone: another hub now answers at this address";
  return hub?.connected ? "Connected" : hub?.detail ? "Cannot be reached" : "Not connected";
}

export function Hubs({ dossier }: Within) {
  const { value, failure } = useHubs(dossier);
  const isAdmin = dossier.isAdmin.value;
  const add = () => openDialog("Add a hub", <AddHub dossier={dossier} done={closeDialog} />);
  const remove = (hub: string, isLast: boolean) =>
    openDialog("Remove this hub?", <RemoveHub dossier={dossier} hub={hub} isLast={isLast} />);
  return (
    <section aria-label="Hubs">
      <h2>Hubs</h2>
      <Failure message={failure} />
      <div class="attention">
        <p class="soft">
          A hub lets colleagues in different homes, hotels and offices reach each other. It sees who
          connects and when, but cannot read or change anything.{" "}
          {value?.hubs.length === 0 && "This dossier has none. "}
          {value?.hubs.length === 1 && "With a second, you would not depend on this one. "}
          {!isAdmin && "Only an admin can change them."}
        </p>
        {isAdmin && <button onClick={add}>Add a hub…</button>}
      </div>
      <ul class="rows" aria-label="Listed hubs">
        {value?.hubs.map((hub) => (
          <li key={hub}>
            <div>
              {placeOf(hub)}
              <small>{stateOf(statusOf(dossier, hub))}</small>
            </div>
            {isAdmin && (
              <button
                aria-label={`Remove ${describe(dossier, hub)}`}
                onClick={() => remove(hub, value.hubs.length === 1)}
              >
                Remove…
              </button>
            )}
          </li>
        ))}
      </ul>
    </section>
  );
}

export function HubField({ isRequired }: { isRequired: boolean }) {
  return (
    <Field
      label={isRequired ? "Address of the hub" : "Address of a hub (optional)"}
      hint="Colleagues on other networks need a hub to reach you. Ask whoever looks after your computers: it is what “tideline hub” prints, on any small machine with a public address."
    >
      <input
        name="hub"
        required={isRequired}
        pattern="\W*([Hh]ub3.{100,}@.+|https?://\S+\s*)"
        title="The whole address, which begins with hub3"
        spellcheck={false}
      />
    </Field>
  );
}

function AddHub({ dossier, done }: Within & { done(): void }) {
  const add = (hub: string) => dossier.post("hubs", { add: [hub] }).then(done);
  return (
    <Form action="Add the hub" submit={({ hub }) => add(hub)} cancel={done}>
      <HubField isRequired />
    </Form>
  );
}

function RemoveHub({ dossier, hub, isLast }: Within & { hub: string; isLast: boolean }) {
  const remove = () => dossier.post("hubs", { remove: [hub] }).then(closeDialog);
  return (
    <Form action="Remove the hub" submit={remove} cancel={closeDialog} isGrave>
      <p>
        Each member stops using {describe(dossier, hub)} once they hear of this.{" "}
        {statusOf(dossier, hub)?.is_replaced
          ? "It is gone already, and the new hub at that address stays. "
          : statusOf(dossier, hub)?.connected && "It is working now. "}
        {isLast
          ? "It is the only hub, so colleagues on different networks will no longer reach each other."
          : "Anyone who has been away since the other hubs were added will need a fresh invitation."}
      </p>
    </Form>
  );
}

/** Says that an invitation will not reach another network, and lets an admin put that right. */
export function NoHubWarning({ dossier }: Within) {
  const [isAdding, setAdding] = useState(false);
  if (isAdding) return <AddHub dossier={dossier} done={() => setAdding(false)} />;
  return (
    <div class="note warning attention">
      <p>This dossier has no hub, so this may work only while you are both on the same network.</p>
      {dossier.isAdmin.value && <button onClick={() => setAdding(true)}>Add a hub…</button>}
    </div>
  );
}
