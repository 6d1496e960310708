// An export does not mark collisions. The user is told so first.

import { closeDialog, openDialog } from "../parts/Dialog";
import { Form } from "../parts/Form";
import { Unsettled } from "../parts/Unsettled";
import type { Dossier } from "../peer/dossier";

/** Exports at once if the document has no collisions, and otherwise once the user agrees. */
export async function warnOfCollisions(dossier: Dossier, document: string, save: () => void) {
  const collisions = await dossier.collisionsIn(document);
  if (!collisions.total) return save();
  const submit = async () => {
    closeDialog();
    save();
  };
  openDialog(
    "Export with unsettled sentences?",
    <Form action="Export anyway" submit={submit} cancel={closeDialog}>
      <Unsettled {...collisions} predicate="would go out reading as nobody wrote, and unmarked" />
    </Form>,
  );
}
