# A job got the lower priority of two subscriptions

## Found

By the tests of the clients, with `clients_subscription_priority_ignored.py`. A share that matched two subscriptions of
one directory got either priority.

## Cause

The second rule skipped the job that the first had created.

## Fix

It raises the priority of that job. A job that has finished by then keeps the lower value.

## Test

`job_gets_the_highest_priority_of_its_subscriptions`.

## Attempts and wrong guesses

None.

## Cost

None known.
