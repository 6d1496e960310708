// What is true of people and trustees, in words that need no glossary.

import type { Dossier } from "../peer/dossier";
import type { Charter, Person, Standing } from "../peer/types";
import { isCard, listOf, nameOf } from "../words";

export const WHAT_A_CHARTER_IS =
  "A charter is the signed list of the trustees, who have the last word on who is removed. " +
  "A new one takes over once enough of the present trustees have voted for it, and a vote cannot be taken back.";

const NAMES_LISTED = 7;

/** Puts people into words for one reader, who is "you". */
export class Voice {
  constructor(private readonly dossier: Dossier) {}

  /** Whether the reader has been removed. */
  get isRemoved(): boolean {
    return this.dossier.isRemoved.value;
  }

  isYou({ key }: Person): boolean {
    return key === this.dossier.me;
  }

  name(person: Person): string {
    // The marks keep a name that reads from right to left from reordering the sentence.
    const name = nameOf(person);
    return this.isYou(person) ? "you" : /^[ -\u024f]*$/.test(name) ? name : `\u2068${name}\u2069`;
  }

  /** As in "you, Ben and Cat". */
  names(people: Person[], joint: "and" | "or" = "and"): string {
    const ordered = people.toSorted((one, other) => +this.isYou(other) - +this.isYou(one));
    const names = ordered.slice(0, NAMES_LISTED).map((person) => this.name(person));
    const rest = people.length - names.length;
    return listOf(rest ? [...names, `${rest} more`] : names, joint);
  }

  /** As in "Ann is" and "you are". */
  is(person: Person): string {
    return `${this.name(person)} ${this.isYou(person) ? "are" : "is"}`;
  }

  has(person: Person): string {
    return `${this.name(person)} ${this.isYou(person) ? "have" : "has"}`;
  }

  /** Who has proposed which trustees, as a clause. */
  proposal(charter: Charter): string {
    return `${this.has(charter.author)} proposed to ${charter.change}`;
  }

  /** As in "the trustees are Ann, Ben and Cat, and any 2 of them decide". */
  trustees({ trustees, quorum }: { trustees: Person[]; quorum: number }): string {
    if (trustees.length === 1) return `${this.is(trustees[0])} the only trustee`;
    const everyone = trustees.length === 2 ? "both" : "all";
    const rule = quorum === trustees.length ? `${everyone} must agree` : `any ${quorum} can decide`;
    return `the trustees are ${this.names(trustees)}, and ${rule}`;
  }

  /** The same, of the charter in force. */
  presentTrustees(): string {
    return this.trustees({ trustees: this.sitting, quorum: this.dossier.people.value.quorum });
  }

  private get sitting(): Person[] {
    const { people } = this.dossier.people.value;
    return people.filter(({ is_trustee }) => is_trustee).map(({ person }) => person);
  }

  /** What the owner of a key or a card is in this dossier, as a clause. */
  standing(who: string): string {
    const profile = this.dossier.people.value.people.find(
      (it) => it.person.key === who || (it.card === who && !it.same_person_as),
    );
    const person = this.dossier.person(profile?.person.key ?? who);
    if (!profile && isCard(who)) return "this card is new to this dossier";
    if (!profile) return `${this.is(person)} not in this dossier`;
    const { standing, may_lapse, is_trustee } = profile;
    if (may_lapse) return `${this.is(person)} out by a removal that holds ${UNLESS_IT_LAPSES}`;
    if (standing === "final") return `${this.is(person)} removed for good`;
    if (standing === "announced")
      return `${this.is(person)} sent nothing new, but only word of the removal has come`;
    if (standing === "contestable")
      return `${this.is(person)} locked out, but could still get back in`;
    return `${this.is(person)} ${asNoun(standing)}${is_trustee ? " and a trustee" : ""}`;
  }
}

/** What a final removal leaves open, until the trustees have confirmed it. */
export const UNLESS_IT_LAPSES = "unless a senior removes its author unawares";

export function isOut(
  standing?: Standing | null,
): standing is "final" | "contestable" | "announced" {
  return standing === "final" || standing === "contestable" || standing === "announced";
}

export function asNoun(role: "admin" | "editor" | "reader"): string {
  return `${role === "reader" ? "a" : "an"} ${role}`;
}

/** Makes a sentence of a clause. A name at its start keeps its own case. */
export function sentence(clause: string): string {
  const isName = !/^(you|your|the|any|an|too|nobody)\b/.test(clause);
  return `${isName ? clause : clause[0].toUpperCase() + clause.slice(1)}.`;
}
