// Saves what was left unsaved in a document without waiting for someone to open it again.

import { effect } from "@preact/signals";
import type { Dossier } from "../peer/dossier";
import { loading } from "./kept";
import { Outbox } from "./outbox";
import { Writer } from "./writer";

/** Tries whenever the peer comes back or a window is closed, until the returned function is called. */
export function rescueUnsaved(dossier: Dossier): () => void {
  const rescueAll = () => {
    if (!dossier.isReachable.value || !dossier.canEdit.value) return;
    for (const { id } of dossier.everyDocument.value) rescue(dossier, id).catch(reportError);
  };
  const stops = [effect(rescueAll), Outbox.onAbandoned(rescueAll)];
  return () => stops.forEach((stop) => stop());
}

/**
 * The outbox for an editor, once all earlier typing is either in it or saved. An editor that opened
 * sooner would show a text that lacks that typing, and the user might type it again.
 */
export async function claimAfterRescue(dossier: Dossier, document: string): Promise<Outbox> {
  await loading;
  // An editor can carry on with only one.
  if (Outbox.countIn(document) > 1) {
    await rescue(dossier, document);
    await Outbox.afterUnseenSaving(document);
  }
  const outbox = await Outbox.claim(document);
  await Outbox.afterUnseenSaving(document);
  return outbox;
}

async function rescue(dossier: Dossier, document: string) {
  for await (const outbox of Outbox.abandonedIn(document)) {
    // With no screen, a writer ends by itself once it has saved what it can.
    new Writer({ dossier: dossier.id, document }, outbox);
  }
}
