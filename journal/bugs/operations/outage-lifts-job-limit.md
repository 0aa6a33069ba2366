# An outage lifted the limit of 4 jobs

## Found

By the tests of the clients, with `clients_outage_lifts_job_limit.py`. Twelve jobs that had stalled all transferred at
once when their holder returned.

## Cause

A running job was never stopped for one of the same priority.

## Fix

A job that has stalled continues only if one of the 4 slots is free, or it needs no more data.

## Test

`jobs_that_resume_after_an_outage_are_limited`.

## Attempts and wrong guesses

The first fix counted only the jobs that came earlier in the queue. The script then showed 8: the last four had not
stalled.

## Cost

A stopped job has to reopen its staged output.
