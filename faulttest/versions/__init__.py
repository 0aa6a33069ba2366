"""The `versions` scenario: deltas, playback and partial fetches."""
