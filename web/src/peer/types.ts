// What the peer answers. /openapi.json describes each field.

export type Role = "reader" | "editor" | "admin";
export type Standing = Role | "final" | "contestable";

export interface Person {
  key: string;
  name?: string | null;
}
export interface Summary {
  id: string;
  name: string | null;
  role: Role | null;
  operations: number;
  complete: boolean;
}
export interface Document {
  id: string;
  name: string;
  length: number;
}
export interface Profile {
  person: Person;
  standing: Standing;
  is_trustee: boolean;
  is_you: boolean;
}
export interface People {
  people: Profile[];
  quorum: number;
}

export interface Alert {
  concern: "removed" | "contestable" | "lapsed" | "can_still_revoke" | "vote_short" | "flood";
  person: Person;
  message: string;
}

export interface Partner {
  person: Person;
  state: "in_sync" | "syncing" | "removed" | "unwelcome";
  lacks: number;
  received: number;
  expected: number;
  stuck: string | null;
}

export interface Status {
  name: string | null;
  operations: number;
  excluded: number;
  held: number;
  standing: Standing | null;
  complete: boolean;
  damage: string | null;
  disk_full: boolean;
  peers: Partner[];
  alerts: Alert[];
}

export interface Update {
  event: "watching" | "updated" | "sync";
  permissions?: boolean;
  catalogue?: boolean;
  excluded?: Record<string, number>;
  restored?: Record<string, number>;
}

export interface Ground {
  sentence: string;
}

export interface Deed {
  id: string;
  kind: "create" | "grant" | "revoke" | "endorse";
  author: Person;
  who: Person | null;
  role: Role | null;
  follows: string[];
  stands: boolean;
  is_carried: boolean;
  grounds: Ground[];
  claimed_at_s: number | null;
}

export interface Work {
  author: Person;
  edits: number;
  excerpt: string | null;
}

export interface Consequences {
  people: { person: Person; is_you: boolean; before: Standing | null; after: Standing | null }[];
  excluded: Work[];
  restored: Work[];
  revoked: { person: Person; last_edit_at_s: number | null }[];
  outline: string;
}

export interface Passage {
  op: string;
  author: Person;
  document: string;
  at: number;
  is_deletion: boolean;
  before: string;
  text: string;
  after: string;
  grounds: Ground[];
}

export interface Excluded {
  operations: number;
  passages: Passage[];
  others: { op: string; author: Person; summary: string; text: string | null; grounds: Ground[] }[];
}

export interface Thread {
  id: string;
  document: string;
  at: number;
  quote: string;
  resolved: boolean;
  remarks: { author: Person; text: string; claimed_at_s: number | null }[];
}

/** Replaces a stretch of text. Both numbers count code points. */
export interface Step {
  at: number;
  delete: number;
  insert: string;
}
export interface Moment {
  operations: number;
  last: string;
}
export interface Reach {
  holders: number;
  awaited: number;
}

export interface Marks {
  from: number;
  spans: { length: number; author: number; reach: Reach }[];
  authors: string[];
  latest: Reach | null;
  cursors: { key: string; anchor: number; head: number }[];
  threads: { id: string; from: number; to: number }[];
}

export interface Opening {
  text: string;
  saved: number | null;
}
export interface News {
  version: Moment;
  steps: Step[];
}

export type Reply =
  | ({ type: "opened" } & Opening & News)
  | ({ type: "steps" } & News)
  | { type: "saved"; version: Moment }
  | { type: "stale" }
  | { type: "refused"; problem: { cause: string } }
  | ({ type: "marks" } & Marks);
