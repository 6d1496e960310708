// Inviting by a link, and approving whoever asks to join with it.

import { useEffect, useState } from "preact/hooks";
import { closeDialog, Done, openDialog } from "../parts/Dialog";
import { Fingerprint } from "../parts/Fingerprint";
import { Failure, Field, type Fields, Form } from "../parts/Form";
import { useAction, useAnswer, useTicks } from "../parts/hooks";
import { Shareable } from "../parts/Shareable";
import type { JoinRequest, Role } from "../peer/types";
import { STANDINGS } from "../words";
import { NoHubWarning, useHubs } from "./Hubs";
import { RoleChoice } from "./Invite";
import type { Within } from "./Shell";
import { route } from "../route";

const REQUESTS_PAUSE_MS = 2000;
/** While a link is open each look visits the hubs, so other pages look less often. */
const BADGE_PAUSE_MS = 30_000;

export function SendLink({ dossier }: Within) {
  const [role, setRole] = useState<Role>("editor");
  const hubs = useHubs(dossier).value?.hubs;
  async function invite({ name }: Fields) {
    const { link } = await dossier.post("invite", { role, name: name.trim() });
    openDialog(
      `Send this to ${name}`,
      <>
        <p class="soft">
          They paste it under “Join with an invitation”. You then approve them here, under People.
          It works once, within a week, and lets nobody in without your approval.
        </p>
        <Shareable what="link" text={link} />
        <Done />
      </>,
    );
  }
  return (
    <>
      {hubs?.length === 0 && <NoHubWarning dossier={dossier} />}
      <Form action="Make the link" submit={invite} cancel={closeDialog}>
        <Field label="Their name">
          <input name="name" required dir="auto" />
        </Field>
        <RoleChoice role={role} choose={setRole} />
      </Form>
    </>
  );
}

/** How many people wait for the user to let them in. */
export function useWaitingCount(dossier: Within["dossier"]): number {
  const isAdmin = dossier.isAdmin.value;
  const { value } = useAnswer(
    async () => (isAdmin ? (await dossier.get("requests")).requests.length : 0),
    [
      isAdmin,
      useTicks(BADGE_PAUSE_MS),
      JSON.stringify(dossier.people.value),
      route.value.page === "people",
    ],
  );
  return value ?? 0;
}

export function JoinRequests({ dossier }: Within) {
  const [round, setRound] = useState(0);
  const { value, failure } = useAnswer(
    () => dossier.get("requests"),
    [round, dossier.people.value],
  );
  useEffect(() => {
    const timer = setInterval(() => setRound((round) => round + 1), REQUESTS_PAUSE_MS);
    return () => clearInterval(timer);
  }, []);
  const turningDown = useAction();
  const turnDown = (request: () => Promise<unknown>) =>
    turningDown.run(() => request().then(() => setRound((round) => round + 1)));
  const withdraw = (name: string, key?: string) => (
    <button
      aria-label={`Withdraw the link for ${name}`}
      onClick={() => turnDown(() => dossier.post("withdraw", { name, key }))}
    >
      Withdraw the link
    </button>
  );
  const approve = (request: JoinRequest) =>
    openDialog(`Is this ${request.name}?`, <Approve dossier={dossier} request={request} />);
  return (
    <>
      {failure && <p class="note">Whether anyone is waiting to join is not known. {failure}</p>}
      {value?.requests.map((request) => (
        <div key={request.key} class="note attention">
          <p>
            Someone has used the link for <bdi>{request.name}</bdi>, and is waiting.
          </p>
          <div class="buttons">
            <button onClick={() => approve(request)}>Check and approve…</button>
            <button onClick={() => turnDown(() => dossier.post("refuse", { key: request.key }))}>
              Refuse
            </button>
            {withdraw(request.name, request.key)}
          </div>
        </div>
      ))}
      {[...new Set(value?.unanswered)].map((name) => (
        <div key={name} class="attention">
          <p class="soft">
            Not yet used: the link for <bdi>{name}</bdi>.
          </p>
          {withdraw(name)}
        </div>
      ))}
      <Failure message={turningDown.failure} />
      {value?.caveat && <p class="soft">{value.caveat}</p>}
    </>
  );
}

function Approve({ dossier, request }: Within & { request: JoinRequest }) {
  const { key, name, role, words, caution } = request;
  async function approve() {
    const { caveat } = await dossier.post("approve", { key, shown: request });
    if (caveat) dossier.notices.message.value = caveat;
    closeDialog();
  }
  return (
    <Form action="The words match: approve" submit={approve} cancel={closeDialog}>
      <p>
        Anyone who saw the link could have used it. Have <bdi>{name}</bdi> read you the twelve words
        on their screen, in person or on a call. They must be these:
      </p>
      <Fingerprint words={words} />
      {caution && <p class="note warning">{caution}</p>}
      <p class="soft">
        Their role will be: {STANDINGS[role]}. They can then read everything, history included.
      </p>
    </Form>
  );
}
