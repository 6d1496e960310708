// A preview, boiled down to what its button will do and whose step will then be next.

import type { Change, Consequences, Effects, Intention } from "../peer/types";
import { count, listOf } from "../words";
import { asNoun, isOut, sentence, type Voice } from "./sentences";

/** Any more changes than this are counted in the sentence, and listed below it. */
const CHANGES_NAMED = 3;

export function whatIsSo(voice: Voice, act: Intention, foreseen?: Consequences): string {
  if (act === "contest")
    return `You have been ${voice.isRemoved ? "removed" : "demoted"}, but that is not yet final.`;
  if ("propose" in act) return sentence(voice.presentTrustees());
  if ("repair" in act)
    return "An earlier change of trustees is not yet safe, because a former trustee’s vote could still undo it.";
  if ("vote" in act) {
    const [subject] = foreseen?.subjects ?? [];
    if (foreseen?.charter && !foreseen.rewrites) return sentence(voice.proposal(foreseen.charter));
    return sentence(subject ? voice.standing(subject.person.key) : voice.presentTrustees());
  }
  const [{ who }] = Object.values(act);
  return sentence(voice.standing(who));
}

export function whatItDoes(voice: Voice, act: Intention, foreseen: Consequences): string {
  const clauses = isReplacement(act) ? replacement(voice, act, foreseen) : doings(voice, foreseen);
  if (!clauses.length) return "This changes nobody’s role.";
  const loss = foreseen.revoked.length ? "; their work counts only if it has reached you" : "";
  const last = clauses.pop();
  return `This ${clauses.length ? `${clauses.join(", ")}, and ` : ""}${last}${loss}.`;
}

export function whatIsLeft(voice: Voice, act: Intention, foreseen: Consequences): string {
  const { step, people, after_votes } = foreseen;
  const unchanged = dropsInVain(foreseen) ? "; nobody is let in or locked out by this" : "";
  if (!step) return `Nobody else needs to do anything${unchanged}.`;
  if (step.kind === "move") return sentence(step.words);
  const unsettled = people.filter((it) => it.after === "contestable" && it.before !== "final");
  if (unsettled.length) {
    const who = isReplacement(act)
      ? "whoever has the old key"
      : voice.names(unsettled.map(({ person }) => person));
    if (reopened(foreseen).length)
      return sentence(`${step.words}, and even then ${who} could get back in`);
    const threat = step.kind === "vote" ? " and remove you instead" : "";
    return sentence(
      `To make the removal final, ${step.words}; until then, ${who} could get back in${threat}`,
    );
  }
  if (step.kind === "sync" || step.kind === "confirm") {
    const until = isRepair(act) ? "; until then, the earlier change could still be undone" : "";
    return sentence(step.words + until);
  }
  const later = after_votes ? changed(after_votes).slice(0, CHANGES_NAMED) : [];
  const outcome = later.length
    ? `, which then ${listOf(later.map((change) => effect(voice, change)))}`
    : unchanged || "; until then, the trustees stay as they are";
  return sentence(step.words + outcome);
}

/** Whether a charter drops a decision that stands all the same, on an admin's own authority. */
function dropsInVain(foreseen: Consequences): boolean {
  const { charter, after_votes } = foreseen;
  return !!charter?.drops.length && !changed(after_votes ?? foreseen).length;
}

function isRepair(act: Intention): boolean {
  return act !== "contest" && ("repair" in act || ("vote" in act && !!act.vote.repair));
}

type Replacement = Extract<Intention, { replace_key: unknown }>;

function isReplacement(act: Intention): act is Replacement {
  return act !== "contest" && "replace_key" in act;
}

/** The two keys have one name, so they are told apart as the old and the new. */
function replacement(voice: Voice, act: Replacement, foreseen: Consequences): string[] {
  const { who, key } = act.replace_key;
  const others = changed(foreseen).filter(({ person }) => ![who, key].includes(person.key));
  return [
    "gives their role and name to the new key",
    "locks the old key out",
    ...effects(voice, others),
    ...(foreseen.charter ? ["casts your vote to make the new key a trustee in its place"] : []),
  ];
}

function effects(voice: Voice, changes: Change[]): string[] {
  const clauses = changes.map((change) => effect(voice, change));
  const unnamed = clauses.splice(CHANGES_NAMED).length;
  return unnamed ? [...clauses, `affects ${count(unnamed, "other")}`] : clauses;
}

/** All whose standing would change at once, if they are too many for the sentence to name. */
export function tooManyToName(foreseen: Consequences): Change[] {
  const changes = changed(foreseen);
  return changes.length > CHANGES_NAMED ? changes : [];
}

function doings(voice: Voice, foreseen: Consequences): string[] {
  const changes = effects(voice, changed(foreseen));
  const ballot = vote(voice, foreseen);
  // A deciding vote causes the changes. Any other vote comes on top of them.
  return isDeciding(foreseen) ? [...ballot, ...changes] : [...changes, ...ballot];
}

function isDeciding({ charter, step }: Consequences): boolean {
  return !step || step.charter?.id !== charter?.id;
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
  const hasVote = step?.voted.some((voter) => voice.isYou(voter));
  const own = hasVote ? "casts your vote" : "asks the trustees";
  const yours = isDeciding(foreseen) ? "casts the deciding vote" : own;
  if (charter) return [`${yours} to ${charter.change}`];
  const [unsettled] = people.filter(({ before, after }) => before === after && isOut(after));
  return unsettled ? [`adds your backing to the removal of ${voice.name(unsettled.person)}`] : [];
}

function effect(voice: Voice, { person, before, after, may_lapse }: Change): string {
  const who = voice.name(person);
  if (!after) return `cancels the invitation of ${who}`;
  if (!isOut(after))
    return isOut(before)
      ? `lets ${who} back in as ${asNoun(after)}`
      : `makes ${who} ${asNoun(after)}`;
  if (may_lapse) return `removes ${who}, who cannot undo that`;
  if (after === "final")
    return isOut(before) ? `makes the removal of ${who} final` : `removes ${who} for good`;
  return isOut(before) ? `reopens the removal of ${who}` : `locks ${who} out at once`;
}
