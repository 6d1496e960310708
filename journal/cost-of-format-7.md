# What the fixes of format 7 cost

## Time

`tideline-lab bench catch-up --flood --typing 20 --trials 8 --link office`, by release builds on 32 quiet cores, alternately with `b38d5bc3`. Each run drew its own history.
The build had the fixes to agreement, syncing, the gate, removals, imports and backups, but not those to cards, restoring and pictures, nor the mends that followed their independent tests.

| Milliseconds, in three runs | `b38d5bc3` | With the fixes |
|---|---|---|
| A catch-up's median | 224, 217, 216 | 224, 211, 220 |
| Its worst | 234, 224, 229 | 240, 221, 232 |
| A keystroke's median | 2.6, 2.7, 2.7 | 3.0, 2.1, 2.5 |
| Its worst | 50, 53, 35 | 59, 30, 45 |

That is no difference. The hotel link, a start and getting online were to follow in each run, but the runs were given too little time, so **those are unmeasured**.

Independent tests found these, in single runs of an unoptimized build against an optimized one. Sixteen earlier exports make an import about ten times as slow as none. With 20 MB set aside, an import took 1.4 s and not 0.06,
*What changed* 0.7 s and not 0.01, and evidence of the latest version carried that excluded work. The simulator's new check takes it 16% longer.

## Bytes

A permission operation grows by 16, and the first edit after opening or a minute's pause by 19. The packaged program passed 30 MB, and was brought back to 29.8 by shorter unwinding tables and paths,
and by leaving out unused parts of SQLite. What that does to its speed is unmeasured.

## Availability

| Now waits | For |
|---|---|
| Any peer or command, beside a dead hub | 1.5 s on each new network |
| Peers, beside a hub that is still sending news | Up to ten minutes, where it was 30 s |
| A restored home | Two members, the sole trustee, a sound hub, or its user's own `sync --with` |
| `revoke --everywhere`, beside a dead hub | 8 s, and it then fails for the dossiers that it could not ask about |
| An import that may undo somebody's edit | Its user's answer |
