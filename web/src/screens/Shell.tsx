// One dossier: its documents and pages down the side, and the chosen one beside them.

import { useEffect, useMemo, useState } from "preact/hooks";
import { catchDroppedFiles } from "../exhibits/Attaching";
import { Failure } from "../parts/Form";
import { Dossier } from "../peer/dossier";
import { go, link, type Page, presentRoute, route } from "../route";
import { rescueUnsaved } from "../text/rescue";
import { count } from "../words";
import { hasBanner, MustUpgrade, WorkWaiting } from "./Attention";
import { Damaged } from "./Damaged";
import { Desk } from "./Desk";
import { DocumentList } from "./DocumentList";
import { Excluded } from "./Excluded";
import { Exhibits } from "./Exhibits";
import { newDocument } from "./Filing";
import { importDocuments } from "./Importing";
import { History } from "./History";
import { MoveAlerts, MovedAway } from "./Moving";
import { Notices, RemovalExpected, Removed } from "./Notices";
import { People } from "./People";
import { Restored } from "./Restored";
import { Search } from "./Search";
import { UnsavedElsewhere } from "./Stranded";
import { openSwitcher } from "./Switcher";
import { Sync } from "./Sync";
import { UnfinishedChanges } from "./Unfinished";
import { amountOf, Unread } from "./Unread";
import { useWaitingCount } from "./Links";
import { BackupOverdue } from "./Backup";
import { LockedAgain } from "./Sealing";

/** So many are taken in at a glance. */
const FEW_DOCUMENTS = 10;
/** A hub that comes or goes is no event in the dossier, so the sidebar has to ask. */
const HUBS_REVIEW_MS = 5000;

export interface Within {
  dossier: Dossier;
}

export function Shell({ id, me }: { id: string; me: string }) {
  const dossier = useMemo(() => new Dossier(id, me), []);
  const [isListOpen, setListOpen] = useState(false);
  const damage = dossier.status.value?.damage;
  const listening = dossier.status.value?.listening;
  const moved = dossier.status.value?.moved;
  useEffect(() => () => dossier.close(), []);
  useEffect(() => {
    const review = () =>
      dossier.status.peek()?.hubs.length && !document.hidden && dossier.refreshStatus();
    const timer = setInterval(review, HUBS_REVIEW_MS);
    return () => clearInterval(timer);
  }, []);
  useEffect(() => rescueUnsaved(dossier), []);
  useEffect(() => catchDroppedFiles(dossier), []);
  useEffect(() => setListOpen(false), [route.value]);
  return (
    <div class={`shell ${isListOpen ? "list-open" : ""}`}>
      <nav aria-label="Dossier">
        <div class="nav-head">
          <a class="back" href="#/">
            ‹ All dossiers
          </a>
          <Title dossier={dossier} />
          <button
            class="quiet opens nav-toggle"
            aria-expanded={isListOpen}
            onClick={() => setListOpen(!isListOpen)}
          >
            Menu
          </button>
        </div>
        <Documents dossier={dossier} />
        <Pages dossier={dossier} />
      </nav>
      <main>
        <Failure message={dossier.failure.value} />
        <LockedAgain />
        <BackupOverdue />
        {dossier.isRemoved.value && <Removed dossier={dossier} />}
        {dossier.isRemovalExpected.value && <RemovalExpected dossier={dossier} />}
        <UnfinishedChanges dossier={dossier} />
        {moved && <MovedAway dossier={dossier} moved={moved} />}
        <MoveAlerts dossier={dossier} />
        {damage && <Damaged dossier={dossier} damage={damage} />}
        {listening && <Restored dossier={dossier} listening={listening} />}
        <WorkWaiting dossier={dossier} />
        <MustUpgrade dossier={dossier} />
        <UnsavedElsewhere dossier={dossier} />
        <Content dossier={dossier} />
        <Notices dossier={dossier} />
      </main>
    </div>
  );
}

function Title({ dossier }: Within) {
  const name = dossier.status.value?.name ?? "";
  useEffect(() => void (document.title = `${name} · Tideline`), [name]);
  return (
    <p class="dossier-name">
      <bdi>{name}</bdi>
    </p>
  );
}

function Documents({ dossier }: Within) {
  const deleted = dossier.deleted.value;
  return (
    <div class="nav-group documents">
      {(dossier.documents.value?.length ?? 0) > FEW_DOCUMENTS && (
        <button class="quiet" title="Ctrl+O" onClick={openSwitcher}>
          Go to…
        </button>
      )}
      <DocumentList dossier={dossier} documents={dossier.documents.value ?? []} label="Documents" />
      {dossier.isCutShort.value && (
        <p class="soft">
          Some documents, comments or named versions are not shown.{" "}
          <button onClick={() => dossier.listMore()}>Show more</button>
        </p>
      )}
      {dossier.canEdit.value && (
        <div class="nav-actions">
          <button class="quiet" onClick={() => newDocument(dossier)}>
            + New document
          </button>
          <button class="quiet" onClick={() => importDocuments(dossier)}>
            Import
          </button>
        </div>
      )}
      {deleted.length > 0 && (
        <details class="deleted">
          <summary>{deleted.length} deleted</summary>
          <DocumentList dossier={dossier} documents={deleted} label="Deleted documents" />
        </details>
      )}
    </div>
  );
}

function Pages({ dossier }: Within) {
  const status = dossier.status.value;
  const alerts = status?.alerts.filter(
    (it) => !hasBanner(it) && (dossier.isAdmin.value || it.card.offers.length),
  );
  const toReview = (alerts?.length ?? 0) + useWaitingCount(dossier);
  const peers = status?.peers.filter(({ state }) => state !== "removed") ?? [];
  const isStuck = status?.disk_full || peers.some((peer) => peer.stuck);
  const connection = !dossier.isReachable.value
    ? "stopped"
    : isStuck
      ? "stuck"
      : status?.listening
        ? "waiting"
        : peers.length
          ? `${peers.length} connected`
          : status?.hubs.some((hub) => hub.key && hub.connected && !hub.problem)
            ? "hub connected"
            : "offline";
  const unread = amountOf(dossier.unread.value);
  const excluded = dossier.excludedPassages.value;
  const pages: [Page, string, string | false, boolean?][] = [
    ["changes", "What changed", unread > 0 && `${unread}`],
    ["exhibits", "Exhibits", false],
    ["search", "Search", false],
    ["people", "People", toReview > 0 && `${toReview} to review`, true],
    ["excluded", "Excluded work", excluded > 0 && count(excluded, "passage")],
    ["sync", "Sync", connection, isStuck || !dossier.isReachable.value],
  ];
  return (
    <ul class="nav-group pages">
      {pages.map(([page, label, badge, isUrgent]) => (
        <li>
          <a href={dossier.link(page)} aria-current={route.value.page === page && "page"}>
            {label} {badge && <small class={isUrgent ? "badge warning" : ""}>{badge}</small>}
          </a>
        </li>
      ))}
    </ul>
  );
}

function Content({ dossier }: Within) {
  const { page, document: id } = route.value;
  const documents = dossier.documents.value;
  if (page === "changes") return <Unread dossier={dossier} />;
  if (page === "exhibits") return <Exhibits dossier={dossier} id={id} />;
  if (page === "search") return <Search dossier={dossier} />;
  if (page === "people") return <People dossier={dossier} />;
  if (page === "excluded") return <Excluded dossier={dossier} />;
  if (page === "sync") return <Sync dossier={dossier} />;
  if (id)
    return page === "history" ? (
      <History key={id} dossier={dossier} document={id} />
    ) : (
      <Desk key={id} dossier={dossier} document={id} />
    );
  if (!documents) return <p class="page soft">Opening…</p>;
  return documents.length ? (
    <Open dossier={dossier} document={documents[0].id} />
  ) : (
    <Blank dossier={dossier} />
  );
}

function Open({ dossier, document }: Within & { document: string }) {
  const from = link(route.value);
  useEffect(() => {
    // This runs after the page is drawn, by when the user may have gone elsewhere.
    if (link(presentRoute()) === from)
      go({ dossier: dossier.id, page: "write", document }, "replace");
  }, [from]);
  return null;
}

function Blank({ dossier }: Within) {
  return (
    <div class="page">
      <h1>No documents yet</h1>
      {dossier.canEdit.value && (
        <>
          <p class="lead">
            Start one, or bring in Markdown and text files. Invite colleagues under People.
          </p>
          <div class="buttons start">
            <button class="primary" onClick={() => newDocument(dossier)}>
              Start a document
            </button>
            <button onClick={() => importDocuments(dossier)}>Import files</button>
          </div>
        </>
      )}
    </div>
  );
}
