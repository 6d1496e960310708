// The dossier on screen, apart from its text: kept up to date as the peer tells of changes.

import { batch, computed, effect, signal, untracked } from "@preact/signals";
import { link, type Page, type Route } from "../route";
import { dealTints, naturally } from "../words";
import { coalesce, Line, Problem, request } from "./client";
import { Notices } from "./notices";
import {
  address,
  type Answer,
  type Body,
  type Parameters,
  type Route as ApiRoute,
  type Trailing,
  unhandled,
} from "./routes";
import type {
  Collision,
  Collisions,
  Deed,
  Document,
  NamedVersion,
  Notice,
  People,
  Person,
  Position,
  Status,
  Thread,
  Unread,
} from "./types";

const STATUS_PAUSE_MS = 400;
const STATUS_PATIENCE_MS = 3000;
/** Finding what waits for review reads all the excluded work, so it is done less often. */
const REVIEW_PAUSE_MS = 1000;
/** Typing can change what any comment quotes, and they are all read together. */
const QUOTES_PAUSE_MS = 500;

/** A flood of documents or comments must not freeze the page. The peer shares these among authors. */
const LISTED_AT_FIRST = 3000;
/** The peer counts a remark once more for each so many units of its text. */
const COUNTED_UNITS = 1000;

/** An attacker can sign any number. The permission history fetches earlier ones on request. */
export const RECENT_DEEDS = 1000;

const PREFIX = "dossiers/{dossier}/";
type Full<R extends string> = `${typeof PREFIX}${R}`;
/** The parameters of one of a dossier's routes, apart from the dossier. */
type Others<M extends "get" | "post", R extends string> = Trailing<
  Omit<Parameters<M, Full<R>>, "dossier">
>;

/** Whether the user has all of a dossier, and a role that lets them write in it. */
export function mayEdit(status: Status | null): boolean {
  return !!status?.complete && (status.role === "admin" || status.role === "editor");
}

function isRemovalExpected(status: Status | null): boolean {
  return !!status?.alerts.some(({ concern }) => concern === "removal_expected");
}

/** Whether what is written in a dossier is likely to be lost to the user's colleagues. */
export function isWritingInVain(status: Status | null): boolean {
  return isRemovalExpected(status) || !!status?.moved;
}

export class Dossier {
  readonly status = signal<Status | null>(null);
  readonly documents = signal<Document[] | null>(null);
  readonly deleted = signal<Document[]>([]);
  readonly people = signal<People>({ people: [], quorum: 0 });
  readonly threads = signal<Thread[]>([]);
  readonly versions = signal<NamedVersion[]>([]);
  readonly deeds = signal<Deed[]>([]);
  readonly collisions = signal<Collision[]>([]);
  readonly unread = signal<Unread | null>(null);
  /** How many excluded passages are neither restored nor dismissed. */
  readonly excludedPassages = signal(0);
  private readonly limit = signal(LISTED_AT_FIRST);
  readonly isReachable = signal(true);
  /** Whether the status is fresh. A peer that is paused closes no connection, and just says nothing. */
  readonly isAnswering = signal(true);
  readonly failure = signal("");
  readonly notices = new Notices();

  readonly standing = computed(() => this.status.value?.standing);
  /** It outlasts a removal that is only announced, and may never stand. */
  private readonly role = computed(() => this.status.value?.role);
  readonly isAdmin = computed(() => this.role.value === "admin");
  /** Someone whose invitation has been undone has no standing, and only the alert. */
  readonly isRemoved = computed(() =>
    this.standing.value
      ? ["final", "contestable"].includes(this.standing.value)
      : !!this.status.value?.alerts.some(({ concern }) => concern === "removed"),
  );
  readonly isRemovalExpected = computed(() => isRemovalExpected(this.status.value));
  private readonly isWritingInVain = computed(() => isWritingInVain(this.status.value));
  /**
   * Whether the user has read that warning and chosen to go on. They must be able to, since a
   * removal that will never stand can cause it too, and so can a move that nobody wants.
   */
  readonly writesAnyway = signal(false);
  readonly isWritingPaused = computed(() => this.isWritingInVain.value && !this.writesAnyway.value);
  readonly canEdit = computed(() => mayEdit(this.status.value) && !this.isWritingPaused.value);

  /** Whether there may be more documents, comments or named versions than have been fetched. */
  readonly isCutShort = computed(() => {
    const remarks = this.threads.value.flatMap((thread) => thread.remarks);
    const said = remarks.reduce(
      (sum, { text }) => sum + 1 + Math.floor(text.length / COUNTED_UNITS),
      0,
    );
    const lengths = [
      this.documents.value?.length ?? 0,
      this.deleted.value.length,
      this.versions.value.length,
      said,
    ];
    return lengths.some((length) => length >= this.limit.value);
  });

  /** The listed documents and the deleted ones. */
  readonly everyDocument = computed(() => [...(this.documents.value ?? []), ...this.deleted.value]);

  private readonly byKey = computed(
    () => new Map(this.people.value.people.map(({ person }) => [person.key, person])),
  );
  /** It changes whenever a comment's quotation may have. */
  private readonly quotedAt = computed(
    () => this.threads.value.length > 0 && this.status.value?.operations,
  );
  private readings = 0;
  private readonly threadReadings = { begun: 0, shown: 0 };
  private readonly line: Line<Full<"changes">>;

  constructor(
    readonly id: string,
    readonly me: string,
  ) {
    this.post("focus", undefined).catch((problem) => (this.failure.value = problem.message));
    this.line = new Line(
      `${PREFIX}changes`,
      { dossier: id, text: false },
      {
        heard: (update) => this.hear(update),
        closed: () => (this.isReachable.value = false),
      },
    );
  }

  close() {
    this.line.end();
  }

  get<R extends ApiRoute<"get", typeof PREFIX>>(
    route: R,
    ...[parameters]: Others<"get", R>
  ): Promise<Answer<"get", Full<R>>> {
    return request("GET", address(PREFIX + route, { dossier: this.id, ...parameters }));
  }

  post<R extends ApiRoute<"post", typeof PREFIX>>(
    route: R,
    body: Body<"post", Full<R>>,
    ...[parameters]: Others<"post", R>
  ): Promise<Answer<"post", Full<R>>> {
    return request("POST", address(PREFIX + route, { dossier: this.id, ...parameters }), body);
  }

  /** The peer is told first, since it refuses anything but typing after word of a removal. */
  async writeAnyway() {
    await this.post("write-anyway", undefined).catch(
      (problem) => (this.notices.message.value = problem.message),
    );
    this.writesAnyway.value = true;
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

  listMore() {
    this.limit.value *= 3;
    this.refreshCatalogue();
  }

  async readDocuments() {
    const limit = this.limit.value;
    const [listed, deleted] = await Promise.all([
      this.get("documents", { limit }),
      this.get("filing", { limit }),
    ]);
    const byName = (one: Document, other: Document) => naturally(one.name, other.name);
    batch(() => {
      this.documents.value = listed.sort(byName);
      this.deleted.value = deleted.sort(byName);
    });
  }

  /** Keeps the comments' quotations and places up with the text, until the returned function is called. */
  followThreads(): () => void {
    return effect(() => void (this.quotedAt.value && untracked(this.refreshThreads)));
  }

  /** A reading never takes the place of one that began later. */
  private async readThreads() {
    const reading = ++this.threadReadings.begun;
    const threads = await this.get("comments", { limit: this.limit.peek() });
    if (reading < this.threadReadings.shown) return;
    this.threadReadings.shown = reading;
    if (JSON.stringify(threads) !== JSON.stringify(this.threads.peek()))
      this.threads.value = threads;
  }

  /** The version after so many operations had reached this computer. By default, the present one. */
  position(operations: number = 2 ** 32 - 1): Promise<Position> {
    return this.get("positions/{operations}", { operations });
  }

  /** Reads what is waiting for a person. Of two readings that overlap, the later one stands. */
  async readReview() {
    const reading = ++this.readings;
    const [{ listed }, { passages }, unread] = await Promise.all([
      this.get("collisions"),
      this.get("excluded/waiting"),
      this.get("unread"),
    ]);
    if (reading !== this.readings) return;
    batch(() => {
      this.collisions.value = listed;
      this.excludedPassages.value = passages;
      this.unread.value = unread;
    });
  }

  /** A document's collisions or, if they cannot be read, those of it that were last listed. */
  collisionsIn(document: string): Promise<Collisions> {
    return this.get("collisions", { document }).catch((problem) => {
      this.tellOfFailedRead(problem);
      const listed = this.collisions.peek().filter((it) => it.document === document);
      return { total: listed.length, listed };
    });
  }

  private refreshing(read: () => Promise<unknown>, pauseMs?: number): () => void {
    return coalesce(() => read().catch((problem) => this.tellOfFailedRead(problem)), pauseMs);
  }

  /** A list that could not be read must not pass for an empty one. A stopped peer is told of elsewhere. */
  private tellOfFailedRead(problem: Error) {
    if (!(problem instanceof Problem) || ["stopped", "unauthenticated"].includes(problem.kind))
      return console.warn(problem);
    this.failure.value = `Some of what is listed here may be out of date. ${problem.message}`;
  }

  private hear(news: Notice) {
    batch(() => {
      this.isReachable.value = true;
      this.failure.value = "";
    });
    this.refreshStatus();
    switch (news.event) {
      case "watching":
        this.refreshCatalogue();
        this.refreshReview();
        return this.refreshPermissions();
      case "updated":
        this.notices.tally(news);
        if (news.permissions || news.catalogue) this.refreshCatalogue();
        if (news.permissions) this.refreshPermissions();
        return;
      case "sync":
        return;
      default:
        unhandled(news);
    }
  }

  private readonly readStatus = async (): Promise<void> => {
    const before = this.status.peek();
    // Typing waits for the first status, so that one does not wait for an old dossier to load.
    const overdue = setTimeout(() => (this.isAnswering.value = false), STATUS_PATIENCE_MS);
    this.status.value = await this.get("status", { digest: false, moves: !!before }).finally(() =>
      clearTimeout(overdue),
    );
    this.isAnswering.value = true;
    if (!before) this.refreshStatus();
    if (this.status.value.operations !== before?.operations) this.refreshReview();
    // Word of a grant or removal changes the list of people, though nothing has been applied.
    if (before && this.status.value.held !== before.held) this.refreshCatalogue();
    // A choice to write in a dossier that has moved is no answer to a removal.
    const isNews = this.isRemovalExpected.value && !isRemovalExpected(before);
    if (isNews || !this.isWritingInVain.value) this.writesAnyway.value = false;
  };

  readonly refreshStatus = coalesce(this.readStatus, STATUS_PAUSE_MS);

  private readonly refreshReview = this.refreshing(() => this.readReview(), REVIEW_PAUSE_MS);

  private readonly refreshThreads = this.refreshing(() => this.readThreads(), QUOTES_PAUSE_MS);

  private readonly refreshCatalogue = this.refreshing(async () => {
    // The people come first, so that no document is drawn before their colours are dealt.
    const [before, now] = [this.people.value, await this.get("people")];
    dealTints(
      now.people.flatMap(({ person, same_person_as }) => (same_person_as ? [] : person.key)),
      now.people.flatMap(({ person, same_person_as: chief }) =>
        chief ? [[person.key, chief]] : [],
      ),
    );
    this.people.value = now;
    await this.readDocuments();
    // Changes of name are in the permission history.
    if (JSON.stringify(before) !== JSON.stringify(now)) this.refreshPermissions();
    await this.readThreads();
    this.versions.value = await this.get("versions", { limit: this.limit.value });
  });

  private readonly refreshPermissions = this.refreshing(async () => {
    await this.readStatus();
    const [before, now] = [
      this.deeds.value,
      await this.get("permissions", { limit: RECENT_DEEDS }),
    ];
    this.deeds.value = now;
    await this.notices.announce(before, now, (who) =>
      this.get("stints/{who}/last-excluded", { who }),
    );
  });
}
