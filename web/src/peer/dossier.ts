// The dossier on screen, apart from its text: kept up to date as the peer tells of changes.

import { batch, computed, signal } from "@preact/signals";
import { link, type Page, type Route } from "../route";
import { ask, coalesce, Line, request } from "./client";
import { Notices } from "./notices";
import type { Deed, Document, People, Person, Status, Thread, Update } from "./types";

const STATUS_PAUSE_MS = 400;

export class Dossier {
  readonly status = signal<Status | null>(null);
  readonly documents = signal<Document[] | null>(null);
  readonly deleted = signal<Document[]>([]);
  readonly people = signal<People>({ people: [], quorum: 0 });
  readonly threads = signal<Thread[]>([]);
  readonly deeds = signal<Deed[]>([]);
  readonly isReachable = signal(true);
  readonly failure = signal("");
  readonly notices = new Notices();

  readonly standing = computed(() => this.status.value?.standing);
  readonly isAdmin = computed(() => this.standing.value === "admin");
  readonly isRemoved = computed(() => ["final", "contestable"].includes(this.standing.value ?? ""));
  readonly canEdit = computed(
    () => !!this.status.value?.complete && (this.isAdmin.value || this.standing.value === "editor"),
  );

  /** The listed documents and the deleted ones. */
  readonly everyDocument = computed(() => [...(this.documents.value ?? []), ...this.deleted.value]);

  private readonly byKey = computed(
    () => new Map(this.people.value.people.map(({ person }) => [person.key, person])),
  );
  private readonly line: Line<Update>;

  constructor(
    readonly id: string,
    readonly me: string,
  ) {
    request(this.path("focus"), {}).catch((problem) => (this.failure.value = problem.message));
    this.line = new Line(this.path("changes?text=false"), {
      heard: (update) => this.hear(update),
      closed: () => (this.isReachable.value = false),
    });
  }

  close() {
    this.line.end();
  }

  path(rest: string): string {
    return `dossiers/${this.id}/${rest}`;
  }

  ask<T>(rest: string, body?: object): Promise<T> {
    return ask(this.path(rest), body);
  }

  link(page: Page, place: Route = {}): string {
    return link({ dossier: this.id, page, ...place });
  }

  person(key: string): Person {
    return this.byKey.value.get(key) ?? { key };
  }

  document(id: string): Document | undefined {
    return this.everyDocument.value.find((document) => document.id === id);
  }

  async readDocuments() {
    const [listed, deleted] = await Promise.all([
      this.ask<Document[]>("documents"),
      this.ask<Document[]>("filing"),
    ]);
    batch(() => {
      this.documents.value = listed;
      this.deleted.value = deleted;
    });
  }

  private hear(update: Update) {
    const isFirst = update.event === "watching";
    batch(() => {
      this.isReachable.value = true;
      this.failure.value = "";
    });
    this.notices.tally(update);
    this.refreshStatus();
    if (isFirst || update.permissions || update.catalogue) this.refreshCatalogue();
    if (isFirst || update.permissions) this.refreshPermissions();
  }

  private readonly readStatus = async () => {
    this.status.value = await this.ask("status?digest=false");
  };

  private readonly refreshStatus = coalesce(this.readStatus, STATUS_PAUSE_MS);

  private readonly refreshCatalogue = coalesce(async () => {
    await this.readDocuments();
    this.people.value = await this.ask("people");
    this.threads.value = await this.ask("comments");
  });

  private readonly refreshPermissions = coalesce(async () => {
    await this.readStatus();
    const [before, now] = [this.deeds.value, await this.ask<Deed[]>("permissions")];
    this.deeds.value = now;
    await this.notices.announce(before, now, (who) => this.ask(`stints/${who}/last-excluded`));
  });
}
