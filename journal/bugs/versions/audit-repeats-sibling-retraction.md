# A sibling's retraction was audited twice

**Found by.** The tests of the operator's tools.

**Symptom.** One grace period after a retraction on a laptop, every device recorded a second one by the sharing device, and
printed a second event.

**Cause.** Every `Retract` that changed a file gave a record, also the automatic repetition.

**Fix.** The fold does not report a repetition for a file that is already retracted.

**Test.** `retraction_is_reported_once_in_either_order_and_its_reissue_is_not` and
`reissued_retraction_is_not_attributed_to_the_sharing_device`.

**Cost.** A device that was off for the whole grace period sees only the repetition, and records the sharing device.
