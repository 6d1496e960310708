# Reporting a computer lost excludes its posted work

**Found by** an independent tester of the core, by reading the code and then on real peers.

**How it showed.** Dee's desktop left a brief at the hub, and Ben read it. She reported the desktop lost from her laptop, which had been closed meanwhile, while the hub was down. The command said only that the key was out for good. Once the hub was back, the brief was excluded on Ben's computer too.

**Cause.** `revoke_wherever_admin` (`tideline/src/people/steward.rs`) gives `hear` two seconds and ignores its answer, though the rule's page says that the steward's first step holds for a reported device too. By reading, a slow line or a long backlog does the same. Revocations of one key intersect, so a steward who had heard everything cannot keep that work.

**Fix.** `device lost` hears a colleague or a hub as the steward does, for up to 22 seconds, and signs only then, or if there is nobody to hear, or if the lost computer is connected. Otherwise it says why the key is still in, and a running peer removes it once it has heard.

**Cost.** With everyone out of reach the key stays a member until somebody is heard, or until its owner runs `revoke`, which previews.

**Test.** The story `lost/reporting_a_computer_lost_excludes_its_posted_work`. It failed before.
