//! Prints the tables in `journal/arbitration.md`.

use arbitration::{
    Rule,
    tally::{Plan, Tally, tally},
};
use tideline_model::{attack::Target, graph::Malformed};

const ATTACKS_PER_ROW: u64 = 10_000;

fn main() -> Result<(), Malformed> {
    [Plan::Revenge, Plan::Random].into_iter().try_for_each(print_table)
}

fn print_table(plan: Plan) -> Result<(), Malformed> {
    println!(
        "\n{plan:?}, of {ATTACKS_PER_ROW}: any harm (regained access / ousted / excluded work)\n"
    );
    println!("| Removed | Confirmed | Both fall | Seniority alone | Fixed trustees | Tideline |");
    println!("|---|---|---|---|---|---|");
    for target in [Target::Junior, Target::Senior, Target::Founder] {
        for confirmed in [false, true] {
            print!("| {target:?} | {} |", if confirmed { "yes" } else { "no" });
            for rule in Rule::ALL {
                let Tally { regained_access, ousted_a_member, excluded_work, any } =
                    tally(rule, plan, target, confirmed, 0..ATTACKS_PER_ROW)?;
                print!(" {any} ({regained_access} / {ousted_a_member} / {excluded_work}) |");
            }
            println!();
        }
    }
    Ok(())
}
