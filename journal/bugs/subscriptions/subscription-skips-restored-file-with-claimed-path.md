# A subscription did not deliver a restored file whose path another job had claimed

Found by the tests of the clients.

## How it showed

A thief retracted a cut during its download, and shared another of that name, whose job got the same path. After
`remove --undo-since`, the real cut was listed, but its job stayed failed.

## Cause

The subscription resumes the job once. The queue refused that while an unfinished job had the path.

## Fix

A resumed job of a subscription moves to its next unclaimed path, as it does when a file appears at its path.

## Test

`failed_job_resumes_at_another_path_while_a_later_job_has_its_own`. An independent test saw a script with the whole scenario fail
without the fix, and it passed with it. It is not kept: it took over 40 s, and under load its first download sometimes
ended before the retraction.

## Cost

The restored file gets the name with its timestamp, also if the other job never completes.
