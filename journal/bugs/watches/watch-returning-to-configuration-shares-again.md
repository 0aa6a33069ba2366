# A watch that returned to `config.toml` shared its exports again

Found by a review of an earlier fix, as a suspicion.

## How it showed

A configured watch with `include_existing` that was commented out for one start would share every export again,
retracted ones too.

## Cause

Since the state of a rule that leaves the configuration is retired, the rule began without its records.

## Fix

Such a watch inherits the shared and held items of its last state.

## Test

`watch_that_returns_to_the_configuration_shares_no_export_again`.

## Cost

None.
