# `adopt` gave a freelancer the group's earlier files

## Found

By a test that followed the guide for a freelancer and then that for a leaver. After `project require`, `adopt --from ben` gave the freelancer the key of a file from before her admission.

## Cause

The adoption passed its original's audience as if the user had chosen it. Without a terminal, nothing asks.

## Fix

After `project require`, a file in no project needs `--everyone`, or that choice on the page.

## Test

`leavers/adoption_obeys_rules_of_projects.py`, and the browser test of adoptions.

## Attempts and wrong guesses

I expected a second leak from a restored adopter's old roster. There is none by default, because `adopt` waits for the group in any case.

## Cost

Such a file cannot be adopted into a project. That needs a fetch and a share.
