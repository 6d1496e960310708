# The journal

A page for each key decision: the problem, the options with their numbers, the wrong turns, and what was chosen. Figures
are of the day they were taken. [The alternatives](../alternatives/README.md) can be run again.

[`bugs/`](bugs/) has a page for each bug, and [the promise checks](promise-checks.md) record what each check of the promises found.

## The design

| Page | Decision |
|---|---|
| [Arbitration](arbitration.md) | The senior wins a duel, a junior's removal of a senior is contestable, and trustees have the last word |
| [Charters in the engine](charters.md) | What peers compare, what `confirm` may vote for, and who signs the second endorsement |
| [Making a final removal last](lasting-removals.md) | One gate for every vote, and how two rival changes of trustees both get done |
| [Text](text.md) | Every character has its place in a Fugue tree whether or not it counts, so a verdict flips only a bit |
| [What Word shows](word-shows.md) | A label that no list here can show stays text, set in to its level, and the user is told |
| [Clauses and pages](clauses-and-pages.md) | An item says that it reads 4.2, a reference is a sign that leads to a clause's words, and a header is a line |
| [Comparisons](comparisons.md) | Edits are widened to whole words, and spelling decides only where it gives a shorter answer |
| [Signatures](signatures.md) | One for each author in a pack, not one for each keystroke |
| [The layout](layout.md) | Requests are functions of a library, and the HTTP crate only routes them |
| [Keeping to the home](keeping-to-the-home.md) | The home's folder is held open and reached through that handle, and nothing is changed once its path leads elsewhere |
| [Disk keys](disk-keys.md) | Each sealing draws a key for later work, which every phrase that the home has shown opens |
| [Packages](packaging.md) | A profile that is built small but for the engine, and a launcher that is the peer itself |
| [A quicker build](quick-build.md) | No debugging information, one set of features, and the dearest tests under a target of their own |
| [Packs](packs.md) | A pack is limited by work, which never grows as operations are passed on; authors are charged by size |
| [One change of format](format-3.md) | Every part has the same version, and the one before is refused |
| [Links](links.md) | An edit names only the permission heads, with a secret salt, and a replica follows its own last operation |
| [Ids](hashes.md) | The first of each run and one in sixteen are kept, and the rest recomputed |
| [Reconciliation](reconciliation.md) | Peers compare authors' tips, and probe only where there is a fork |
| [Admission](admission.md) | Each author has two daily quotas, which replaced a total for life and turns |
| [Spreading](spreading.md) | Edits are pushed along a tree that spans partners drawn at random, and pulled where it fails; revocations are flooded |
| [The slowest catch-ups](slowest.md) | A receiver clears one sender of a bulk at a time, and small work overtakes it everywhere |
| [Opening](opening.md) | A snapshot of the tables themselves, old records left as bytes, and leases on memory for dossiers that open only to catch up |
| [A full dossier in a fleet](full-dossiers.md) | Why it took a second to return, and three after a power cut: a snapshot that was never synced, and ids that were hashed again for every name |
| [The return](return.md) | Where a returning laptop's time goes; most of a snapshot stays on the disk, and blind dials are rationed |
| [A smaller return](smaller-return.md) | Smaller tables, snapshots that are renewed at a closing, and work that is not checked twice |
| [The rush](the-rush.md) | What a return can put off while cores are short |
| [The peak](the-peak.md) | A tree that holds still, removals that are sent once, and alarms that need no visit |
| [Waiting for hubs](waiting-for-hubs.md) | Word of removals is read to its end in a lane of its own, and the hub's writer only writes |
| [Revocations that link less](thin-revocations.md) | Why they do not make a removal take effect whole |
| [Leads on lost work](leads-on-lost-work.md) | Which were real, and what was done |
| [Trying to break the dialled return](breaking-the-return.md) | A leak past a bar, a fork that passes for its twin, and what held |
| [Storage](storage.md) | Blocks in SQLite, cut into pieces that can be found again without it |
| [Exhibits](exhibits.md) | A setting names an encrypted file, which is fetched on demand from one holder at a time |
| [Sealing a home](sealing.md) | Every home is encrypted from the start, so a passphrase has only the key to protect |
| [Damage](damage.md) | One wrong byte is repaired; an inventory says what a worse loss was, and when it is mended |
| [Stranded work](stranded-work.md) | Settings and formats are signed again only over what their author saw; a bundle carries the blocks, signed by its maker |
| [Phases](phases.md) | A conversation is an enum; tips summarise crowded logs; a sync is done only if digests say so |
| [Outsiders](outsiders.md) | A removed peer is answered from a view of what it may read, and its packs are confined to that |
| [The lane](lane.md) | A revocation is enforced before its content comes |
| [A colleague makes a bare pack too](relaying-bare.md) | Whoever passes on word of a removal sends the operation with it, until a third member holds that |
| [One roster for access](access-roster.md) | A notice means what its operation means, and a person settles one whose content never comes |
| [Setting junk aside](setting-aside.md) | After a removal the log is rewritten without the junk; memory is left alone until the next load |
| [Hubs](hubs.md) | A peer keeps its own link to every hub, and asks who is present before it dials; a hub shares itself out by host |
| [Transport](transport.md) | QUIC from iroh, and keeping the emulator in its path |
| [Congestion](congestion.md) | The library's CUBIC, shielded from random loss, in place of a controller that starved it |
| [Lost packets](lost-packets.md) | What each lost packet costs a catch-up; the handshake's last costs most |
| [Discovery](discovery.md) | A laptop calls for its colleagues under a throwaway key, and never announces itself |
| [Gaps](gaps.md) | A laptop that has missed parcels says so until someone who missed none has answered, and reads no clock for it |
| [Slips, and what "left" and "whole" say](slips.md) | Each poster keeps one sealed list of all that she has left, which outlives her parcels, so an absentee waits for named work or for nothing |
| [Trying to break disk keys, proofs and slips](breaking-trust.md) | Random and told stories on real programs found three regressions, of which part of one is left, and a removal that expires at a hub |
| [Trying to break merged text](breaking-text.md) | The same random drafting on 0.3.0 and 0.4.0, and a cursor that took letters from other lines |
| [Trying to break disk keys, proofs and slips](breaking-trust.md) | Random and told stories on real programs found three regressions, and a removal that expired at a hub |
| [A crowd at its hubs](crowds-at-hubs.md) | One member does each chore, a company posts seldom, and one first copy serves a week's newcomers |
| [The mailbox](mailbox.md) | Each poster has their own keys, and one rule says what to post: whatever some member has not been left |
| [One gate](gate.md) | Nothing leaves a laptop without a clearance, for which its hubs are really asked |
| [What is left of trust](last-of-trust.md) | Five more cases are fixed, and each of the rest is a limit with its two worlds |
| [Reports that said more than was known](untrue-reports.md) | A muster of stewards, a list in the backup and pins for tips; and what is still open, with each attempt |
| [Proofs](proofs.md) | A lost removal leaves its signed notice, which binds every colleague |
| [Forgotten votes](forgotten-votes.md) | A vote begins with a round, and waits where something signed shows an old disk |
| [Restored homes](restored-homes.md) | Nobody's own word shows that they are still a member |
| [Envelopes](envelopes.md) | Word of a removal travels with its past |
| [What a copy lacks](lacks.md) | `status`, a backup and `accept-loss` share one account |
| [Rules for every edit](editing-rules.md) | Every key, paste and undo changes only what was selected |
| [New acts](new-acts.md) | A random salt keeps a restored home from signing a forgotten operation again |
| [Positions](positions.md) | A past version is a set of ids, whatever is set aside |
| [Which line is which](pairing-passages.md) | An import pairs whole passages before it compares words |
| [What an import claims](import-claims.md) | Any comparison will do, if the import claims the cells that it is unsure of |
| [The standing check](standing-check.md) | Random drafting is judged by what people meant, and no rate of failure is allowed |
| [Stale files](stale-files.md) | A home remembers its exports and imports, and asks about a file that is not what its folder says |
| [Invitations](invitations.md) | A link carries a secret and grants nothing; the admin's own peer makes it expire and work once |
| [Names](names.md) | A name is content that only an admin seat can set; likenesses warn and never decide |
| [A crowd of strangers](strangers.md) | Only a few callers at a time may send a whole catch-up before they are known |
| [Guiding trustees](guiding-trustees.md) | Each trustee asks for the same thing, and each screen says three things: what is so, what the button does, and whose step is next |
| [Moving](moving.md) | Any admin can copy the work to a new dossier, nobody follows unasked, and work that missed the move is named |
| [The command line](command-line.md) | Each command is a request to the local API, with or without a running peer |
| [Cards](cards.md) | The engine words each situation and its steps once, and generated disputes hold them to what it would do |
| [Letting a removed key back in](readmission.md) | One check on the grants of every plan |
| [Evidence without passwords](withheld-hubs.md) | A listing's id covers only a hash of the hub's address, and no member takes it without the address |
| [The editor](editor.md) | The browser holds text and a queue of edits; the peer holds the keys and decides |
| [Collisions](collisions.md) | Authors record what they had seen of a sentence, so every peer can ask whether anyone saw it as it reads |
| [Suggestions](suggestions.md) | A suggestion is a record, accepting it is ordinary typing, and a second copy is hidden unless someone relies on it |
| [Wordings that are sound](sound-wordings.md) | Moved lines keep their own heads in imports, a side takes a change whole or not at all, and no wording may double or lose a line |
| [Wordings that nobody meant](unfit-wordings.md) | A card offers less where a reading is garbled, which lowers the rate of wrong text but does not end it |
| [Claims and tangles](tangles.md) | A change that crosses a claim is marked, and lines in dispute have one card whose wordings are what somebody had |
| [Moved lines](moved-lines.md) | A move of whole lines is noted, and one choice merges a colleague's changes into the copy word by word |
| [Kept typing](kept-typing.md) | A durable queue in the browser; typing is placed by its version, never by its words |
| [Formatting](formatting.md) | One edit sets a value over a range; the editor stays CodeMirror, with the formatting beside the text |
| [Times and quotes of comments](times-and-quotes-of-comments.md) | A comment signs its own time, and its old words are read from the hidden characters |
| [Trying the editor](trying-the-editor.md) | A vote must survive its subject's contest |
| [What changed](what-changed.md) | A bookmark is a version, and nothing is read until its reader says so |
| [Imports](imports.md) | Only the words that differ are replaced, and a change that has arrived in part says so |
| [The last marks that were missed](last-missed-marks.md) | A lagging page signs a doubt, rivals in the tree are found without a budget, and formats are compared by chains and not by branches |
| [Lines](lines.md) | One function adds, drops, joins and styles lines, each with its own head, and records why a head is hidden |
| [Unaltered evidence](unaltered-evidence.md) | No character is taken for formatting, and a file that cannot be read for sure is refused |
| [Letting a browser in](browser-entry.md) | By the path of a private page, since even a one-time code in an address can be stolen first |
| [Evidence of a named version](named-evidence.md) | The edit that names a version carries the signatures that prove it |
| [Exported folders](exported-folders.md) | A folder remembers which characters its files held, and an import is an edit made apart |
| [Stored documents](stored-documents.md) | What 0.1.0 wrote, compared with what is shown now |
| [Three keys a person](people.md) | They are granted together in advance, and software only ever removes a key that has been struck |
| [Breaking cards, stewards and offices](breaking-people.md) | Three ways to a false `done`, of which one is open, and a thief's card that outlived its strike |

## Speed

| Page | Decision |
|---|---|
| [Workload](workload.md) | Two million keystrokes are made up in one graph, with a view for each author |
| [Benchmarks for the work on speed](benchmarks.md) | The whole laptop, views, a quiet crowd and a loaded hub: how each is built, and why |
| What the fixes of [0.1.0](cost-of-the-first-fixes.md) and [0.2.0](what-the-fixes-cost.md) cost | Catch-ups and replays against the release before, in turns |
| [The figures of 0.4.0](figures-of-0.4.0.md) | Every run behind the manual's figures, beside 0.3.0, and those that failed |
| [Timing a catch-up](timing-a-catch-up.md) | What the main benchmark counts, and when its clock stops |
| [Getting online](getting-online.md) | Real routers in namespaces; a laptop must notice what its system does not tell it |
| [Earlier builds](earlier-builds.md), [the first fleets](first-fleets.md), and the manual's earlier figures for [one laptop](earlier-performance.md) and [small fleets](earlier-scale.md) | Timings that no longer describe the program |
| [The baseline](baseline.md) | What the first version measured, before any tuning |
| [Catching up](catch-up.md) | Where the time of a catch-up went, and what was done about it |
| [The preview](preview.md) | The listener speaks during the handshake |
| [Abridged tips and columns](columns.md) | A tip takes seven bytes and a digest checks it, long packs go in columns, and a removal is not sent twice |
| [Slow views, and a large dossier's memory](slow-views.md) | The past is worked out from the present, ids have hints, the survey is kept, and the order of the text stays on the disk |
| [Taking in packs](first-copy.md) | Records are stored as they came, and old links are hashed sixteen at a time |
| [Bytes](bytes.md) | Where the bytes of a catch-up go, and which the receiver can work out |
| [The ledger](ledger.md) | Pasts are sets that share their structure, and a new operation is swept alone |
| [Views](views.md) | A dossier is copied on write, so every view runs on a copy and no save waits for it |
| [Rivals](rivals.md) | How Automerge, yrs, Loro and diamond-types are compared fairly, and where they win |

## Checking

| Page | Decision |
|---|---|
| [Checking the engine](checking-the-engine.md) | Against a naive model written from the rule alone, not against other replicas |
| [Checking the rule](checking-the-rule.md) | A SAT solver searches every history up to a size, waivers included, and finds that a firm removal lasts |
| [Checks that could not fail](checks-that-could-not-fail.md) | An attack must be shown to have arrived, and a promise to have been tested |
| [The cost fuzzer](cost-fuzzer.md) | Small programs of attack are bred for the growth of their cost, in every stage and route |
| [Simulation](simulation.md) | The real protocol lives through faults and attacks on a virtual clock, from a seed |
| [Two failing seeds](failing-seeds.md) | In both, the checker asked for what nobody had promised |
| [Running scripts](running-scripts.md) | Three hundred real processes on one machine, in a lab that can fail |
| [The fleet](fleet.md) | How many machines stand in for the cooperative |
| [Late threads](late-threads.md) | A dossier whose thread falls behind does less for each edit, and its partners relay round it |
| [Crowds](crowds.md) | What a peer costs when idle, for a lone edit, and under overload |
| [Where the time goes](where-the-time-goes.md) | What 40,000 peers and six hubs wait for, against the limit |
| [The audit](audit.md) | The promises are checked from outside, from a record of what clients saw |
| [The audit's errands](audit-errands.md) | Evidence files, folders and gaps at a hub are checked after each storm, by whole texts |
| [Changed tests](changed-tests.md) | Whether each test that was changed is as strict as it was, and what must be put back |
| [Hostile reviews](hostile-reviews.md), [the first defects](first-defects.md) | What readers of the source broke while every test passed, and what remains |
| [One history, one document](one-history-one-document.md) | All that a user can observe is compared on every path to it |
| [The main job at full size](main-job-at-full-size.md) | One story plays a return to two million operations, and compares every view |
| [Exhibits at hubs, and whole folders](exhibits-at-hubs.md) | Uploads are not announced, a key lasts from one removal to the next, and a transfer keeps the routers' queues short |
| [One link to a hub](hub-link.md) | Requests, word of removals and the roll go in the link's first flight, and a crowded hub finishes what it begins |
| [Late hubs](late-hubs.md) | Load falls when a hub is late, and only sending waits for one |
| [What the third run waited for](third-runs-waits.md) | Word of removals beside a slow reading, a split that healed after all, and what a link and an idle peer cost |
| [Breaking the hub link](breaking-the-hub-link.md) | A laptop leaves no removal to its company, who may be the removed |
| [Breaking the backlog, group saves, snapshots and lockers](breaking-the-backlog.md) | A hub that was named for files which it lacked, a frozen hub that delays a fetch, and what held |
| [The return through a hub](backlog.md) | A short backlog comes with the link's first answer, word of a removal is small enough to be conclusive, and parcels are shorter |
| [An upload that tripled, the peak of memory, and the hub's last byte](after-the-backlog.md) | One partner puts off the search, read pages are let go, and packs are taken as they come; TCP's overshoot, and a lower priority that lost |
| [The networks that people have](ordinary-networks.md) | Proxies, bare cables, wrong clocks and addresses that come and go |
| [A marked-up Word file](marked-up-word-files.md) | Tracked changes are suggestions, a returned file is read against the version that it left, and what LibreOffice needs |
| [Phrases in transcripts](phrases-in-transcripts.md) | Every match is a result, and a phrase runs past the numbers of lines and pages |
| [Windows](windows.md) | What each of Unix's answers becomes, and what it costs to try them under Wine |
| [A backup that runs by itself](own-backup.md) | Files that are never replaced, and that only the paper opens |
| [Breaking the backup](breaking-backups.md) | One good file deleted, three backups wrongly called complete, and what held |
| [Breaking suggestions and search](breaking-review.md) | A repeated demand that was dropped, suggestions that came back from Word as new, and what held |
| [Breaking the last fixes](breaking-the-last-fixes.md) | An edit that waited for its copy and landed in other text, a removal that raises no alarm, and what held |
| [CI](ci.md) | It names what failed, and no test depends on luck |
| [Racy tests](racy-tests.md) | Looking for races by making threads late, which found more than repeating did |
| [CI in twenty minutes](ci-in-twenty-minutes.md) | One queue of tests, two stages, and one optimized build, which is shipped |
| [Landing 0.5.0](landing-0.5.0.md) | What the refused work had cured and broken, and the tests that failed by chance |
| [Upgrades](upgrades.md) | The handshake says whose program is older, and tips list optional abilities |
| [Work that never landed](unlanded.md) | What a second run of 40,000 peers found |
| [The cost of format 7](cost-of-format-7.md) | What its fixes take in time, bytes and availability |
| [One first page](first-page.md) | Notes that are stamped with their version, and made as a dossier closes |
| [One search](search.md) | Exhibits read once in a confined process, and a sealed index that only rules out |
