# A rejected intruder kept a name blocked

**Found by.** The tests of the log.

**Symptom.** A device that a thief had admitted shared a file under an existing name and retracted it. After `reject`, that
name and `--latest` exited 6, and no command could decide anything.

**Cause.** The own retraction of a device with a void admission stays unconfirmed, and every withdrawn file counted as
unconfirmed.

**Fix.** A withdrawn file is not unconfirmed if its share and the admission of its device are void.

**Test.** `retracted_share_of_a_device_with_a_void_admission_blocks_no_name`.

**Alternatives and wrong guesses.** Making that retraction void would have changed the state that existing entries fold into.

**Cost.** None.
