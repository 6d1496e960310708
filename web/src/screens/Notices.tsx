// What the user is told when permissions change.

import { download } from "../export/download";
import { describeMarksLeftOut } from "../export/marks";
import { Failure } from "../parts/Form";
import { useAction } from "../parts/hooks";
import { Name, withoutKeys } from "../parts/Name";
import { Unsettled } from "../parts/Unsettled";
import { labelStriking } from "../parts/striking";
import type { Dossier } from "../peer/dossier";
import type { Notice } from "../peer/notices";
import { withoutMarks } from "../text/direction";
import { Outbox } from "../text/outbox";
import { count, shorten } from "../words";
import { contest } from "./Removals";
import type { Within } from "./Shell";

/** How many of each kind of change a notice names. */
const NAMED = 5;

/** They never take the focus, since the user may be in the middle of a word. */
export function Notices({ dossier }: Within) {
  const { message } = dossier.notices;
  return (
    <div class="notices" role="status" aria-label="Notices">
      {dossier.notices.shown.value.map((notice) => (
        <Card dossier={dossier} notice={notice} />
      ))}
      {message.value && (
        <div class="notice">
          <p>{message}</p>
          <div class="buttons start">
            <button class="quiet" onClick={() => (message.value = "")}>
              Dismiss
            </button>
          </div>
        </div>
      )}
    </div>
  );
}

function Card({ dossier, notice }: Within & { notice: Notice }) {
  const dismiss = () => dossier.notices.dismiss(notice);
  const left = dossier.collisions.value.filter((it) => it.follows_exclusion);
  const sizes = [
    notice.removals.length,
    notice.overturned.length,
    notice.excluded.size,
    notice.restored.size,
  ];
  const unnamed = sizes.reduce((sum, size) => sum + Math.max(0, size - NAMED), 0);
  const tally = (authors: Set<string>, fate: string) =>
    [...authors].slice(0, NAMED).map((key) => (
      <p>
        Work by <Name person={dossier.person(key)} /> {fate}.
      </p>
    ));
  return (
    <div class="notice">
      {notice.removals.slice(-NAMED).map(({ by, who, role }) => (
        <p class="headline">
          <Name person={by} /> {role ? "demoted" : "removed"} <Name person={who} />
          {role && ` to ${role}`}.
        </p>
      ))}
      {notice.overturned.slice(-NAMED).map(({ author, who, demotes_to }) => (
        <p>
          <Name person={author} />
          ’s {demotes_to ? "demotion" : "removal"} of <Name person={who!} /> no longer stands.
        </p>
      ))}
      {tally(notice.excluded, "is now excluded")}
      {notice.sample && (
        <p>
          <del dir="auto">{shorten(notice.sample, 140)}</del>
        </p>
      )}
      {tally(notice.restored, "counts again")}
      {unnamed > 0 && <p>For {count(unnamed, "more change")}, see People and Excluded work.</p>}
      {notice.excluded.size > 0 && (
        <Unsettled total={left.length} listed={left} predicate="came out as nobody wrote" />
      )}
      <div class="buttons start">
        {notice.excluded.size > 0 && (
          <a class="button" href={dossier.link("excluded")} onClick={dismiss}>
            Read what went
          </a>
        )}
        <button class="quiet" onClick={dismiss}>
          Dismiss
        </button>
      </div>
    </div>
  );
}

/** Above every page, while the peer knows of a removal of the user that it cannot apply yet. */
export function RemovalExpected({ dossier }: Within) {
  const isRemoval = dossier.status.value?.standing === "announced";
  return (
    <section
      class="banner"
      aria-label={isRemoval ? "You are being removed" : "Your role is changing"}
    >
      <p role="alert">
        <strong>
          It looks as if {isRemoval ? "you have been removed from" : "your role has changed in"}{" "}
          this dossier.
        </strong>{" "}
        A colleague’s computer has shown yours a signed {isRemoval ? "removal" : "change"}, but not
        the history that would settle it. Anything that you write now will probably be excluded.
      </p>
      <div class="buttons start">
        <ExportWork dossier={dossier} />
        {dossier.status.value?.alerts.some(({ remedy }) => remedy === "contest") && (
          <button onClick={() => contest(dossier)}>Contest…</button>
        )}
        {dossier.isWritingPaused.value && (
          <button onClick={() => dossier.writeAnyway()}>Write anyway</button>
        )}
      </div>
    </section>
  );
}

function ExportWork({ dossier }: Within) {
  const { failure, run } = useAction();
  async function exportWork() {
    const work = await ownWork(dossier);
    for (const loss of describeMarksLeftOut(work)) dossier.notices.message.value = loss;
    download("My work.md", withoutMarks(work));
  }
  return (
    <>
      <button onClick={() => run(exportWork)}>Export my work</button>
      <Failure message={failure} />
    </>
  );
}

export function Removed({ dossier }: Within) {
  const removal = dossier.deeds.value.findLast(
    ({ kind, stands, who }) => kind === "revoke" && stands && who?.key === dossier.me,
  );
  const isFinal = dossier.standing.value !== "contestable";
  const alert = dossier.status.value?.alerts.find(({ concern }) => concern === "removed");
  const canContest = alert?.remedy === "contest";
  const outlook = canContest
    ? "It is not yet final: you can contest it, and will first be shown what that would do."
    : withoutKeys(alert?.hint ?? "It is not yet final.");
  return (
    <section class="banner" aria-label="You have been removed">
      <p role="alert">
        <strong>
          {removal ? (
            <>
              <Name person={removal.author} /> removed you from this dossier.
            </>
          ) : (
            "You are no longer in this dossier: the admin who invited you was removed."
          )}
        </strong>{" "}
        Your copy stops here, and work of yours that they had not seen is excluded but not
        destroyed. {isFinal ? "Only a new invitation can undo this." : outlook}
      </p>
      <div class="buttons start">
        <ExportWork dossier={dossier} />
        {canContest && <button onClick={() => contest(dossier)}>Contest…</button>}
      </div>
    </section>
  );
}

/** All that this person wrote: what is excluded, what was never saved, and what still counts. */
async function ownWork(dossier: Dossier): Promise<string> {
  let page = await dossier.get("excluded", { by: dossier.me });
  const { passages, others, unlisted = 0 } = page;
  while (page.more) {
    page = await dossier.get("excluded", { by: dossier.me, skip: passages.length });
    passages.push(...page.passages);
  }
  const sections: [title: string, passages: string[]][] = passages
    .filter((passage) => passage.text)
    .map(({ document, text, struck }) => [
      `Excluded from ${document}`,
      [labelStriking(text, struck)],
    ]);
  sections.push([
    "Excluded comments",
    others.flatMap(({ author, text }) => (author.key === dossier.me && text ? [text] : [])),
  ]);
  const remarks = (await dossier.get("comments", {})).flatMap((thread) => thread.remarks);
  const own = remarks.filter(({ author }) => author.key === dossier.me);
  sections.push(["Comments and replies", own.map(({ text }) => text)]);
  if (unlisted > 0) {
    const rest = `${count(unlisted, "more excluded thing")}. “tideline log” has them all.`;
    sections.push(["Not in this file", [rest]]);
  }
  for (const { id, name } of dossier.everyDocument.value) {
    sections.push([`Typed in ${name} and not saved`, Outbox.unsavedIn(id)]);
    sections.push([
      `Written in ${name}`,
      await dossier.get("own-work/{document}", { document: id }),
    ]);
  }
  for (const [document, within] of Outbox.places())
    if (within === dossier.id && !dossier.document(document))
      sections.push([
        "Typed in a document that has gone, and not saved",
        Outbox.unsavedIn(document),
      ]);
  const written = sections.filter(([, passages]) => passages.length);
  return written.map(([title, passages]) => `# ${title}\n\n${passages.join("\n\n")}\n`).join("\n");
}
