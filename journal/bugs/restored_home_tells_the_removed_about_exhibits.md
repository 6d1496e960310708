# A restored home told the removed about exhibits

**Found** by an independent test of 0.4.0. Ann's restored home had forgotten Mal's removal, and sent no text. But it told him which exhibits it held, and asked him about those that she attached later.

**Cause.** The answer to `Holds` asked the gate nothing, and questions asked it only whether the hubs had been heard.

**Fix.** Every question and answer about exhibits asks `Clearance::lets_exhibits_reach` just before it is sent. The later routes were read for the same mistake. Lockers, lists of shared dossiers and gossip already ask whether the copy is withholding.

**Cost.** A copy that is restored, half here or short of a removal fetches no exhibit from a colleague until that is over. An answer waits for the hubs, as a file did.

**Test.** The story `access/restored_home_tells_the_removed_about_exhibits`.
