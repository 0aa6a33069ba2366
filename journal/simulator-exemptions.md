# The simulators' oracles could not see some bugs

Found by a review that compared the checks with their history. Another review, independent of the product's fixes, restored or judged them.

## Restored

| Check | Weakness | Now |
|---|---|---|
| Pin count | A destroyed pin excused a shortage for the rest of the run | It does so until it is replaced and its receipts have expired |
| Pin count, `saved` | Any attempt to retract ended the checks | They end once a disk has the retraction |
| Final state | A saved file without a listed holder passed | It fails if a current machine has its pieces. The others are counted as `SavedWithoutHolder`, and the pin count shows that faults or removals took their pins |
| Latest version | Any result passed beside an offer that a crash had left | Only that offer or a refusal passes |
| A rejected share in the year | Its copies were not checked | It has every check of a live file, except that it need not be listed or reported |
| `ExcessiveRereads` in the short year | Dropped | A test of its own, expected to fail. Reading each new pin from its drive prevents a loss, which outranks this cost |

## Kept, because the change was right

| Commit | Change | Why |
|---|---|---|
| `d457b42` | A saved file may be `Abandoned` on a machine that has the sharer's removal, but not its `Share` | The fold cannot know of a missing entry. The exemption ends once the machine has had the share. The daemon's answer is checked by the fault test's `refusals` |
| `28dfe8c` | A stack is queried by a later version if the first one's device is unknown | The oracle also requires an error for the first ID, and `fetch` waits for it |
| `f9b3542` | An offer that a crash left is not fetched | Nobody has a piece of it. Its state is asserted, and the final check requires that it is withdrawn |
| `f8e8133` | A deadline starts when the removal has reached a holder | The removed machine's pin still exists until then, and `NotConverged` bounds the arrival |
| `3040720`, `45b249f` | The founder's report and a spare pin are due after the lost holder's repair delay | Until then a dead machine cannot be told from a sleeping one (I5). `FileLost` does not depend on these deadlines |
| `d57240f` | A full volume passes if no copy can leave | The only other outcome is to delete a needed pin. Such samples are counted |

## Wrong guesses

The first rule forgot a loss as soon as the file had its number of pins. That gave false violations of three kinds, with at least one seed of each traced:
a releaser counted beside its successor; a new pin whose record a power loss then dropped; and a releaser that asked for its successors before its own pin existed.

## What the runs found

[test-coverage.md](test-coverage.md#simulator-runs) has the later results. Any change of the protocol changes what a seed does, so the cases of the years have tests of their own.

| Seed at `79d07f7` | Observation | Likely cause |
|---|---|---|
| Faults 3872 | An unsaved share stays listed and pending, and three complete copies never become pins | The sharer's database was restored after its `Share` had left, but not the `Rekey` that wraps its key |
| Years 0 and 36 | Four volumes stay under 1% free, in groups without room | [Only the sharing device now ends a retracted pin early](bugs/retention/retracted-pins-fill-volumes.md) |
| Year 0 | Two repairs miss a deadline of 6.4 hours by 6 minutes | [A rescued copy is repaired as a mere precaution](bugs/removal/rescued-copy-repaired-as-precaution.md) |
| Year 2007 | A draining machine starts a replica | The oracle. A draining machine pins its own last copy, and the oracle allowed that for ciphertext but not for an output. By reading, the simulator has no other way to that event; the seed was not replayed. The oracle now allows it while the machine reaches no pin, and prints the file's history. `draining_device_seals_its_output_only_if_no_holder_answers` shows both cases |
