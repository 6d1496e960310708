// Each alert as three sentences: what is true now, whose step is next, and what its button will do.

import type { Offer, Situation } from "../parts/Gist";
import { withoutKeys } from "../parts/Name";
import type { Dossier } from "../peer/dossier";
import type { Alert, Intention, NextStep } from "../peer/types";
import { giveRoleAfresh } from "./Invite";
import { move } from "./Moving";
import { takeStep } from "./Act";
import { sentence, Voice } from "../trustees/sentences";
import { confirmNoBackupGotOut } from "./Sealing";

export function situationOf(dossier: Dossier, alert: Alert): Situation {
  const { concern, person, remedy, step } = alert;
  const voice = new Voice(dossier);
  const who = voice.name(person);
  const tell = (now: string, next: string, label: string, does: string): Situation => ({
    now: sentence(now),
    next: sentence(next),
    offers: offer(dossier, remedy, label, does),
  });
  if (concern === "proposal" && step) return proposed(dossier, step, remedy);
  if (concern === "contestable" && step) return unsettled(dossier, alert, step);
  if (concern === "dispute")
    return tell(
      withoutKeys(alert.message).replace(/\.$/, ""),
      `you decide which of them stays, as the vote of ${who} still counts`,
      `Side with ${who}`,
      `adds your vote, to bring ${who} back and remove the other`,
    );
  if (concern === "overtaken")
    return tell(
      `your proposal${wishOf(dossier, remedy)} lost to another change of trustees`,
      "you decide whether to ask for it again",
      "Propose again",
      "puts your change to the vote, on top of the one that was made",
    );
  if (concern === "lapsed")
    return tell(
      `${voice.is(person)} a member again, because whoever removed them was removed too`,
      `an admin must decide whether ${who} should stay`,
      "Remove again",
      `removes ${who} on your own authority`,
    );
  if (concern === "can_still_revoke" && remedy === "contest")
    return tell(
      "you have been demoted by a more junior admin, which is not yet final",
      "you can undo it until a more senior admin or the trustees confirm it",
      "Contest",
      "restores your role, and removes whoever demoted you",
    );
  if (concern === "can_still_revoke")
    return tell(
      `${voice.has(person)} been demoted or removed by a junior admin, and could still undo that`,
      "a more senior admin or the trustees must confirm it",
      "Confirm",
      "adds your signature to it",
    );
  if (concern === "vote_short")
    return tell(
      `a trustee who is locked out still has a vote, and could use it on a decision about ${who}`,
      "the other trustees must finish voting them out",
      "Vote",
      "adds your vote",
    );
  if (concern === "awaits_showing")
    return tell(
      `your vote needs that of ${who} too, who is locked out`,
      `you decide whether ${who} may read the text that it concerns`,
      "Show the text",
      `lets ${who} read it and vote`,
    );
  if (concern === "barred_key")
    return {
      now: withoutKeys(alert.message),
      next: `An admin must remove ${who}, and can then let them in again if they should stay.`,
      offers: offer(
        dossier,
        dossier.isAdmin.value && !voice.isYou(person) ? { revoke: { who: person.key } } : null,
        "Remove",
        `shows what removing ${who} would change`,
      ),
    };
  if (concern === "earlier_backups")
    return {
      now: alert.message,
      next: "If one may have got out, start Tideline with a new home, and give its key to an admin, who replaces yours with it.",
      offers: [
        {
          label: "None got out",
          does: "ends this warning",
          take: () => confirmNoBackupGotOut(dossier),
        },
      ],
    };
  if (concern === "suspended" || concern === "served_on_notice") return halfArrived(dossier, alert);
  const [label, does] =
    concern === "lapsed_demotion"
      ? ["Demote again", `lowers the role of ${who} on your own authority`]
      : typeof remedy === "object" && remedy && "revoke" in remedy
        ? ["Remove", `shows what removing ${who} would exclude`]
        : typeof remedy === "object" && remedy && "grant" in remedy
          ? ["Give the role", "shows what that would change"]
          : ["Vote", "lets you check it and add your vote"];
  return {
    now: withoutKeys(alert.message),
    next: withoutKeys(alert.hint),
    offers: offer(dossier, remedy, label, does),
  };
}

/** What an offer to propose again would ask for, as in " to make Dee a trustee". */
function wishOf(dossier: Dossier, remedy?: Intention | null): string {
  if (typeof remedy !== "object" || !remedy || !("propose" in remedy)) return "";
  const { trustees, quorum } = remedy.propose;
  const people = trustees.map((key) => dossier.person(key));
  return quorum ? ` to ${new Voice(dossier).terms({ trustees: people, quorum, drops: [] })}` : "";
}

/** A charter that awaits votes. */
export function proposed(dossier: Dossier, step: NextStep, remedy?: Intention | null): Situation {
  const voice = new Voice(dossier);
  const charter = step.charter!;
  return {
    now: sentence(voice.proposal(charter)),
    next: `Nothing changes unless it also gets a vote from ${voice.enough(step)}.${reassurance(voice, step, remedy)}`,
    offers: offer(dossier, remedy, "Vote", "lets you check it and add your vote"),
  };
}

/** A removal that is not final. */
function unsettled(dossier: Dossier, { person, remedy }: Alert, step: NextStep): Situation {
  const voice = new Voice(dossier);
  const who = voice.name(person);
  const now = sentence(`${voice.is(person)} locked out, but could still get back in`);
  if (step.kind === "move") {
    const does = "copies the documents, comments and members to one where they have no say";
    const offers = [{ label: "Move to a new dossier", does, take: () => move(dossier) }];
    const next =
      "Former trustees have enough votes between them to do that, and no new vote can stop them, so an admin should move the work.";
    return {
      now,
      next,
      offers: dossier.isAdmin.value && !dossier.status.value?.moved ? offers : [],
    };
  }
  const isSenior = step.seniors.some((senior) => voice.isYou(senior));
  const [label, does] =
    step.kind === "repair"
      ? [
          "Repair",
          "adds your vote for the present trustees again, so that a former one cannot undo their appointment",
        ]
      : step.kind === "vote" && !isSenior
        ? ["Vote", `lets you check and add your vote to keep ${who} out`]
        : ["Confirm", `adds your signature to the removal of ${who}`];
  const next = `To make the removal final, ${voice.step(step)}.${reassurance(voice, step, remedy)}`;
  return { now, next, offers: offer(dossier, remedy, label, does) };
}

/** A change of someone's role, of which only word has come. */
function halfArrived(dossier: Dossier, { person, message, remedy }: Alert): Situation {
  const who = new Voice(dossier).name(person);
  const isDemotion = typeof remedy === "object" && !!remedy && "grant" in remedy;
  const lower = isDemotion
    ? offer(dossier, remedy, "Demote afresh", `gives ${who} the lower role`)
    : offer(dossier, remedy, "Remove", `removes ${who}`);
  const take = () => giveRoleAfresh(dossier, person);
  const raise = { label: "Let them in", does: `lets you choose a role for ${who}`, take };
  return {
    now: withoutKeys(message),
    next: "It will settle when the rest arrives, and if that takes long an admin can settle it afresh.",
    offers: dossier.isAdmin.value ? [...lower, raise] : lower,
  };
}

function reassurance(voice: Voice, { awaited }: NextStep, remedy?: Intention | null): string {
  return remedy || awaited.some((person) => voice.isYou(person)) ? "" : " You need do nothing.";
}

function offer(
  dossier: Dossier,
  remedy: Intention | null | undefined,
  label: string,
  does: string,
): Offer[] {
  return remedy ? [{ label, does, take: () => takeStep(dossier, remedy, label) }] : [];
}
