# Digests differ while removed devices upload their copies

Found by the fault test, `turnover` with seed 7.

## How it showed

Two admins removed two members during a one-way partition. After the heal, the index digests of ten devices were first equal
after 49.6 s, against a limit of 30 s. The removed devices uploaded 188 copies until 47 s after the heal, and the digests
were equal 2 s after the last.

## Cause

Each rescued pin was announced at once, whereas repairs appear at multiples of 10 s.

## Fix

Rescued pins follow the schedule of repairs: the first of a burst appears at once, and the others at those multiples.

## Cost

A rescued file can seem to have no holder for 10 s longer. By reading, a second device can accept it in that time.

## Test

`burst_of_rescued_pins_is_announced_at_one_instant`, and that run of the fault test.
