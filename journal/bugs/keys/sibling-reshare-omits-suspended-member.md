# A sibling's reshare omitted a suspended member for good

**Found by.** A test of an earlier suspicion.

**Symptom.** After `reject`, a later joiner still lacked a key that the sharer's other device had reshared during the
suspension.

**Cause.** A device signed a `Withhold` only for its own files.

**Fix.** It signs one for each reshare. Only that device acts on it, so a stolen one cannot have keys passed on that it
lacks.

**Test.** `reinstated_member_gets_the_key_that_a_sibling_of_the_sharer_has_reshared`.

**Cost.** One `Withhold` for each file that is reshared during a suspension.
