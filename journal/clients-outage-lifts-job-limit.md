# An outage lifted the limit of 4 jobs

## Found

By the tester of the clients, with `clients_outage_lifts_job_limit.py`. Twelve jobs that had stalled all transferred at
once when their holder returned.

## Cause

A running job was never stopped for one of the same priority.

## Fix

A job that has stalled continues only if it is among the first 4, or needs no more data.

## Test

`jobs_that_resume_after_an_outage_are_limited`.

## Attempts and wrong guesses

None.

## Cost

A stopped job has to reopen its staged output.
