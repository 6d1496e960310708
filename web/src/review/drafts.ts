// The user's suggestions on their way to the peer. Each is kept in the browser until the peer has it.

import type { Text } from "@codemirror/state";
import { signal } from "@preact/signals";
import { Problem } from "../peer/client";
import type { Dossier } from "../peer/dossier";
import type { Moment, Suggest } from "../peer/types";
import { isAuthentic, isOnDisk, keep, keptAs, keptUnder, loading, reread } from "../text/kept";
import { strand, suggestedPassage } from "../text/stranded";
import { isIdle, type Place, placeOf, type Proposal, toRequest } from "./proposal";

/** Each wording is signed whole, so one is saved when the typing pauses, and now and then if it does not. */
const PAUSE_MS = 300;
const LONGEST_WAIT_MS = 2000;
const RETRY_MS = 1000;
/** A saved draft is drawn until the peer's own account of it arrives, or for this long. */
const LINGER_MS = 3000;
/** A draft that the peer has failed to place so often in a row is sent by its version, and at last shown as unsaved. */
const CONFLICTS = { byVersion: 3, stranded: 20 };

export interface Draft extends Proposal {
  /** The suggestion, once the peer has one. */
  id?: string;
  /** By this the peer knows it until then, should an answer be lost. */
  token?: string;
  /** Its last wording that the peer has, and what that replaces and inserts. */
  saved?: { op: string; was: string; insert: string };
  /** Where it was last seen among the words that it was made on, and in which version. */
  place?: Place;
  conflicts?: number;
  /** How often it has changed since then. */
  changes: number;
}

export class Drafts {
  readonly all = new Set<Draft>();
  readonly unsaved = signal(0);
  /** Why they are not being saved, if they are not. */
  readonly obstacle = signal<Problem | null>(null);

  /** Whether the browser's disk took them when it was last asked to. */
  readonly isKept = signal(true);

  private readonly name: string;
  private isSaving = false;
  private isClosed = false;
  private timer?: number;
  private waitingSinceMs?: number;
  private unlock?: () => void;

  constructor(
    private readonly dossier: Dossier,
    private readonly document: string,
    /** The text on screen, and its version if the peer has all of it. */
    private readonly shown: () => { doc: Text; version?: Moment },
    private readonly redraw: () => void,
  ) {
    this.name = `suggested/${document}/${crypto.randomUUID()}`;
    const held = new Promise<void>((unlock) => (this.unlock = unlock));
    void navigator.locks.request(this.name, () => held);
    addEventListener("beforeunload", this.warnOfLoss);
    void rescueSuggestions(dossier, document);
  }

  /** Notes that a draft is new, or has changed. */
  change(draft: Draft) {
    for (const other of this.all)
      if (other !== draft && other.id && other.id === draft.id) this.all.delete(other);
    this.locate(draft);
    draft.changes++;
    this.all.add(draft);
    void this.keep();
    const waitedMs = performance.now() - (this.waitingSinceMs ??= performance.now());
    this.saveIn(Math.min(PAUSE_MS, LONGEST_WAIT_MS - waitedMs));
  }

  /** The words that a draft was made on. */
  replacedBy({ from, to, isOvertaken, place }: Draft): string {
    return isOvertaken ? place!.context.was : this.shown().doc.sliceString(from, to);
  }

  isIdle(draft: Draft): boolean {
    return isIdle(this.replacedBy(draft), draft);
  }

  /** Shows a draft's words as unsaved, for want of a place for them. */
  strand(draft: Draft) {
    strand(this.document, [suggestedPassage(this.requestFor(draft))]);
  }

  /** Empties a draft, so that whatever wording the peer has of it is withdrawn. */
  withdraw(draft: Draft) {
    this.change(
      Object.assign(draft, { to: draft.from, insert: "", spans: [], isOvertaken: false }),
    );
  }

  /** Forgets those that the peer now lists, by their wordings. */
  forgetListed(ops: Set<string>) {
    for (const it of this.all) if (!it.changes && ops.has(it.saved!.op)) this.all.delete(it);
  }

  /** What cannot be saved now stays in the browser, and is tried again from there. */
  close() {
    this.isClosed = true;
    this.saveIn(0);
  }

  private get waiting(): Draft[] {
    return [...this.all].filter(({ changes }) => changes);
  }

  private locate(draft: Draft): Place {
    const { doc, version } = this.shown();
    if (!draft.isOvertaken) draft.place = { ...placeOf(doc, draft), version };
    return draft.place!;
  }

  /** One that has been overtaken is signed on the words that its author saw, and not on those that are there now. */
  private requestFor(draft: Draft): Suggest {
    const { version, ...place } = this.locate(draft);
    const isByVersion = draft.isOvertaken || (draft.conflicts ?? 0) >= CONFLICTS.byVersion;
    const request = toRequest(this.document, isByVersion ? { ...place, version } : place, draft);
    return { ...request, rewords: draft.id, token: (draft.token ??= crypto.randomUUID()) };
  }

  private async keep() {
    const { waiting } = this;
    const requests = waiting.filter((it) => !this.isIdle(it)).map((it) => this.requestFor(it));
    this.unsaved.value = waiting.length;
    this.isKept.value = await keep(
      this.name,
      requests.length ? JSON.stringify(requests) : undefined,
    );
  }

  private saveIn(delayMs: number) {
    clearTimeout(this.timer);
    this.timer = window.setTimeout(() => void this.saveAll(), delayMs);
  }

  private async saveAll() {
    if (this.isSaving) return;
    [this.isSaving, this.waitingSinceMs] = [true, undefined];
    const [had, problems] = [this.waiting, [] as Problem[]];
    for (const draft of had) await this.save(draft).catch((problem) => problems.push(problem));
    if (had.length) await this.keep();
    this.isSaving = false;
    // A conflict only means that the page and the peer have yet to catch up with each other.
    this.obstacle.value = problems.find(({ kind }) => kind !== "conflict") ?? null;
    if (this.waiting.length && !(this.isClosed && problems.length))
      return this.saveIn(this.obstacle.peek() ? RETRY_MS : PAUSE_MS);
    if (!this.isClosed) return;
    this.unlock?.();
    removeEventListener("beforeunload", this.warnOfLoss);
  }

  private async save(draft: Draft) {
    const [was, { changes, insert, saved }] = [this.replacedBy(draft), draft];
    try {
      if (this.isIdle(draft)) {
        if (saved) await this.dossier.post("answers", { suggestions: [saved.op], accept: false });
        if (draft.id) draft.id = draft.saved = draft.token = undefined;
      } else {
        const { op, id } = await this.dossier.post("suggestions", this.requestFor(draft));
        [draft.id, draft.saved, draft.conflicts] = [id, { op, was, insert }, 0];
      }
      draft.changes -= changes;
    } catch (problem) {
      const { kind } = problem as Problem;
      if (kind === "conflict") draft.conflicts = (draft.conflicts ?? 0) + 1;
      if (draft.conflicts === CONFLICTS.stranded && !this.isIdle(draft)) {
        this.strand(draft);
        this.all.delete(draft);
      } else if (saved && kind === "not_found") {
        // Its last wording has been rejected while it was being typed, so it begins again.
        draft.id = draft.saved = draft.token = undefined;
      } else throw problem;
      if (!this.isClosed) this.redraw();
      return;
    }
    const { op } = draft.saved ?? {};
    const forget = () => !draft.changes && draft.saved?.op === op && this.all.delete(draft);
    if (!op) forget();
    else setTimeout(() => forget() && !this.isClosed && this.redraw(), LINGER_MS);
    if (!this.isClosed) this.redraw();
  }

  private readonly warnOfLoss = (event: BeforeUnloadEvent) => {
    if (this.unsaved.peek() && !isOnDisk(this.name)) event.preventDefault();
  };
}

/** Saves what closed editors have left of a document's suggestions, and shows as unsaved whatever has lost its place or may be forged. */
export async function rescueSuggestions(dossier: Dossier, document: string) {
  await loading;
  const saveLeft = async (name: string) => {
    await reread(name);
    const requests: Suggest[] = JSON.parse(keptAs(name) ?? "[]");
    if (requests.length && !isAuthentic(name)) {
      strand(document, requests.map(suggestedPassage));
      return void (await keep(name));
    }
    for (const request of [...requests]) {
      await saveKept(dossier, document, request);
      requests.shift();
      await keep(name, requests.length ? JSON.stringify(requests) : undefined);
    }
  };
  // An editor that still has one holds its lock until it has saved it or gone.
  for (const [name] of keptUnder(`suggested/${document}/`))
    navigator.locks
      .request(name, { ifAvailable: true }, (lock) => lock && saveLeft(name))
      .catch(console.warn);
}

async function saveKept(dossier: Dossier, document: string, request: Suggest): Promise<void> {
  try {
    await dossier.post("suggestions", request);
  } catch (problem) {
    const { kind } = problem as Problem;
    if (["stopped", "unauthenticated", "sealed", "disk_full"].includes(kind)) throw problem;
    if (kind === "not_found" && request.rewords)
      return saveKept(dossier, document, { ...request, rewords: undefined });
    strand(document, [suggestedPassage(request)]);
  }
}
