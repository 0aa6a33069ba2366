"""The `volumes` scenario: a volume does not hold what its daemon has written to it."""
