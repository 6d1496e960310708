// The user's suggestions on their way to the peer. Each is kept in the browser until the peer has it.

import type { EditorState } from "@codemirror/state";
import { signal } from "@preact/signals";
import { Problem } from "../peer/client";
import type { Dossier } from "../peer/dossier";
import type { Suggest } from "../peer/types";
import { isOnDisk, keep, keptAs, keptUnder, loading, reread } from "../text/kept";
import { strand, suggestedPassage } from "../text/stranded";
import { isIdle, type Proposal, toRequest } from "./proposal";

/** Each wording is signed whole, so one is saved when the typing pauses, and now and then if it does not. */
const PAUSE_MS = 300;
const LONGEST_WAIT_MS = 2000;
const RETRY_MS = 1000;
/** A saved draft is drawn until the peer's own account of it arrives, or for this long. */
const LINGER_MS = 3000;

export interface Draft extends Proposal {
  /** The suggestion, once the peer has one. */
  id?: string;
  /** Its last wording that the peer has, and what that inserts. */
  saved?: { op: string; insert: string };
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
    private readonly state: () => EditorState,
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
    draft.changes++;
    this.all.add(draft);
    void this.keep();
    const waitedMs = performance.now() - (this.waitingSinceMs ??= performance.now());
    this.saveIn(Math.min(PAUSE_MS, LONGEST_WAIT_MS - waitedMs));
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

  private async keep() {
    const [state, { waiting }] = [this.state(), this];
    const requests = waiting
      .filter((it) => !isIdle(state.doc, it))
      .map((it) => ({ ...toRequest(state, this.document, it), rewords: it.id }));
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
    const [state, { changes, insert, id, saved }] = [this.state(), draft];
    try {
      if (isIdle(state.doc, draft)) {
        if (saved) await this.dossier.post("answers", { suggestions: [saved.op], accept: false });
        draft.id = draft.saved = undefined;
      } else {
        const request = { ...toRequest(state, this.document, draft), rewords: id };
        const { op } = await this.dossier.post("suggestions", request);
        [draft.id, draft.saved] = [id ?? op, { op, insert }];
      }
      draft.changes -= changes;
    } catch (problem) {
      if (!saved || (problem as Problem).kind !== "not_found") throw problem;
      return this.beginAgain(draft, saved.insert);
    }
    const { op } = draft.saved ?? {};
    const forget = () => !draft.changes && draft.saved?.op === op && this.all.delete(draft);
    if (!op) forget();
    else setTimeout(() => forget() && !this.isClosed && this.redraw(), LINGER_MS);
    if (!this.isClosed) this.redraw();
  }

  /** Its last wording has been answered while it was being typed. If that was accepted, it builds on those words. */
  private beginAgain(draft: Draft, answered: string) {
    const { doc } = this.state();
    const at = [draft.to, draft.from - answered.length].find(
      (it) => answered && it >= 0 && doc.sliceString(it, it + answered.length) === answered,
    );
    if (at !== undefined)
      [draft.from, draft.to] = [Math.min(draft.from, at), Math.max(draft.to, at + answered.length)];
    draft.id = draft.saved = undefined;
    if (!this.isClosed) this.redraw();
  }

  private readonly warnOfLoss = (event: BeforeUnloadEvent) => {
    if (this.unsaved.peek() && !isOnDisk(this.name)) event.preventDefault();
  };
}

/** Saves what closed editors have left of a document's suggestions, and shows as unsaved whatever has lost its place. */
export async function rescueSuggestions(dossier: Dossier, document: string) {
  await loading;
  const saveLeft = async (name: string) => {
    await reread(name);
    const requests: Suggest[] = JSON.parse(keptAs(name) ?? "[]");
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
