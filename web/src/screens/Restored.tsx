// Shown above every page while a restored copy sends nothing, since it may have forgotten a removal.

import { Form } from "../parts/Form";
import { Name } from "../parts/Name";
import type { Listening, Person } from "../peer/types";
import type { Within } from "./Shell";

const PEOPLE_NAMED = 5;

export function Restored({ dossier, listening }: Within & { listening: Listening }) {
  const { heard, unheard } = listening;
  const vouch = (who: string) =>
    dossier.post("still-a-member", { who }).then(dossier.refreshStatus);
  return (
    <section class="banner" aria-label="Your work is held back">
      <p role="status">
        Your work is saved here, but is not sent yet. This copy may be an old one, which has missed
        or forgotten that someone was removed. It is waiting to hear from{" "}
        {heard.length ? "one more colleague" : "two colleagues"}
        <Among people={unheard} />, or from a hub.
      </p>
      {heard.slice(0, PEOPLE_NAMED).map((person) => (
        <Form key={person.key} action="Yes, send my work" submit={() => vouch(person.key)}>
          <p>
            Do you know that <Name person={person} withKey /> is still a member? If you are not
            sure, ask someone else first.
          </p>
        </Form>
      ))}
    </section>
  );
}

function Among({ people }: { people: Person[] }) {
  if (!people.length) return null;
  return (
    <>
      {" ("}
      {people.slice(0, PEOPLE_NAMED).map((person, index) => (
        <span key={person.key}>
          {index > 0 && ", "}
          <Name person={person} />
        </span>
      ))}
      {people.length > PEOPLE_NAMED && " and others"})
    </>
  );
}
