//! `tideline-lab demo`: the story of one dossier, played by real peers through the command line.
//! Every claim that it prints is checked first.

mod editors;

use std::{
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tideline_harness::{Laptop, Sandbox};

const CONVERGENCE: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(50);

/// What to do after the story.
#[derive(Debug, Default, clap::Args)]
pub struct Arguments {
    // Lets a person look around afterwards. Off so that the demonstration ends by itself. `make
    // demo` turns it on. The gain was not measured. It has no journal entry; the nearest is
    // journal/command-line.md.
    /// At a terminal, offers to leave the peers running with their editors open
    #[arg(long)]
    offer_editors: bool,
}

/// Plays the story, and fails if anything in it is untrue.
pub fn run(arguments: &Arguments) -> Result<()> {
    let (sandbox, started) = (Sandbox::new()?, Instant::now());
    let laptop = |name| Laptop::new(&sandbox, name);
    let mut cast = Cast {
        ann: laptop("Ann")?,
        ben: laptop("Ben")?,
        cat: laptop("Cat")?,
        dee: laptop("Dee")?,
        eve: laptop("Eve")?,
    };
    cast.found()?;
    cast.work_offline()?;
    let backup = sandbox.path().join("backup");
    cast.dee.down()?;
    tideline_disk_faults::copy_home(cast.dee.home(), &backup)?;
    cast.dee.up()?;
    cast.remove_in_mid_edit()?;
    cast.dee.down()?;
    tideline_disk_faults::copy_home(&backup, cast.dee.home())?;
    cast.backdate()?;
    cast.duel()?;
    cast.reconnect()?;
    cast.vote_out()?;
    cast.restore()?;
    println!("\nEvery claim held, in {:.1} s.", started.elapsed().as_secs_f64());
    if arguments.offer_editors {
        editors::offer(&sandbox, &[&cast.ann, &cast.cat])?;
    }
    Ok(())
}

struct Cast<'a> {
    ann: Laptop<'a>,
    ben: Laptop<'a>,
    cat: Laptop<'a>,
    dee: Laptop<'a>,
    eve: Laptop<'a>,
}

impl Cast<'_> {
    fn found(&mut self) -> Result<()> {
        scene(
            "Five laptops and no server. Ann starts a dossier, with Ben and Cat as trustees too.",
        );
        let Self { ann, ben, cat, dee, eve } = self;
        [&mut *ann, ben, cat, dee, eve].into_iter().try_for_each(Laptop::up)?;
        let trustees = [&*ann, ben, cat].map(|trustee| format!("--trustee {}", trustee.key));
        ann.run(&format!("new harbour {}", trustees.join(" ")))?;
        show(ann, "edit harbour story --at 0 --insert 'The port sold the pier. '")?;
        for trustee in [&*ben, cat] {
            ann.run(&format!("name harbour {} {}", trustee.key, trustee.name))?;
            trustee.run(&format!("join {}", ann.field("ticket harbour", "ticket")?))?;
        }
        ann.invite("harbour", dee, "editor")?;
        ann.invite("harbour", eve, "reader")?;
        for guest in [&*ben, cat, dee, eve] {
            guest.sync("harbour", ann)?;
        }
        show(eve, "members harbour")?;
        claim(agree(&[ann, ben, cat, dee, eve])?, "all five hold the same dossier")
    }

    fn work_offline(&mut self) -> Result<()> {
        scene("Cat leaves for the field, and writes with no network at all.");
        self.cat.down()?;
        append(&self.cat, "Fishers were never asked. ")?;
        claim(reads(&self.cat, "Fishers")? && !reads(&self.ann, "Fishers")?, "only Cat has that")
    }

    fn remove_in_mid_edit(&self) -> Result<()> {
        scene("Ann removes Dee, who is in the middle of an edit.");
        let Self { ann, ben, dee, eve, .. } = self;
        append(dee, "The price was 4 million. ")?;
        dee.sync("harbour", ann)?;
        self.part()?;
        append(dee, "The mayor signed it. ")?;
        show(ann, "revoke harbour Dee --yes")?;
        ben.sync("harbour", dee)?;
        eve.sync("harbour", ann)?;
        claim(reads(ben, "mayor")?, "Ben gets Dee's last edit first, and shows it for now")?;
        ben.sync("harbour", eve)?;
        claim(
            agree(&[ben, eve])? && !reads(ben, "mayor")? && reads(ben, "4 million")?,
            "Eve got the removal first, yet both keep what Ann had seen and exclude the rest",
        )
    }

    fn backdate(&self) -> Result<()> {
        scene("Dee puts back an old backup, to sign an edit that seems older than her removal.");
        let Self { cat, dee, .. } = self;
        show(dee, "edit harbour story --at 0 --insert 'RETRACTED. '")?;
        cat.receive("harbour", dee)?;
        claim(reads(cat, "RETRACTED")?, "she gives it to Cat on a stick; Cat has heard no better")
    }

    fn duel(&self) -> Result<()> {
        scene("A duel: Ann and Ben remove each other, neither knowing of the other's move.");
        let Self { ann, ben, eve, .. } = self;
        self.part()?;
        show(ben, "revoke harbour Ann --yes")?;
        show(ann, "revoke harbour Ben --yes")?;
        eve.receive("harbour", ben)?;
        claim(is_removed(eve, ann)? && !is_removed(eve, ben)?, "Eve hears Ben's side first")
    }

    fn reconnect(&mut self) -> Result<()> {
        scene("The laptops come back online, and choose their own partners.");
        let Self { ann, ben, cat, dee, eve } = self;
        for laptop in [&mut *ann, cat, eve] {
            laptop.down()?;
            laptop.up_with(|command| command)?;
        }
        // On one network they would find each other; on loopback each needs one address.
        cat.sync("harbour", eve)?;
        ann.sync("harbour", eve)?;
        claim(soon(|| agree(&[ann, cat, eve]))?, "Ann, Cat and Eve have equal digests")?;
        show(cat, "status harbour")?;
        show(cat, "cat harbour story")?;
        claim(!is_removed(eve, ann)? && is_removed(eve, ben)?, "Ann, the senior, won the duel")?;
        claim(reads(ann, "Fishers")?, "Cat's offline work reached everyone")?;
        claim(!reads(cat, "RETRACTED")?, "the backdated edit is excluded")?;
        dee.sync("harbour", cat)?;
        claim(is_removed(dee, dee)?, "Dee learns that she is removed")
    }

    fn vote_out(&self) -> Result<()> {
        scene("Ben lost, but is still a trustee. Ann and Cat vote him out, in one step each.");
        let Self { ann, ben, cat, eve, .. } = self;
        show(ann, "vote-out harbour Ben --yes")?;
        let is_known = || Ok(reads_proposal(cat)? && agree(&[ann, cat, eve])?);
        claim(soon(is_known)? && !is_final(eve, ben)?, "one vote does not make it final")?;
        show(cat, "vote-out harbour Ben --yes")?;
        let all_know = || Ok(is_final(ann, ben)? && is_final(cat, ben)? && is_final(eve, ben)?);
        claim(soon(all_know)?, "it is final as soon as both have seen the new charter adopted")?;
        show(eve, "trustees harbour")?;
        ben.sync("harbour", cat)?;
        let is_refused = ben.field("status harbour", "standing")? == "final"
            && ben.run("contest harbour --yes").is_err();
        claim(is_refused, "Ben can no longer contest it")
    }

    fn restore(&self) -> Result<()> {
        scene("Excluded work is never destroyed. Cat restores the sentence that was true.");
        let Self { ann, cat, eve, .. } = self;
        // Digests leave out excluded work, so it may still be on its way when they are equal.
        let has_come = || Ok(cat.run("excluded harbour")?.contains("The mayor signed it."));
        claim(soon(has_come)?, "Cat has it, though she was away when it was written")?;
        show(cat, "excluded harbour")?;
        let excluded = cat.json("excluded harbour")?;
        let passages = excluded["passages"].as_array().into_iter().flatten();
        let wanted = passages.filter(|passage| passage["text"] == "The mayor signed it. ");
        for op in wanted.filter_map(|passage| passage["op"].as_str()) {
            show(cat, &format!("restore harbour {op:.12}"))?;
        }
        let has_spread = || Ok(reads(ann, "mayor")? && agree(&[ann, cat, eve])?);
        claim(soon(has_spread)?, "it reaches the others unasked, and the digests are equal again")?;
        show(ann, "cat harbour story")
    }

    /// Peers that have synced stay connected, and would pass on each new operation at once.
    fn part(&self) -> Result<()> {
        let laptops = [&self.ann, &self.ben, &self.cat, &self.dee, &self.eve];
        laptops.into_iter().filter_map(|laptop| laptop.process().ok()).try_for_each(|process| {
            process.api().post::<Value>("/network", &json!({ "disconnect": true })).map(drop)
        })
    }
}

fn scene(caption: &str) {
    println!("\n━━ {caption}");
}

fn claim(holds: bool, what: &str) -> Result<()> {
    ensure!(holds, "it is not true that {what}");
    println!("  ✓ {what}");
    Ok(())
}

fn show(laptop: &Laptop, line: &str) -> Result<()> {
    println!("  {}$ tideline {line}", laptop.name);
    laptop.run(line)?.lines().for_each(|line| println!("       {line}"));
    Ok(())
}

fn append(laptop: &Laptop, text: &str) -> Result<()> {
    let end = laptop.run("cat harbour story")?.chars().count();
    show(laptop, &format!("edit harbour story --at {end} --insert '{text}'"))
}

fn reads(laptop: &Laptop, words: &str) -> Result<bool> {
    Ok(laptop.run("cat harbour story")?.contains(words))
}

fn reads_proposal(laptop: &Laptop) -> Result<bool> {
    Ok(laptop.run("trustees harbour")?.contains("proposes"))
}

fn is_removed(observer: &Laptop, who: &Laptop) -> Result<bool> {
    Ok(observer.json("members harbour")?["removed"].get(&who.key).is_some())
}

fn is_final(observer: &Laptop, who: &Laptop) -> Result<bool> {
    Ok(observer.json("members harbour")?["removed"][&who.key] == "final")
}

fn agree(laptops: &[&Laptop]) -> Result<bool> {
    let digests = laptops.iter().map(|laptop| laptop.field("status harbour", "digest"));
    Ok(digests.collect::<Result<Vec<_>>>()?.windows(2).all(|pair| pair[0] == pair[1]))
}

/// Whether something comes true within the time that the brief allows for convergence.
fn soon(holds: impl Fn() -> Result<bool>) -> Result<bool> {
    let started = Instant::now();
    while !holds()? {
        if started.elapsed() > CONVERGENCE {
            return Ok(false);
        }
        thread::sleep(POLL);
    }
    Ok(true)
}
