// What is true of removals and trustees, and whose step is next, in words that need no glossary.

import { withoutKeys } from "../parts/Name";
import type { Dossier } from "../peer/dossier";
import { unhandled } from "../peer/routes";
import type { Charter, Person, Standing, NextStep } from "../peer/types";
import { listOf, nameOf } from "../words";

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

  /** What a charter would change, as in "make Dee a trustee in place of Cat". */
  terms({ trustees, quorum, drops }: Pick<Charter, "trustees" | "quorum" | "drops">): string {
    const lacking = (people: Person[], others: Person[]) =>
      people.filter(({ key }) => others.every((other) => other.key !== key));
    const [joining, leaving] = [lacking(trustees, this.sitting), lacking(this.sitting, trustees)];
    const appoint = `make ${this.names(joining)} ${joining.length > 1 ? "trustees" : "a trustee"}`;
    const changes = [
      joining.length && leaving.length && `${appoint} in place of ${this.names(leaving)}`,
      joining.length && appoint,
      leaving.length && `take ${this.names(leaving)} off the list of trustees`,
    ];
    const isMajority = quorum === Math.floor(trustees.length / 2) + 1;
    const change = changes.find(Boolean) || "keep the present trustees";
    const isAsNow = isMajority && quorum === this.dossier.people.value.quorum;
    const rule = isAsNow ? "" : `, with ${quorum} of ${trustees.length} needed to decide`;
    const dropping = drops.length
      ? `, and to drop their support for ${withoutKeys(listOf(drops))}`
      : "";
    return change + rule + dropping;
  }

  /** Who has proposed which trustees, as a clause. */
  proposal(charter: Charter): string {
    return `${this.has(charter.author)} proposed to ${this.terms(charter)}`;
  }

  /** As in "the trustees are Ann, Ben and Cat, and any 2 of them decide". */
  trustees({ trustees, quorum }: { trustees: Person[]; quorum: number }): string {
    if (trustees.length === 1) return `${this.is(trustees[0])} the only trustee`;
    const everyone = trustees.length === 2 ? "both" : "all";
    const rule = quorum === trustees.length ? `${everyone} must agree` : `any ${quorum} can decide`;
    return `the trustees are ${this.names(trustees)}, and ${rule}`;
  }

  /** Enough of those who are awaited, as in "you or Cat". */
  enough({ awaited, needed }: NextStep): string {
    if (needed >= awaited.length) return this.names(awaited);
    return needed === 1 ? this.names(awaited, "or") : `any ${needed} of ${this.names(awaited)}`;
  }

  /** Who must do what next, as a clause. */
  step(step: NextStep): string {
    const { kind, awaited, needed, voted, seniors } = step;
    const enough = this.enough(step);
    const others = voted.filter((voter) => !this.isYou(voter));
    const haveVoted = others.length === 1 ? this.has(others[0]) : `${this.names(others)} have`;
    const soFar = others.length ? `, as ${haveVoted}` : voted.length ? " too" : "";
    switch (kind) {
      case "vote":
      case "repair":
        if (seniors.length) return `${this.names(seniors, "or")} must confirm it`;
        if (awaited.length < needed) return "too few trustees are left to finish the vote";
        return `${enough} must vote${kind === "repair" ? " for a repair" : ""}${soFar}`;
      case "sync":
        return `${enough} must go online once more to receive the result of the vote`;
      case "confirm":
        return `${this.names(awaited, "or")} must confirm having seen the result of the vote`;
      case "move":
        return "an admin should move the work to a new dossier, as no vote can make it final here";
      default:
        return unhandled(kind);
    }
  }

  /** The same, of the charter in force. */
  presentTrustees(): string {
    return this.trustees({ trustees: this.sitting, quorum: this.dossier.people.value.quorum });
  }

  private get sitting(): Person[] {
    const { people } = this.dossier.people.value;
    return people.filter(({ is_trustee }) => is_trustee).map(({ person }) => person);
  }

  /** What someone is in this dossier, as a clause. */
  standing(key: string): string {
    const person = this.dossier.person(key);
    const profile = this.dossier.people.value.people.find((it) => it.person.key === key);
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
