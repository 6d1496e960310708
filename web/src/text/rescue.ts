// Saves what was left unsaved in a document without waiting for someone to open it again.

import { effect, untracked } from "@preact/signals";
import { get } from "../peer/client";
import { type Dossier, isWritingInVain, mayEdit } from "../peer/dossier";
import { rescueSuggestions } from "../review/drafts";
import { isReadInPart, load, loading } from "./kept";
import { leftovers, noteStuck } from "./leftovers";
import { Outbox } from "./outbox";
import { Writer } from "./writer";

const RETRY_MS = 3000;

/** Tries now and then, and at once when the peer comes back or a window is closed, until the returned function is called. */
export function rescueUnsaved(dossier: Dossier): () => void {
  const rescueAll = () => {
    if (!dossier.isReachable.value || !dossier.canEdit.value) return;
    const listed = new Set(dossier.everyDocument.value.map(({ id }) => id));
    const left = untracked(() => leftovers((_, document) => listed.has(document)));
    for (const document of new Set(left.map((it) => it.document))) {
      rescue(dossier.id, document).catch(reportError);
      rescueSuggestions(dossier, document).catch(reportError);
    }
  };
  void loading.then(rescueAll);
  const timer = setInterval(rescueAll, RETRY_MS);
  const stops = [effect(rescueAll), Outbox.onAbandoned(rescueAll), () => clearInterval(timer)];
  return () => stops.forEach((stop) => stop());
}

/** Reads again what could not be read, and notes what is stuck, until the returned function is called. */
export function watchKept(): () => void {
  void loading.then(noteStuck);
  const timer = setInterval(() => {
    if (isReadInPart.peek()) void load();
    noteStuck();
  }, RETRY_MS);
  return () => clearInterval(timer);
}

/** Tries in every dossier but the one on screen. The peer tells nothing of those, so it is asked now and then. */
export function rescueElsewhere(shown?: string): () => void {
  const attempt = async (dossier: string, document: string) => {
    const status = await get("dossiers/{dossier}/status", { dossier, digest: false, moves: true });
    if (!mayEdit(status) || isWritingInVain(status)) return;
    // The peer refuses a socket to a document that it lacks, and after many refusals a browser delays them all.
    const lists = await Promise.all([
      get("dossiers/{dossier}/documents", { dossier }),
      get("dossiers/{dossier}/filing", { dossier }),
    ]);
    if (lists.flat().some(({ id }) => id === document)) await rescue(dossier, document);
  };
  const timer = setInterval(() => {
    for (const [document, dossier] of Outbox.places())
      if (dossier !== shown) attempt(dossier, document).catch(console.warn);
  }, RETRY_MS);
  return () => clearInterval(timer);
}

/**
 * The outbox for an editor, once all earlier typing is either in it or saved. An editor that opened
 * sooner would show a text that lacks that typing, and the user might type it again.
 */
export async function claimAfterRescue(dossier: Dossier, document: string): Promise<Outbox> {
  await loading;
  // An editor can carry on with only one.
  if (Outbox.countIn(document) > 1) {
    await rescue(dossier.id, document);
    await Outbox.afterUnseenSaving(document);
  }
  const outbox = await Outbox.claim(document);
  await Outbox.afterUnseenSaving(document);
  return outbox;
}

async function rescue(dossier: string, document: string) {
  for await (const outbox of Outbox.abandonedIn(document)) {
    // With no screen, a writer ends by itself once it has saved what it can.
    new Writer({ dossier, document }, outbox);
  }
}
