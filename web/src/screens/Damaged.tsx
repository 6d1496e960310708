// Shown above every page for as long as this computer's copy lacks something that it had saved.

import { Form } from "../parts/Form";
import type { Damage } from "../peer/types";
import type { Within } from "./Shell";

export function Damaged({ dossier, damage }: Within & { damage: Damage }) {
  return (
    <section class="banner" aria-label="Your copy is damaged">
      <p role="alert">{damage.message}</p>
      <p>Whatever a colleague has comes back by itself when you are connected.</p>
      <details>
        <summary>Nobody has what is missing</summary>
        <p>
          Accepting the loss ends this warning. The damaged file stays on this computer.
          {damage.barred.length > 0 &&
            " Colleagues may still serve the people named, so an admin should remove them again first, under People."}
        </p>
        <Form action="Accept the loss" submit={() => dossier.post("accept-loss", {})} />
      </details>
    </section>
  );
}
