// Moving the work to a new dossier, and following it there.

import { useMemo, useState } from "preact/hooks";
import { closeDialog, openDialog } from "../parts/Dialog";
import { Failure, Form } from "../parts/Form";
import { Details, Gist } from "../parts/Gist";
import { useAction, useAnswer } from "../parts/hooks";
import { PeopleChoice } from "../parts/PeopleChoice";
import type { Dossier } from "../peer/dossier";
import type { Moved, Settlement } from "../peer/types";
import { go, link } from "../route";
import { isOut, sentence, Voice } from "../trustees/sentences";
import { count, listOf } from "../words";
import { refresh } from "./Act";
import { MOVE_CONCERNS } from "./Attention";
import { Fate } from "./Consequences";
import type { Within } from "./Shell";
import { remove } from "./Removals";

export function move(dossier: Dossier) {
  openDialog("Move to a new dossier", <Move dossier={dossier} />);
}

function Move({ dossier }: Within) {
  const voice = new Voice(dossier);
  const everyone = dossier.people.value.people;
  const [without, setWithout] = useState<string[]>([]);
  const [chosen, setChosen] = useState(() =>
    everyone.filter((it) => it.is_trustee).map(({ person }) => person.key),
  );
  const members = everyone.filter((it) => !isOut(it.standing) && !it.same_person_as);
  const admins = members.filter(
    ({ standing, person }) => standing === "admin" && !without.includes(person.key),
  );
  const trustees = admins.map(({ person }) => person.key).filter((key) => chosen.includes(key));
  const whole = (key: string) => everyone.find((it) => it.person.key === key)?.card ?? key;
  const request = { trustees, without: without.map(whole) };
  const refreshing = useMemo(() => refresh(dossier.id), []);
  const preview = useAnswer(
    () => refreshing.then(() => dossier.post("preview-move", request)),
    [JSON.stringify(request), everyone],
  );
  const plan = preview.value;
  const unsettled = everyone
    .filter((it) => isOut(it.standing) && it.standing !== "final")
    .map((it) => it.person);
  async function submit() {
    const created = await dossier.post("move", request, { shown: plan!.outline });
    closeDialog();
    go({ dossier: created.dossier, page: "write" });
  }
  return (
    <Form
      action="Move"
      isDisabled={!plan || preview.isStale || !trustees.length}
      submit={submit}
      cancel={closeDialog}
    >
      <Gist
        now={
          unsettled.length
            ? sentence(`${voice.names(unsettled)} could still get back into this dossier`)
            : "Everyone works in this dossier, with its present trustees."
        }
        ahead={
          plan &&
          `This copies ${count(plan.documents, "document")} and ${count(plan.comments, "comment")} ` +
            `to a new dossier for ${voice.names(plan.members)}, in which nobody else has any say.`
        }
        after="Each of the others joins it with one click, and this dossier stays readable with its history."
      />
      <PeopleChoice
        legend="The new dossier’s trustees: choose three or five"
        people={admins.map(({ person }) => person)}
        chosen={trustees}
        choose={setChosen}
      />
      <Failure message={preview.isStale ? "" : preview.failure} />
      {!!plan?.collisions && (
        <p class="note">
          {count(plan.collisions, "marked sentence")} will stay marked there, but the wordings to
          choose from stay here.
        </p>
      )}
      {plan?.unfinished.map(({ message }) => (
        <p class="note warning">{message}</p>
      ))}
      {plan?.stranded && <p class="note warning">{plan.stranded}</p>}
      {plan?.awaited && <p class="note warning">{plan.awaited}</p>}
      {plan?.weakness && <p class="note warning">{plan.weakness}</p>}
      <Details>
        <p>
          People keep their roles and names, and you become the most senior admin. The copied text
          counts as your work, and each comment begins with the name of whoever made it. Who wrote
          what, deleted documents and excluded work all stay here.
        </p>
        {!!plan?.left_out.length && <p>It leaves out {voice.names(plan.left_out)}.</p>}
        {!!plan?.invitees.length && (
          <p>You will have to make a new link for {listOf(plan.invitees)}.</p>
        )}
        <PeopleChoice
          legend="Leave out"
          people={members.filter((it) => !it.is_you).map(({ person }) => person)}
          chosen={without}
          choose={setWithout}
        />
      </Details>
    </Form>
  );
}

/** Above every page of a dossier that has moved. Nothing is joined until its button is pressed. */
export function MovedAway({ dossier, moved }: Within & { moved: Moved }) {
  const { to, by, is_joined, left_behind, withdrawn, missed_removals } = moved;
  const voice = new Voice(dossier);
  const { isBusy, failure, run } = useAction();
  const there = { dossier: to, page: "write" } as const;
  const follow = () => dossier.post("follow", { to }).then(() => go(there));
  return (
    <section class="banner stacked" aria-label="This dossier has moved">
      <p role="status">
        <strong>{sentence(`${voice.has(by)} moved this work to a new dossier`)}</strong>{" "}
        {is_joined
          ? "You have joined it, and this one stays for its history. Nothing written here goes there."
          : `Join it if you expected this of ${voice.name(by)}, who chose its people and trustees. ` +
            "“Join” copies it to this computer and opens it, and you keep this one too."}
      </p>
      {left_behind.map((work) => (
        <p>
          <Fate work={work} fate="did not get copied to the new dossier" />
        </p>
      ))}
      {left_behind.length > 0 && <p>The new dossier offers to copy that work across.</p>}
      {withdrawn.map((work) => (
        <p>
          <Fate work={work} fate="got copied to the new dossier, and was then excluded here" />
        </p>
      ))}
      {missed_removals.length > 0 && (
        <p>
          The removal or demotion of {voice.names(missed_removals)} missed the move. An admin must
          repeat or waive it in the new dossier.
        </p>
      )}
      <div class="buttons start">
        {is_joined ? (
          <a class="button" href={link(there)}>
            Open the new dossier
          </a>
        ) : (
          <button class="primary" disabled={isBusy} onClick={() => run(follow)}>
            Join
          </button>
        )}
      </div>
      <Failure message={failure} />
      <Details>
        <p>
          Any admin can move a dossier, so if this is a surprise, ask {voice.name(by)} in person
          first. Someone who has the new dossier must be online while you join. Work that missed the
          move stays here, where you can copy it from.
        </p>
        <div class="buttons start">
          {dossier.isWritingPaused.value && (
            <button onClick={() => dossier.writeAnyway()}>Write here anyway</button>
          )}
          {dossier.isAdmin.value && (
            <button onClick={() => run(() => dossier.post("call-off-move", undefined))}>
              Call off the move
            </button>
          )}
        </div>
      </Details>
    </section>
  );
}

/** Above every page of a dossier whose move is in doubt, or has missed something. */
export function MoveAlerts({ dossier }: Within) {
  const { isBusy, failure, run } = useAction();
  const alerts = dossier.status.value?.alerts.filter((it) => MOVE_CONCERNS.includes(it.concern));
  if (!alerts?.length) return null;
  const button = (label: string, settlement: Settlement) => (
    <button
      disabled={isBusy}
      onClick={() =>
        run(() => dossier.post("settle-move", settlement).then(() => dossier.refreshStatus()))
      }
    >
      {label}
    </button>
  );
  const barred = alerts.filter((it) => it.concern === "barred").map((it) => it.person);
  const hasLeft = ({ key }: { key: string }): boolean =>
    dossier.people.value.people.some((it) => it.person.key === key && isOut(it.standing));
  const voice = new Voice(dossier);
  return (
    <section class="banner stacked" aria-label="About the move">
      {alerts.map(({ message }) => (
        <p role="status">{message}</p>
      ))}
      {barred.length > 0 && (
        <p>An admin must remove them here too, under People, or let them stay.</p>
      )}
      <div class="buttons start">
        {dossier.isAdmin.value &&
          barred.map((person) => button(`Let ${voice.name(person)} stay`, { waive: person.key }))}
        {dossier.isAdmin.value &&
          barred
            .filter(hasLeft)
            .map((person) => (
              <button onClick={() => remove(dossier, person)}>
                Remove {voice.name(person)} again…
              </button>
            ))}
        {dossier.canEdit.value &&
          alerts.some((it) => it.concern === "work_left_behind") &&
          button("Copy the missed work here", "copy_missed")}
        {alerts.some(({ concern }) => concern === "untrusted_mover") &&
          button("Trust them with my exhibits", "trust_mover")}
        {alerts.some(({ concern }) => concern !== "barred" && concern !== "damaged_origin") &&
          button("Dismiss", "dismiss")}
      </div>
      <Failure message={failure} />
    </section>
  );
}
