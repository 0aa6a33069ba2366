# A new device lacked the keys beyond 512

**Found by.** It was a limit that the documents admitted, and a test reproduced it.

**Symptom.** A new device lacked 18 of 530 keys that had been wrapped directly to its sibling.

**Cause.** An admission holds at most 512 file keys and 1,024 epochs, and the rest was dropped.

**Fix.** The sharing device grants what is missing, as in [the case of a missed
removal](new-device-lacks-earlier-keys.md).

**Test.** `device_gets_the_keys_that_did_not_fit_into_its_admission`.

**Alternatives and wrong guesses.** Earlier releases would refuse a larger admission.

**Cost.** One `Grant` for each such file. A file whose sharing device is removed still needs a `reshare`.
