# Rejecting an admin made the shares of a member that it had removed valid

**Found by.** It was a limit that the documents admitted, and a test reproduced it.

**Symptom.** An admin removed a member in a partition, and was rejected on the other side. `fetch --latest` then delivered
that member's new cut, and no admin was warned.

**Cause.** A rejection turns the removals that it does not list into restrictions, and a restricted share was an ordinary
file.

**Fix.** A file that a restricted `Share` or `Offer` describes is unconfirmed, so it resolves no name and is no latest
version. `status` names the restricted members to admins.

**Test.** `later_share_of_a_restricted_member_is_unconfirmed_until_the_restriction_ends`.
`rejection_keeps_a_suspension_that_arrived_after_an_empty_review` had lost its assertion that the member stays out. It now
asserts the warning, the missing key, the blocked name, and that `confirm` removes the member.

**Alternatives and wrong guesses.** Keeping the member suspended would let a rejected thief suspend anyone, because the fold
cannot tell the two cases apart. The member therefore stays listed.

**Cost.** If the removal was a thief's, the later shares of its honest target need their full ID until an admin runs `reject`
again. Meanwhile `index_digest` differs from that of earlier releases.
