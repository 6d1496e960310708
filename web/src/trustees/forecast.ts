// A preview, boiled down to what its button will do and whose step will then be next.

import type { Change, Consequences, Effects, Intention } from "../peer/types";
import { count, listOf } from "../words";
import { asNoun, isOut, sentence, type Voice } from "./sentences";

/** Any more changes than this are counted in the sentence, and listed under "Details". */
const CHANGES_NAMED = 3;

export function whatIsSo(voice: Voice, act: Intention, foreseen?: Consequences): string {
  if (act === "contest") return "Another admin has acted against you, but that is not yet final.";
  if ("propose" in act) return sentence(voice.presentTrustees());
  if ("repair" in act) return "A former trustee could still undo an earlier change of trustees.";
  if ("vote" in act) {
    const [subject] = foreseen?.subjects ?? [];
    if (foreseen?.charter && !foreseen.rewrites) return sentence(voice.proposal(foreseen.charter));
    return sentence(subject ? voice.standing(subject.person.key) : voice.presentTrustees());
  }
  const [{ who }] = Object.values(act);
  return sentence(voice.standing(who));
}

export function whatItDoes(voice: Voice, foreseen: Consequences): string {
  const changes = changed(foreseen).map((change) => effect(voice, change));
  const unnamed = changes.splice(CHANGES_NAMED).length;
  if (unnamed) changes.push(`changes the standing of ${count(unnamed, "other")}`);
  const clauses = [...vote(voice, foreseen), ...changes];
  if (!clauses.length) return "This changes nobody’s role.";
  const keeps = foreseen.revoked.length
    ? "; any work of theirs that has not reached you is excluded"
    : "";
  return `This ${listOf(clauses)}${keeps}.`;
}

export function whatIsLeft(voice: Voice, foreseen: Consequences): string {
  const { step, people, after_votes } = foreseen;
  if (!step) return "Nobody else needs to do anything.";
  const [unsettled] = people.filter(({ after }) => after === "contestable");
  if (step.kind === "move") return sentence(voice.step(step));
  if (unsettled) {
    const who = voice.name(unsettled.person);
    const threat = step.kind === "vote" ? " and remove you instead" : "";
    return sentence(`${voice.step(step)}; until then, ${who} can undo the removal${threat}`);
  }
  const later = after_votes ? changed(after_votes).slice(0, CHANGES_NAMED) : [];
  const outcome = later.length
    ? `, which then ${listOf(later.map((change) => effect(voice, change)))}`
    : "; until then, the trustees stay as they are";
  return sentence(voice.step(step) + outcome);
}

/** Those whose removal is final now, and would cease to be. */
export function reopened({ people, after_votes }: Consequences): Change[] {
  const changes = [...people, ...(after_votes?.people ?? [])];
  return changes.filter(({ before, after }) => before === "final" && after === "contestable");
}

function changed({ people }: Effects): Change[] {
  return people.filter(({ before, after }) => before !== after);
}

function vote(voice: Voice, foreseen: Consequences): string[] {
  const { charter, people, step } = foreseen;
  const isDeciding = !step || step.charter?.id !== charter?.id;
  const yours = `casts ${isDeciding ? "the deciding" : "your"} vote`;
  if (charter) return [`${yours} to ${voice.terms(charter)}`];
  const [unsettled] = people.filter(({ before, after }) => before === after && isOut(after));
  return unsettled ? [`adds your backing to the removal of ${voice.name(unsettled.person)}`] : [];
}

function effect(voice: Voice, { person, before, after }: Change): string {
  const who = voice.name(person);
  if (!after) return `cancels the invitation of ${who}`;
  if (!isOut(after))
    return isOut(before)
      ? `lets ${who} back in as ${asNoun(after)}`
      : `makes ${who} ${asNoun(after)}`;
  if (after === "final")
    return isOut(before) ? `makes the removal of ${who} final` : `removes ${who} for good`;
  return isOut(before) ? `reopens the removal of ${who}` : `locks ${who} out at once`;
}
