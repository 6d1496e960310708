//! For tests: admins with a copy each, who sign what they intend and tell each other.

use anyhow::{Result, anyhow};
use tideline_core::{Dossier, Founding, Key, Pack, Role, Setting, Signer, graph::Cut};

use super::{Alert, Intention, alerts::Alerts, dead_ends, plan::Plan};

#[derive(Clone)]
pub(super) struct Board {
    pub signers: std::rc::Rc<[Signer]>,
    pub copies: Vec<Dossier>,
}

impl Board {
    /// So many admins, from senior to junior. The first few are trustees, of whom a majority decides.
    pub fn of(admins: usize, trustees: usize) -> Result<Self> {
        let signers = Vec::from_iter((1..=admins as u8).map(|it| Signer::from_seed([it; 32])));
        let admins = Vec::from_iter(signers.iter().map(Signer::key));
        let (trustees, quorum) = (admins[..trustees].to_vec(), trustees as u32 / 2 + 1);
        let founding = Founding { salt: [0; 32], trustees, admins, quorum };
        let copies = vec![Dossier::create(founding, &signers[0], 0)?; signers.len()];
        Ok(Self { signers: signers.into(), copies })
    }

    pub fn key(&self, who: usize) -> Key {
        self.signers[who].key()
    }

    /// What a status would list for someone, with the cards.
    pub fn alerts(&self, to: usize) -> Vec<Alert> {
        let view = self.copies[to].now();
        let reader = Alerts { view: &view, me: self.key(to) };
        let mut alerts = [reader.of_permissions(), reader.of_notices()].concat();
        alerts.extend(reader.of_own_bars(self.copies[to].id()));
        dead_ends::name_drops(&mut alerts, &self.copies[to], &self.signers[to]);
        reader.voice().deal(&mut alerts);
        alerts
    }

    /// Everyone gets all that anyone holds, and what each peer then signs unasked.
    pub fn meet(&mut self) -> Result<()> {
        for _ in 0..2 {
            let people = 0..self.copies.len();
            people.clone().try_for_each(|it| self.tell(it, 0))?;
            people.clone().try_for_each(|it| self.tell(0, it))?;
            people.clone().for_each(|it| self.announce(it, 0));
            people.clone().for_each(|it| self.announce(0, it));
            people.clone().try_for_each(|it| self.acknowledge(it))?;
        }
        Ok(())
    }

    pub fn tell(&mut self, from: usize, to: usize) -> Result<()> {
        let graph = self.copies[from].graph();
        for pack in graph.packs(&mut Cut::default(), &graph.whole())? {
            self.copies[to].stage(&Pack::decode(&pack)?.verify()?)?.commit();
        }
        Ok(())
    }

    /// Tells only word of the permission operations, as when their content is then lost with a disk.
    pub fn announce(&mut self, from: usize, to: usize) {
        let known = self.copies[from].permissions();
        let notices = known.ledger.entries().filter_map(|it| known.notice(it)).collect();
        self.copies[to].hold_notices(notices);
    }

    /// Signs a setting, if its author may.
    pub fn set(&mut self, by: usize, setting: Setting) -> Result<()> {
        let (copy, signer) = (&mut self.copies[by], &self.signers[by]);
        copy.now().require(signer.key(), Role::Admin)?;
        let edit = copy.now().set(setting);
        let mut author = copy.author(signer, 0);
        author.edit(&edit)?;
        author.seal()?.commit();
        Ok(())
    }

    pub fn plan(&self, by: usize, step: &Intention) -> Result<Plan<'_>> {
        Plan::make(step, &self.copies[by], &[], &self.signers[by]).map_err(|it| anyhow!(it.cause))
    }

    /// Signs a step, and then the one endorsement that a peer signs unasked.
    pub fn take(&mut self, by: usize, step: &Intention) -> Result<()> {
        self.copies[by] = self.plan(by, step)?.after;
        self.acknowledge(by)
    }

    fn acknowledge(&mut self, by: usize) -> Result<()> {
        let (copy, signer) = (&mut self.copies[by], &self.signers[by]);
        if let Some(act) = copy.now().plan_second_endorsement(signer.key()) {
            let mut author = copy.author(signer, 0);
            author.act(&act)?;
            author.seal()?.commit();
        }
        Ok(())
    }
}
