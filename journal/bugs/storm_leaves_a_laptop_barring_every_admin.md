# A storm left a laptop barring every admin

**Open.** Repeated storms of the audit found it, once in 175, on an overloaded machine. The record was not kept, so the cause comes from reading the code and is not confirmed.

**How it showed.** A laptop lost its log, and then barred every admin and its own owner. It could fetch no exhibit, which broke the promise *exhibits*.

**Likely cause.** The inventory lists each removal that a laptop has heard of, even as a notice. If the log is lost and no member brings that removal back, its subject stays barred. With every admin barred, nobody can repeat a removal, and only `accept-loss --readmit` is left. That is the [known wait](barred_person_reads_through_colleague.md).

The audit takes that step only where `losses::has_lost_permissions` proves the loss, and here it did not. It looks at what the laptop itself signed, asked for, or showed in a reading. So it misses a colleague's removal that:

- came as a notice, which no log lists;
- came after the last reading, and readings are 200 to 800 ms apart, or more under load;
- survives only at a removed laptop, which counts as holding it.

Nobody removes themselves in a storm, so the bar on the laptop's own owner points to a colleague's operation.

**Options.** None was built.

| Option | Why not |
|---|---|
| Lift the bars once every admin is barred | Someone whose removal was lost would be served again. |
| Take the laptop's word for the loss | One that barred its colleagues for no reason would pass. |
| Take a colleague's lost removal of someone barred for proof, as `convergence::must_withhold` does | It is the likeliest cure. But it excuses more, and without the record nothing shows that these bars were right. |

**Test.** None. A failed storm of the suite leaves its record in `target/tmp`, and one of `tideline-audit run` under `--keep`. Look there for a colleague's revocation or contest, signed before the log was lost, that no member holds in the end. If there is none, the fault is in `Bars`.
