# A CI that fails only for a real fault, and names it

CI refused [two large pieces of work](unlanded.md) for tests that failed by luck, and once its last lines did not say which.

## The report

The script printed each part's whole log, and then only the names of the parts that had failed. Now `.ci/failures.py` reads each runner's output, and the last twenty lines
name every failure with its first error. `.ci/test_parts.py` plants failures for the real runners to meet: fifty in Rust, two in Playwright, every wrong ending of a story, and a hang.

| Option | |
|---|---|
| JUnit files from cargo-nextest and Playwright | No patterns to keep, but it needs another tool, runs no examples in the documentation, and says nothing of lint, the simulator or a hang |
| Show the first eighteen failures | The nineteenth is hidden. Now many share a line. |
| **Patterns, and the last words of any target that failed with no test to blame** | Chosen |

## The schedule

| Stage | Why |
|---|---|
| Lint, builds and the simulator, all at once | None reads a clock |
| Tests of real peers | They used to run beside the optimized builds, on other cores but the same disk |
| Tests of time and memory, and the stories | Those with limits of 8 to 20 s used to run beside Chromium. Their limits are unchanged. |
| Attacks | Several hold peers to ten seconds. They used to run twice, once beside Chromium. |

The tests of `make test-alone` asked for one feature of `rustix` that `make build` did not, so nearly the whole optimized build was made twice. They now share it.

## Tests that failed by luck

Repeating a suite with twelve threads on four cores found little. What worked was starving one test, with thirty copies of it on four cores. The counts are from the work that never landed, whose cures were brought over.

| Test | Failed | Cause |
|---|---|---|
| `the_websocket_tells_of_each_change` | 224 of 300 | A chore's notice of status came before the edit. The test passes over exactly those. |
| `syncs_requested_from_both_ends_at_once_both_finish` | 3 of 131 | [A real bug](bugs/closed_connection_is_kept_for_good.md) |
| `a_peer_that_maps_a_port…` | 4 of 90 | [Another](bugs/lost_request_for_a_port_waits_a_minute.md) |
| `a_removal_is_not_called_final…` | 1 of 120 | [A fingerprint's word](bugs/test_fails_on_a_fingerprints_word.md) |
| `a_peer_that_loses_power_at_random_moments…` | Three times, on a stalling disk | No save finished before any cut. A thirteenth round waits for the first save. |
| `a_host_that_moves_to_ipv6_alone…` | 20 of 400 | A host sent before the kernel had made its address usable |
| Any that restarts a hub or an editor | Not seen | Its port could go to another test meanwhile. They now take ports that the system never hands out. |
| A story that restarts a hub | 1 of 166, when all were first played | Its hub did not start again, probably for the same reason. Each story now has a network of its own. |

## A storm that failed

CI refused the first of these fixes for one storm, in which a peer never showed what the members held. The same commit had passed. That was no luck of the test's: 11 of 149 storms failed when they were
run in a loop, and the refusal matches their [stranded removals](envelopes.md), which had been listed as a known issue and left. After the fix 3 of 175 failed, none in that way, and all on a machine with six times more work than processors.
The refusal showed only the first 240 characters of the report. A storm now begins with its breach, and a lone failure is shown at greater length.

## Stories

Fixed and open bugs share one folder, since they share their helpers, and a line in each story says which it is. A story that held used to be forgiven if it "may have been lucky", as were two suites. Nothing is now.
