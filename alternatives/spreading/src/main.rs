//! Prints the table of `journal/spreading.md`.

use spreading::{Setting, Summary, Way, measure};

/// Seven in ten of a full dossier's 300.
const PEERS: usize = 210;
const NETWORKS: u64 = 1000;

fn main() {
    println!(
        "| Way | Partners | Withholders | Median ms | p99 ms | Stranded | Copies | Messages |"
    );
    println!("|---|---|---|---|---|---|---|---|");
    let ways = [Way::Flood, Way::Tree, Way::Pull];
    for (way, partners) in ways.into_iter().flat_map(|way| [3, 4, 5, 6, 8].map(|it| (way, it))) {
        for withholders in [0, PEERS / 3] {
            let Summary { median_ms, p99_ms, stranded, copies, messages } =
                measure(way, Setting { peers: PEERS, partners, withholders }, NETWORKS);
            let [median, p99] =
                [median_ms, p99_ms].map(|time| time.map_or("never".into(), |it| it.to_string()));
            println!(
                "| {way:?} | {partners} | {withholders} | {median} | {p99} | {:.1}% | {copies:.2} \
                 | {messages:.1} |",
                100.0 * stranded
            );
        }
    }
}
