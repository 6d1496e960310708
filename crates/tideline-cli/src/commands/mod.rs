//! What each command asks of the peer, and how it puts the answer.

mod acts;
mod autostart;
mod backup;
mod browser;
mod bundles;
mod collisions;
mod consequences;
mod cooperative;
mod damage;
mod devices;
mod dossiers;
mod editor_address;
mod exhibits;
mod folders;
mod history;
mod hub;
mod hub_service;
mod invitations;
mod launch;
mod moving;
mod news;
mod people;
mod sealing;
mod search;
mod sources;
mod status;
mod suggestions;
mod text;
mod trustees;
mod up;
mod verify;
mod waiting;

use clap::CommandFactory;
use tideline_api::{
    ChangeHubs, Intention, Naming, Problem, Propose, Repair, ReplaceKey, Subject, SyncWith, Vote,
    VoteOut,
    people::{JoinAll, OfferAnswer},
};
use tideline_store::Home;

use crate::{
    arguments::{Arguments, BackupStep, Bundle, Command, DeviceStep, Motions, Request},
    client::Client,
    console::Console,
    home, passphrase, spool,
};

type Outcome = Result<(), Problem>;

/// What every command has to work with.
struct Context {
    home: Home,
    /// What `--passphrase-file` holds.
    passphrase: Option<String>,
    client: Client,
    console: Console,
}

pub async fn run(arguments: Arguments, console: Console) -> Outcome {
    let Arguments { home, passphrase_file, command, .. } = arguments;
    let passphrase = passphrase_file.as_deref().map(passphrase::read).transpose()?;
    let passphrase = passphrase.as_deref();
    match command {
        Command::Up(up) => {
            home::serve_in(home, up.has_lasting_address(), console, async |it| {
                up::run(it, passphrase, up, console).await
            })
            .await
        }
        Command::Launch(up) => launch::run(home, passphrase, up, console).await,
        Command::Recover { phrase_file, backup } => {
            let recover = async |home: &Home| {
                let phrase = sealing::read_phrase(phrase_file.as_deref(), console)?;
                let Some(folder) = backup else {
                    return sealing::recover(home, &phrase, passphrase, console);
                };
                sealing::recover_backup(home, &folder, &phrase, passphrase, console)?;
                ask(home, passphrase, Request::Backup { step: Some(BackupStep::Now) }, console)
                    .await
            };
            home::keep_to(home, recover).await
        }
        Command::Autostart { switch } => {
            home::keep_to(home, async |it| autostart::run(it, switch, console)).await
        }
        Command::Hub(options) if options.install => {
            hub_service::install(&options, home.is_some(), console).await
        }
        Command::Hub(options) => {
            home::serve_in(home, true, console, async |it| {
                hub::run(it, passphrase, options, console).await
            })
            .await
        }
        Command::Ask(Request::Device {
            step: Some(DeviceStep::Link { peer, phrase_file, device, word }),
        }) => {
            let link = async |home: &Home| {
                devices::link(home, (phrase_file.as_deref(), device, &peer), passphrase, console)
                    .await?;
                ask(
                    home,
                    passphrase,
                    Request::Join { ticket: vec![peer], all: true, word },
                    console,
                )
                .await
            };
            home::keep_to(home, link).await
        }
        Command::Ask(request) => {
            home::keep_to(home, async |it| ask(it, passphrase, request, console).await).await
        }
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Arguments::command(), "tideline", &mut script);
            console.write(&script)
        }
        Command::Openapi => {
            let description = serde_json::from_str::<serde_json::Value>(tideline_api::DESCRIPTION)
                .and_then(|it| serde_json::to_string_pretty(&it));
            console.write(description.map_err(Problem::unexpected)?.as_bytes())
        }
    }
}

/// Takes a request to the home's peer.
async fn ask(home: &Home, passphrase: Option<&str>, request: Request, console: Console) -> Outcome {
    let was_sealed = home.is_sealed()?;
    // For a home that is about to be sealed, it is the new passphrase.
    let is_sealing = matches!(request, Request::Seal { dismiss: false, .. }) && !was_sealed;
    home::unlock(home, passphrase.filter(|_| !is_sealing), console).await?;
    let was_unlocked = !home.needs_passphrase()?;
    let client = match Client::connect(home).await {
        // The command that this one waited for has sealed the home, or sealed it again.
        Err(_) if was_unlocked && home.needs_passphrase()? => {
            home::unlock(home, passphrase, console).await?;
            Client::connect(home).await?
        }
        connected => connected?,
    };
    if matches!(client, Client::Own { .. }) {
        spool::begin();
    }
    let passphrase = passphrase.map(String::from);
    let mut context = Context { home: home.clone(), passphrase, client, console };
    let outcome = context.run(request).await;
    let outcome = context.warn_of_damage(outcome).await;
    if let Client::Own { peer, .. } = &context.client
        && let Some(trouble) = peer.proxy_passed_over().filter(|_| outcome.is_ok())
    {
        console.warn(&trouble.to_string());
    }
    context.client.close().await;
    outcome.and(console.finish())
}

impl Context {
    async fn run(&mut self, request: Request) -> Outcome {
        self.warn_of_half_copy(&request).await?;
        match request {
            Request::Open { dossier } => self.open_editor(dossier).await,
            Request::Backup { step } => self.backup(step).await,
            Request::Id { name } => self.id(name).await,
            Request::Seal { dismiss: true, .. } => self.dismiss_earlier_backups().await,
            Request::Seal { new_passphrase_file, keychain, dismiss: false } => {
                self.seal(new_passphrase_file.as_deref(), keychain).await
            }
            Request::List { dossier: None } => self.list_dossiers().await,
            Request::List { dossier: Some(dossier) } => self.list_documents(&dossier).await,
            Request::News => self.news().await,
            Request::Search(search) => self.search(search).await,
            Request::New(new) => self.create(new).await,
            Request::Invite(invite) => self.invite(invite).await,
            Request::Requests { dossier } => self.requests(&dossier).await,
            Request::Approve { dossier, key, consent } => {
                self.approve(&dossier, key, consent).await
            }
            Request::Refuse { dossier, key } => self.refuse(&dossier, key).await,
            Request::Withdraw { dossier, name } => self.withdraw(&dossier, name).await,
            Request::Grant(grant) => self.grant(grant).await,
            Request::Ticket { dossier } => self.ticket(&dossier).await,
            Request::Join { ticket, all: false, word } => self.join(ticket.join(" "), word).await,
            Request::Join { ticket, all: true, word } => {
                self.join_all(JoinAll {
                    peer: ticket.join(" "),
                    still_a_member: word.still_a_member,
                })
                .await
            }
            Request::Device { step } => self.device(step).await,
            Request::Onboard(request) => self.onboard(request).await,
            Request::Steward(request) => self.steward(request).await,
            Request::Office { cooperative, staff } => self.office(&cooperative, &staff).await,
            Request::Offboard { who, report, consent } => self.offboard(who, report, consent).await,
            Request::Audit { who, csv } => self.audit(who, csv).await,
            Request::Offers { accept, decline, forget } => {
                self.offers(OfferAnswer { accept, decline, forget }).await
            }
            Request::Pool { add, remove } => self.pool(ChangeHubs { add, remove }).await,
            Request::Hubs { dossier, add, remove } => {
                self.hubs(&dossier, ChangeHubs { add, remove }).await
            }
            Request::Members { dossier } => self.members(&dossier).await,
            Request::Name { dossier, who, name, consent } => {
                self.name(&dossier, Naming { who, name }, consent).await
            }
            Request::Revoke(revoke) => self.revoke(revoke).await,
            Request::Confirm { dossier, who, motions: Motions { drop, uphold }, consent } => {
                self.act(&dossier, Intention::Confirm(Subject { who, drop, uphold }), consent).await
            }
            Request::Contest { dossier, consent } => {
                self.act(&dossier, Intention::Contest, consent).await
            }
            Request::WriteAnyway { dossier } => self.write_anyway(&dossier).await,
            Request::Trustees { dossier } => self.trustees(&dossier).await,
            Request::VoteOut {
                dossier,
                who,
                since,
                motions: Motions { drop, uphold },
                consent,
            } => {
                self.act(
                    &dossier,
                    Intention::VoteOut(VoteOut { who, since, drop, uphold }),
                    consent,
                )
                .await
            }
            Request::ReplaceKey {
                dossier,
                who,
                key,
                since,
                motions: Motions { drop, uphold },
                consent,
            } => {
                self.act(
                    &dossier,
                    Intention::ReplaceKey(ReplaceKey { who, key, since, drop, uphold }),
                    consent,
                )
                .await
            }
            Request::Propose {
                dossier,
                trustees,
                quorum,
                motions: Motions { drop, uphold },
                consent,
            } => {
                self.act(
                    &dossier,
                    Intention::Propose(Propose { trustees, quorum, drop, uphold }),
                    consent,
                )
                .await
            }
            Request::Vote { dossier, op, repair, motions: Motions { drop, uphold }, consent } => {
                self.act(&dossier, Intention::Vote(Vote { op, repair, drop, uphold }), consent)
                    .await
            }
            Request::Repair { dossier, undo, motions: Motions { drop, uphold }, consent } => {
                self.act(&dossier, Intention::Repair(Repair { undo, drop, uphold }), consent).await
            }
            Request::Move(request) => self.move_dossier(request).await,
            Request::Follow { dossier, despite_doubt, consent } => {
                self.follow(&dossier, despite_doubt, consent).await
            }
            Request::Permissions { dossier } => self.permission_history(&dossier).await,
            Request::Edit(edit) => self.edit(edit).await,
            Request::Suggest(edit) => self.suggest(edit).await,
            Request::Suggestions { dossier, document } => {
                self.list_suggestions(&dossier, document).await
            }
            Request::Accept(which) => self.answer_suggestions(which, true).await,
            Request::Reject(which) => self.answer_suggestions(which, false).await,
            Request::Cat { dossier, document } => self.cat(&dossier, &document).await,
            Request::Import(request) => self.import(request).await,
            Request::Attach { dossier, file, name, hidden } if file.is_dir() => {
                self.attach_folder(&dossier, &file, name, hidden).await
            }
            Request::Attach { dossier, file, name, .. } => self.attach(&dossier, &file, name).await,
            Request::Fetch { dossier, name, file } => self.fetch(&dossier, &name, &file).await,
            Request::Exhibits(request) => self.exhibits(request).await,
            Request::AcceptPart { dossier, who } => self.accept_part(&dossier, who).await,
            Request::Export { dossier, folder, force } => {
                self.export(&dossier, &folder, force).await
            }
            Request::Sync { dossier, with, force, word, no_exhibits, yes: _ } => {
                let still_a_member = word.still_a_member;
                self.sync(
                    &dossier,
                    SyncWith { with, force, still_a_member, vouch: None },
                    !no_exhibits,
                )
                .await
            }
            Request::Bundle(Bundle::Write(request)) => self.write_bundle(request).await,
            Request::Bundle(Bundle::Read { file }) => self.read_bundle(&file).await,
            Request::Status { dossier, review } => self.status(&dossier, review).await,
            Request::Log { dossier } => self.log(&dossier).await,
            Request::Moments { dossier, who, limit } => self.moments(&dossier, &who, limit).await,
            Request::Why { dossier, op } => self.why(&dossier, &op).await,
            Request::Excluded { dossier, by, skip } => self.excluded(&dossier, by, skip).await,
            Request::Restore(passages) => self.restore(passages).await,
            Request::Dismiss(passages) => self.dismiss_passages(passages).await,
            Request::Collisions { dossier } => self.collisions(&dossier).await,
            Request::Choose { dossier, collision, wording, text, .. } => {
                self.choose(&dossier, collision, wording, text).await
            }
            Request::Unchoose { dossier, choice } => self.unchoose(&dossier, choice).await,
            Request::Verify(verify) => self.verify(verify).await,
            Request::AcceptLoss { dossier, half_copy: true, consent, .. } => {
                self.accept_half_copy(&dossier, consent).await
            }
            Request::AcceptLoss { dossier, readmit, consent, .. } => {
                self.accept_loss(&dossier, readmit, consent).await
            }
        }
    }
}
