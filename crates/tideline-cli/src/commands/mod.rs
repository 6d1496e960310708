//! What each command asks of the peer, and how it puts the answer.

mod acts;
mod dossiers;
mod folders;
mod history;
mod status;
mod text;
mod up;

use clap::CommandFactory;
use tideline_api::{Intention, Problem, Subject};
use tideline_store::Home;

use crate::{
    arguments::{Arguments, Bundle, Command},
    client::Client,
    console::Console,
    home,
};

type Outcome = Result<(), Problem>;

/// What every command has to work with.
struct Context {
    home: Home,
    client: Client,
    console: Console,
}

pub async fn run(arguments: Arguments, console: Console) -> Outcome {
    if let Command::Completions { shell } = arguments.command {
        let mut script = Vec::new();
        clap_complete::generate(shell, &mut Arguments::command(), "tideline", &mut script);
        return console.write(&script);
    }
    let home = home::open(arguments.home)?;
    if let Command::Up(up) = arguments.command {
        return up::run(&home, up, console).await;
    }
    let mut context = Context { client: Client::connect(&home).await?, home, console };
    let outcome = context.run(arguments.command).await;
    context.client.close().await;
    outcome
}

impl Context {
    async fn run(&mut self, command: Command) -> Outcome {
        match command {
            Command::Up(_) | Command::Completions { .. } => Ok(()),
            Command::Id { name } => self.id(name).await,
            Command::List { dossier: None } => self.list_dossiers().await,
            Command::List { dossier: Some(dossier) } => self.list_documents(&dossier).await,
            Command::New(new) => self.create(new).await,
            Command::Grant(grant) => self.grant(grant).await,
            Command::Ticket { dossier } => self.ticket(&dossier).await,
            Command::Join { ticket } => self.join(ticket).await,
            Command::Members { dossier } => self.members(&dossier).await,
            Command::Name { dossier, who, name } => self.name(&dossier, who, name).await,
            Command::Revoke(revoke) => self.revoke(revoke).await,
            Command::Confirm { dossier, who, consent } => {
                let request = Subject { who };
                self.agree_to(&dossier, Intention::Confirm(request.clone()), consent).await?;
                self.sign(&dossier, "confirm", &request).await
            }
            Command::Contest { dossier, consent } => {
                self.agree_to(&dossier, Intention::Contest, consent).await?;
                self.sign(&dossier, "contest", &()).await
            }
            Command::Edit(edit) => self.edit(edit).await,
            Command::Cat { dossier, document } => self.cat(&dossier, &document).await,
            Command::Import { dossier, folder } => self.import(&dossier, &folder).await,
            Command::Export { dossier, folder, force } => {
                self.export(&dossier, &folder, force).await
            }
            Command::Sync { dossier, with } => self.sync(&dossier, with).await,
            Command::Bundle(Bundle::Write { dossier, file }) => {
                self.write_bundle(&dossier, &file).await
            }
            Command::Bundle(Bundle::Read { file }) => self.read_bundle(&file).await,
            Command::Status { dossier } => self.status(&dossier).await,
            Command::Log { dossier } => self.log(&dossier).await,
            Command::Why { dossier, op } => self.why(&dossier, &op).await,
            Command::Excluded { dossier } => self.excluded(&dossier).await,
            Command::Restore(restore) => self.restore(restore).await,
            Command::Verify { subject } => self.verify(&subject).await,
        }
    }
}
