# The figures of 0.4.0

These are release builds of `d2e6c0ca` (0.4.0) and `8cb064d4` (0.3.0), each with its own lab, on a virtual machine with 32 AMD EPYC cores. The homes were in memory, so no start read a cold disk.
The seed was 582931, which nothing had been tuned to. Commands follow `tideline-lab bench`. Every run is here, and none was repeated.

## Beside 0.3.0

`whole-laptop --jobs 4 --trials 4 --reach dialled,hub`, to which 0.4.0 adds `--wake start --screen largest --own-edits 0 --sync-ms 0`. The builds took turns, and nothing else ran.
All three rounds have the same seed, so they show the machine's noise and not other histories. Each cell is the median; the worst. No trial was wrong or timed out.

| Reach | Round | Build | On screen, ms | All, ms | Removals, ms | Line, MB | Memory, MB | Processor, ms |
|---|---|---|---|---|---|---|---|---|
| Dialled | 1 | 0.3.0 | 2,942; 3,044 | 2,952; 3,054 | | 4.51; 5.26 | 578; 589 | 4,920; 5,040 |
| | | 0.4.0 | 1,049; 1,120 | 1,670; 1,711 | 739; 778 | 1.30; 1.34 | 277; 281 | 2,299; 2,430 |
| | 2 | 0.3.0 | 2,552; 3,558 | 2,651; 3,566 | | 4.55; 7.00 | 585; 592 | 4,330; 5,330 |
| | | 0.4.0 | 937; 978 | 1,593; 1,709 | 724; 733 | 1.32; 1.34 | 276; 280 | 1,701; 1,775 |
| | 3 | 0.3.0 | 2,620; 2,905 | 2,834; 2,912 | | 4.89; 5.37 | 563; 576 | 4,480; 4,620 |
| | | 0.4.0 | 961; 1,048 | 1,596; 1,634 | 721; 737 | 1.30; 1.32 | 280; 281 | 1,823; 1,960 |
| Hub | 1 | 0.3.0 | 4,631; 6,447 | 6,930; 7,494 | | 3.80; 3.90 | 619; 655 | 7,310; 7,860 |
| | | 0.4.0 | 2,058; 2,144 | 2,974; 3,260 | 836; 889 | 2.18; 2.22 | 307; 319 | 2,691; 2,862 |
| | 2 | 0.3.0 | 5,465; 5,768 | 7,430; 7,581 | | 3.77; 4.17 | 614; 677 | 5,330; 5,870 |
| | | 0.4.0 | 2,019; 2,175 | 2,999; 3,386 | 831; 866 | 2.20; 2.23 | 306; 311 | 2,042; 2,097 |
| | 3 | 0.3.0 | 5,351; 6,505 | 6,928; 7,813 | | 3.79; 4.51 | 591; 665 | 6,710; 7,090 |
| | | 0.4.0 | 2,015; 2,166 | 2,939; 3,003 | 829; 838 | 2.17; 2.24 | 307; 311 | 2,074; 2,123 |

## The whole benchmark

`whole-laptop --jobs 4 --trials 100 --reach REACH`, with nothing else running. Each cell is the median; the p99; the worst, or the median; the worst.

| | Dialled | Hub | Hub alone | Dialled at `8db06d43` | Hub at `8db06d43` |
|---|---|---|---|---|---|
| Trials finished | 100 | 75 | 9 | 12 | 4 |
| On screen, ms | 952; 1,381; 1,414 | 1,520; 2,350 | 1,620; 1,810 | 850; 1,180 | 2,040; 2,250 |
| All, ms | 2,105; 2,470; 2,488 | 2,830; 3,510 | 2,830; 3,020 | 1,640; 1,800 | 2,780; 2,960 |
| Removals, ms | 874; 1,575; 1,632 | 922; 1,150 | 903; 1,010 | 780; 1,140 | 950; 1,020 |
| Line, MB | 1.36; 1.64; 1.70 | 1.93; 2.97 | 1.71; 1.97 | 1.76; 2.08 | 2.11; 2.32 |
| Memory, MB | 309; 335; 337 | 357; 424 | 334; 365 | 409; 521 | 476; 538 |
| Trials over the target: on screen; all; removals | 45; 64; 26 | 20; 18; 0 | 0; 1; 0 | | |
| On screen after a start: the largest | 1,110; 1,410 | 2,070; 2,350 | 1,620; 1,810 | | |
| Another | 638; 760 | 1,110; 1,530 | 1,040; 1,330 | | |
| After opening the lid: the largest | 1,120; 1,380 | 1,780; 2,200 | 1,720; 1,800 | | |
| Another | 736; 1,090 | 1,130; 1,340 | 1,240; 1,300 | | |

The dialled times are worse than at `8db06d43`. That run had another seed and machine, so this does not show which of the three is the cause.

No dialled trial was wrong or timed out. The other two runs were stopped after 486 and 112 s, and their figures are from the lines of the trials that had passed every check. None of those timed out.
The lab prints a failed check only when all its jobs have ended, so **a wrong trial in those two runs would not have been seen.**

## The others

These ran side by side on four cores each, at first beside the compiler, so they are not of a quiet machine. "Before" is what the manual said of earlier builds of 0.4.0, on another machine, which was busy. Pairs are the median; the worst.

| Command | `d2e6c0ca` | Before |
|---|---|---|
| `start --trials 20` | 60; 74 ms, or 1,872 without caches. Disk 42.9 MB. Resident 66.5 MB, against an empty peer's 34.1. | 60 ms; 45 MB; 18 MB more, counting only anonymous memory |
| `start --history 20000000 --trials 5` | 600; 959 ms, or 14,954 without caches. Disk 340 MB. Resident 151 MB. | 368 ms |
| `first-copy --trials 5` | 2,921; 2,939 ms; 6.36 MB sent | 1.9–2.5 s |
| `catch-up --source own --trials 20`: the 18 trials after a first meeting | 33; 42 ms; 68 kB | 76; 96 ms |
| With `--link office` | 198; 223 ms; 68 kB | 204; 227 ms |
| With `--link hotel` | 361; 492 ms; 69 kB | 365; 437 ms |
| A save during a catch-up: median; p99; worst of 271 | 10; 69; 90 ms | 12; 159 ms |
| `views`: an earlier version, `status`, `cat`, a comparison | 35, 132, 185, 166 ms | 32, 89, 129, 107 ms |
| Its slowest: collisions; a document's unread changes | 2,146; 1,357 ms | 2.1 s |
| `desk --dossiers 24`: first page, search, first search | 6.5 ms, 63–68 ms, 1,138 ms | With 300 PDFs: 8 ms, 97–135 ms, 15 s |
| `people new-laptop`, `onboard`, `offboard`, with their own seeds | 701, 610, 876 ms | 7.5, 2.8, 3.4 s |
| `hub-mail`, 12,000 laptops, hub on 3 of 16 cores | 4,583 requests a second, p99 8.4 ms, 1.43 cores, 762 MB. After a restart 99% had heard in 13.3 s, with 24,910 calls turned away. | 4,552, 9 ms, 1.14 cores, 1,001 MB, 18 s |

The fleet of 200 peers ran at the same time, with [its usual command](../docs/SCALE.md#one-machine). None of its seven promises was broken. The report had no figure for agreement after the split.

| Seconds | Morning | Peak | Rush | Before |
|---|---|---|---|---|
| A save: median; p99 | 0.003; 0.24 | 0.033; 7.0 | 0.005; 0.56 | |
| An edit reaches all: median; p99 | 0.04; 2.9 | 4.1; 18.1 | 0.26; 11.2 | Peak p99: 9–12 |
| All enforce a removal, at worst | 1.1 | 17.2 | | 3–6 |
| A laptop catches up: median; worst | 0.26; 1.5 | 3.8; 9.0 | 10.0; 12.4 | Rush, worst: 27–30 |

## Runs that gave no figure

| Command | What happened |
|---|---|
| `hub-mail` with 20,000 laptops, hub on 4 of 16 cores, beside the run of 12,000 | It failed after 43 s: "the link to the hub broke". Whether the hub or the driver was at fault is not known. |
| `quiet` | Stopped after 301 s. It starts 150 peers on two million edits, and had four cores. |
| `exhibits-at-hub` | Stopped after 236 s, with no error |
