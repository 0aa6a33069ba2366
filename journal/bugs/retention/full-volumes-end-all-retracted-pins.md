# Full volumes end every pin of a retracted file

**Found by** the fault test (`turnover`, seed 6).

**How it showed.** A removed device retracted a file behind a partition. Holders with full volumes deleted their pins, and `reject` listed a file without a copy.

**Cause.** Any holder could end a grace period early, but none can know that a retraction is valid.

**Fix.** Only the sharing device may, so a saved file keeps a pin on another machine.

**Test.** `full_volumes_end_only_the_sharers_retracted_pin_and_only_after_an_hour`. Two other tests of the early end now run on the sharer.

**Rejected approaches and wrong guesses.** An earlier fix waited for an hour, which a partition can outlast.

**Cost.** Other devices' retracted files keep their space for the whole grace period, even on a full volume.
