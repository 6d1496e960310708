// The peer's cards, with a dialog behind each of their offers.

import type { Situation } from "../parts/Gist";
import { withoutKeys } from "../parts/Name";
import type { Dossier } from "../peer/dossier";
import type { Card, Offer, Person } from "../peer/types";
import { takeStep } from "./Act";
import { giveRoleAfresh } from "./Invite";
import { move } from "./Moving";
import { confirmNoBackupGotOut } from "./Sealing";

/** `person` is whom the card is about. */
export function situationOf(dossier: Dossier, card: Card, person: Person): Situation {
  const take = ({ label, means }: Offer) => {
    if (means === "move") move(dossier);
    else if (means === "choose_role") giveRoleAfresh(dossier, person);
    else if (means === "vouch_for_backups") confirmNoBackupGotOut(dossier);
    else takeStep(dossier, means.act, label);
  };
  return {
    now: withoutKeys(card.now),
    next: withoutKeys(card.next),
    offers: card.offers.map((offer) => ({ ...offer, take: () => take(offer) })),
  };
}
