// Saves what was left unsaved in a document without waiting for someone to open it again.

import { effect } from "@preact/signals";
import type { Dossier } from "../peer/dossier";
import { Outbox } from "./outbox";
import { Writer } from "./writer";

/** Tries whenever the peer comes back, until the returned function is called. */
export function rescueUnsaved(dossier: Dossier): () => void {
  async function rescue(document: string) {
    for await (const outbox of Outbox.abandonedIn(document)) {
      // With no screen, a writer ends by itself once it has saved what it can.
      new Writer({ dossier: dossier.id, document }, outbox);
    }
  }
  return effect(() => {
    if (!dossier.isReachable.value || !dossier.canEdit.value) return;
    for (const { id } of dossier.everyDocument.value) rescue(id).catch(reportError);
  });
}
